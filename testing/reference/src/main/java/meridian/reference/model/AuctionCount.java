package meridian.reference.model;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.InstrumentStatus;

/** Section 16: one search for an auction's price, an order at a time. */
final class AuctionCount {
    /** 0 while it has none. */
    long price;

    boolean finished;

    private final Venue venue;
    private final Instrument book;
    private final Tally bids;
    private final Tally asks;

    private final class Tally {
        final BookSide side;
        long total;
        long hidden;
        long lastPrice;

        Tally(BookSide side) {
            this.side = side;
            side.nextToCount = side.best();
        }

        /** 0 if it has none. */
        long front(Tally other) {
            return total > other.total ? lastPrice : side.nextToCount == null ? 0 : side.nextToCount.price;
        }

        void countNext() {
            Order order = side.nextToCount;
            long reserve = venue.version >= 5 ? order.open - order.shown : 0;
            boolean indicative = book.status == InstrumentStatus.Auction;
            total += indicative ? order.open - reserve : order.open;
            hidden += indicative ? 0 : reserve;
            lastPrice = order.price;
            side.nextToCount = side.behind(order);
        }
    }

    AuctionCount(Venue venue, Instrument book) {
        this.venue = venue;
        this.book = book;
        bids = new Tally(book.bids);
        asks = new Tally(book.asks);
    }

    long volume() {
        return price == 0 ? 0 : Math.min(bids.total, asks.total);
    }

    long imbalance() {
        long whole = price == 0 ? 0 : bids.total - asks.total;
        return whole > 0 ? Math.max(0, whole - bids.hidden) : Math.min(0, whole + asks.hidden);
    }

    void forgetWhatIsHidden() {
        bids.hidden = asks.hidden = 0;
    }

    /** Returns its work. */
    int doItem(Cancelling cancelling) {
        for (Tally tally : List.of(bids, asks)) {
            Order next = tally.side.nextToCount;
            if (next != null && next.voidReason(venue) != null) {
                venue.count(Case.VOID_IN_COUNT);
                cancelling.cancel(next, next.voidReason(venue));
                return 1;
            }
            if (next != null && next.couldPassLimit()) {
                venue.count(Case.BEYOND_LIMIT_IN_COUNT);
                cancelling.cancel(next, CancelReason.ReduceOnly);
                return 1;
            }
        }
        if (price == 0) {
            return seekPrice();
        }
        for (Tally tally : List.of(bids, asks)) {
            if (tally.side.nextToCount != null && tally.side.nextToCount.crosses(price)) {
                tally.countNext();
                return 1;
            }
        }
        finished = true;
        return 1;
    }

    private int seekPrice() {
        long bid = bids.front(asks);
        long ask = asks.front(bids);
        if (ask != 0 && bid >= ask) {
            long smaller = Math.min(bids.total, asks.total);
            List<Tally> behind = Stream.of(bids, asks)
                    .filter(tally -> tally.total == smaller)
                    .toList();
            behind.forEach(Tally::countNext);
            return behind.size();
        } else if (bids.total > 0 && asks.total > 0) {
            long low = Math.max(asks.lastPrice, bid);
            long high = ask == 0 ? bids.lastPrice : Math.min(bids.lastPrice, ask);
            price = Math.min(high, Math.max(low, book.reference / book.tick * book.tick));
        } else {
            finished = true;
        }
        return 1;
    }
}
