package meridian.harness.traffic;

import org.agrona.collections.LongArrayQueue;

/** What one session remembers of its own trading. */
public final class Trader {
    final int number;
    final OpenOrders openOrders = new OpenOrders();
    /** The client order IDs of aggressive orders without an outcome yet. */
    final LongArrayQueue aggressors = new LongArrayQueue();

    long sweepingRef = -1;
    long sweptPrice;

    /** @param number venue-wide, from 0 */
    public Trader(int number) {
        this.number = number;
    }

    /** The lower its number, the more a trader sends. */
    public boolean isInQuietHalfOf(int traders) {
        return number >= traders / 2;
    }
}
