package meridian.harness.traffic;

import org.agrona.collections.LongArrayQueue;

/** What one session remembers of its own trading. */
public final class Trader {
    final int number;
    final OpenOrders openOrders = new OpenOrders();
    final OwnPositions positions = new OwnPositions();
    /** The client order IDs of aggressive orders without an outcome yet. */
    private final LongArrayQueue aggressors = new LongArrayQueue();
    /** Spares most responses a look at the queue, which would be a cache miss. */
    private long newestAggressor;

    long sweepingRef = -1;
    long sweptPrice;
    boolean liquidated;

    /** @param number venue-wide, from 0 */
    public Trader(int number) {
        this.number = number;
    }

    void sentAggressor(long clientOrderId) {
        aggressors.addLong(clientOrderId);
        newestAggressor = clientOrderId;
    }

    /** Takes note of an outcome, and returns whether it is an aggressive order's. */
    boolean answered(long clientOrderId) {
        boolean aggressive = clientOrderId <= newestAggressor && aggressors.peekLong() == clientOrderId;
        if (aggressive) {
            aggressors.pollLong();
        }
        return aggressive;
    }

    /** The lower its number, the more a trader sends. */
    public boolean isInQuietHalfOf(int traders) {
        return number >= traders / 2;
    }
}
