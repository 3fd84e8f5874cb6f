package meridian.core.trading;

import static meridian.core.state.Arithmetic.MILLION;
import static meridian.core.state.Arithmetic.clamp;
import static meridian.core.store.Table.NONE;

import meridian.core.state.Arithmetic;
import meridian.core.state.Books;
import meridian.core.state.Drift;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Prefetch;
import meridian.core.state.Pricing;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;

/** A perpetual's mark, which is its index, and the funding that follows from its book's premium over that. */
final class MarkPrices {
    private static final int FEWEST_ORDERS_FETCHED = 8;
    private static final int MAX_ORDERS_VISITED = 500;
    private static final long MAX_PREMIUM_PPM = 5_000;
    /** Orders set the funding only if they are worth this share of the positions that pay it. */
    private static final long SHARES_OF_OPEN_INTEREST = 20;

    private static final long INTEREST_PPM = 100;

    /** Premium and interest are rates for eight hours, whatever the funding interval. */
    private static final long RATE_PERIOD_MILLIS = 8 * 3_600_000;

    private final Venue venue;
    private final Pricing pricing;
    private final Books books;
    private final Drift drift;
    private final Cancels cancels;
    private final Order order;
    private final Prefetch prefetch;

    MarkPrices(State state, Cancels cancels) {
        this.venue = state.venue;
        this.pricing = state.pricing;
        this.books = state.books;
        this.drift = state.drift;
        this.cancels = cancels;
        this.order = new Order(state.orders);
        this.prefetch = state.prefetch;
    }

    void onNewIndex(Instrument perpetual, long elapsedMillis) {
        int id = perpetual.id();
        long markBefore = perpetual.referencePrice();
        perpetual.setReferencePrice(perpetual.indexPrice());
        // Before any order is cancelled, since that adjusts estimates of margin at the new mark.
        drift.onNewMark(perpetual, markBefore);

        long sample = perpetual.status() == InstrumentStatus.Open ? samplePpm(perpetual) : 0;
        pricing.setFeedNumberAtIndex(id, perpetual.lastFeedNumber());
        // Nobody pays for a time in which there was no index.
        long longestMillis = Math.min(perpetual.indexTimeoutMillis(), pricing.fundingIntervalSeconds(id) * 1_000L);
        long accrued = pricing.accrue(id, (sample + INTEREST_PPM) * Math.min(elapsedMillis, longestMillis));
        if (venue.nowNanos() >= pricing.nextFundingNanos(id)) {
            fund(perpetual, accrued);
        }
    }

    /** How far beyond the index a real size could trade. It is at most a tenth of the maintenance margin. */
    private long samplePpm(Instrument perpetual) {
        long index = perpetual.indexPrice();
        long price = impactPrice(perpetual, perpetual.side(Side.Buy).bestPrice() > index ? Side.Buy : Side.Sell);
        long limit = Math.min(MAX_PREMIUM_PPM, 10L * perpetual.maintenanceMarginBps());
        return clamp((price - index) * MILLION / index, limit);
    }

    /** Is the index unless enough rests beyond it. Void orders are no offer to trade, and are cancelled on the way. */
    private long impactPrice(Instrument perpetual, Side side) {
        long index = perpetual.indexPrice();
        long missing = Math.max(
                pricing.impactNotional(perpetual.id()),
                perpetual.down(index, perpetual.openInterest()) / SHARES_OF_OPEN_INTEREST);
        long standingSince = pricing.feedNumberAtIndex(perpetual.id());
        int lapsed = 0;
        int fetched = 0;
        int row = books.first(perpetual.side(side));
        for (int visited = 0; visited < MAX_ORDERS_VISITED && row != NONE; visited++) {
            long price = order.moveTo(row).price();
            if (Sides.signed(side, price - index) <= 0) {
                break;
            }
            row = books.behind(order);
            if (visited == fetched) {
                long quantity = visited == 0 ? missing / Math.max(1, perpetual.up(price, 1)) + 1 : Long.MAX_VALUE;
                int most = visited == 0 ? MAX_ORDERS_VISITED : 2 * visited + FEWEST_ORDERS_FETCHED;
                fetched = Math.max(
                        2 * visited + 1, lapsed + prefetch.beforeWalk(perpetual.side(side), index, quantity, most));
            }
            if (cancels.ifVoid(perpetual.side(side), order)) {
                if (Prefetch.isDueAfter(++lapsed)) {
                    prefetch.beforeSweep(perpetual.side(side), index, Long.MAX_VALUE, 2 * lapsed);
                }
                continue;
            }
            // An order that is shown only as each index price arrives is no offer to trade either.
            missing -= order.joined() <= standingSince ? perpetual.down(price, order.shown()) : 0;
            if (missing <= 0) {
                return price;
            }
        }
        return index;
    }

    private void fund(Instrument perpetual, long accrued) {
        long index = perpetual.indexPrice();
        long rise = Arithmetic.floor(index, accrued, RATE_PERIOD_MILLIS);
        // Both products may wrap round, but their difference is small, and so comes out right.
        long remainder = index * accrued - rise * RATE_PERIOD_MILLIS + pricing.remainder(perpetual.id());
        long before = perpetual.fundingIndex();
        perpetual.setFundingIndex(
                clamp(before + rise + remainder / RATE_PERIOD_MILLIS, perpetual.maxPrice() * MILLION));
        pricing.startInterval(perpetual.id(), venue.nowNanos(), remainder % RATE_PERIOD_MILLIS);
        drift.onFunding(perpetual, before);
    }
}
