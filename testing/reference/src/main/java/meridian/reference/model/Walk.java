package meridian.reference.model;

import java.math.RoundingMode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import meridian.protocol.sbe.SelfTradeRule;

/** The meetings that matching would have, found without changing the book: for a fill-or-kill (section 4) or a buy by amount (section 13). */
final class Walk {
    static final long ANY_AMOUNT = -1;

    int meetings;
    long taken;
    /** Of the last meeting that took anything. */
    long lastPrice;

    private final Venue venue;
    private final Order incoming;
    private final int mostMeetings;
    private long amountLeft;

    /** What the walk has taken from each account that has a position limit. */
    private final Map<Account, Long> traded = new HashMap<>();

    Walk(Venue venue, Order incoming, long amount) {
        this.venue = venue;
        this.incoming = incoming;
        mostMeetings = venue.isCutShort(incoming) ? Matching.FEW_MEETINGS : Matching.MAX_MEETINGS;
        amountLeft = amount;
        for (BookSide.Level level :
                incoming.instrument.side(Numbers.opposite(incoming.side)).levels()) {
            if (!incoming.crosses(level.first.price) || !getsThrough(level)) {
                break;
            }
        }
    }

    boolean fills() {
        return taken == incoming.open;
    }

    /** Each order gives what it shows. Then each iceberg comes round again, and gives all the rest. */
    private boolean getsThrough(BookSide.Level level) {
        long price = level.first.price;
        Map<Order, Long> refilled = new LinkedHashMap<>();
        for (Order resting = level.first; resting != null; resting = resting.behind) {
            if (!meetsAnother(price)) {
                return false;
            }
            if (resting.voidReason(venue) != null) {
                continue;
            }
            if (resting.account != incoming.account) {
                long open = withinLimit(resting, resting.open);
                take(resting, Math.min(resting.shown, open));
                if (open > resting.shown) {
                    refilled.put(resting, open - resting.shown);
                }
            } else if (incoming.selfTradeRule != SelfTradeRule.CancelResting) {
                return false;
            }
        }
        for (Order iceberg : refilled.keySet()) {
            if (!meetsAnother(price)) {
                return false;
            }
            long rest = withinLimit(iceberg, refilled.get(iceberg));
            long first = venue.version >= 5 ? Math.min(iceberg.display, rest) : rest;
            take(iceberg, first);
            take(iceberg, rest - first);
        }
        return true;
    }

    private boolean meetsAnother(long price) {
        if (wanted(price) == 0 || meetings == mostMeetings) {
            return false;
        }
        meetings++;
        return true;
    }

    private long withinLimit(Order resting, long open) {
        return resting.leftWithinLimit(open, traded.getOrDefault(resting.account, 0L));
    }

    private void take(Order resting, long offered) {
        long price = resting.price;
        long quantity = Math.min(offered, wanted(price));
        if (resting.position.limit >= 0) {
            traded.merge(resting.account, quantity, Long::sum);
        }
        taken += quantity;
        lastPrice = price;
        amountLeft -= amountLeft == ANY_AMOUNT ? 0 : incoming.instrument.up(price, quantity);
    }

    private long wanted(long price) {
        Instrument book = incoming.instrument;
        long unfilled = incoming.open - taken;
        return amountLeft == ANY_AMOUNT
                ? unfilled
                : Math.min(
                        unfilled,
                        book.multiplier.priceOf(amountLeft, price, RoundingMode.FLOOR, book.maxQuantity)
                                / book.lot
                                * book.lot);
    }
}
