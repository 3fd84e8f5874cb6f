package meridian.risk.liquidation;

import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.core.view.PerpetualView;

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

    /** Returns whether anything has moved. New terms count as a move that nobody outlasts. */
    boolean advance(PerpetualView before, PerpetualView now, long venueNanos) {
        if (venueNanos - lapBeganNanos >= LAP_NANOS) {
            lapBeganNanos = venueNanos;
            lap = lead;
        }
        double share = before == null || !before.terms().equals(now.terms()) ? BEYOND_EVERY_REACH : move(before, now);
        if (share > 0) {
            books[now.id()] = Math.nextUp(Math.max(books[now.id()], lap) + share);
            lead = Math.max(lead, books[now.id()]);
        }
        return share > 0;
    }

    private static double move(PerpetualView before, PerpetualView now) {
        double funding = Math.abs((double) (now.fundingIndex() - before.fundingIndex())) / FUNDING_UNITS_PER_PRICE;
        double mark = (double) Math.abs(now.mark() - before.mark());
        return Math.min(BEYOND_EVERY_REACH, (mark + funding) / (double) before.mark());
    }
}
