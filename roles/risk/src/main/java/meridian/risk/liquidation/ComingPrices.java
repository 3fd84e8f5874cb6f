package meridian.risk.liquidation;

import java.util.List;

/**
 * The worst price for each {@link BookSide} that has been reported beyond the state that this replica has reached. Nobody has checked
 * the reports, so they serve only to fear the worst, and never to leave an account alone that the state shows to be urgent.
 */
final class ComingPrices {
    private final long[] prices = new long[BookSide.COUNT];
    private final long[] reportedNanos = new long[BookSide.COUNT];
    private long stateNanos;

    void onState(long venueNanos) {
        stateNanos = venueNanos;
    }

    void onReport(int instrumentId, long price, long timeNanos) {
        for (int sign = 1; sign >= -1; sign -= 2) {
            int side = BookSide.index(instrumentId, sign);
            if (reportedNanos[side] <= stateNanos || sign * Long.compare(price, prices[side]) <= 0) {
                prices[side] = price;
                reportedNanos[side] = timeNanos;
            }
        }
    }

    /** The most that those prices take off the positions' worth. */
    double mostLoss(List<Position> positions) {
        double loss = 0;
        for (int place = 0; place < positions.size(); place++) {
            Position position = positions.get(place);
            int side = BookSide.of(position).index();
            if (reportedNanos[side] > stateNanos) {
                double fall = 1
                        - (double) prices[side] / (double) position.perpetual().mark();
                loss += (double) position.value() * Math.max(0, Long.signum(position.size()) * fall);
            }
        }
        return loss;
    }
}
