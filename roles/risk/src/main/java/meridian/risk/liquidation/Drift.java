package meridian.risk.liquidation;

import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.core.view.MarginTerms;

/**
 * One number that bounds how far any mark has moved, together with its funding. Each book advances by the share of each move, up or down.
 * Twice a second a new <i>lap</i> brings all level with the leader. So since any moment, no book has advanced further than the leader
 * is ahead of the start of that moment's lap. The core's own drift is alike, but it has no word for moves beyond a quarter.
 */
final class Drift {
    private static final long LAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final double FUNDING_UNITS_PER_PRICE = 1e6;
    private static final double BEYOND_EVERY_REACH = 1;

    private final double[] books = new double[Core.MAX_INSTRUMENT_ID + 1];
    private double lap;
    private double lead;
    private long lapBeganNanos;

    double lap() {
        return lap;
    }

    double lead() {
        return lead;
    }

    /** Returns whether the book has moved. */
    boolean advance(int instrumentId, double share, long venueNanos) {
        if (venueNanos - lapBeganNanos >= LAP_NANOS) {
            lapBeganNanos = venueNanos;
            lap = lead;
        }
        if (share > 0) {
            books[instrumentId] = Math.nextUp(Math.max(books[instrumentId], lap) + share);
            lead = Math.max(lead, books[instrumentId]);
        }
        return share > 0;
    }

    /** The share by which a book is about to move. New terms count as a move that nobody outlasts. */
    static double move(Perpetual before, MarginTerms terms, long mark, long fundingIndex) {
        if (before == null || !before.terms().equals(terms)) {
            return BEYOND_EVERY_REACH;
        }
        double funding = Math.abs((double) (fundingIndex - before.fundingIndex())) / FUNDING_UNITS_PER_PRICE;
        return Math.min(
                BEYOND_EVERY_REACH, ((double) Math.abs(mark - before.mark()) + funding) / (double) before.mark());
    }
}
