package meridian.core.state;

/**
 * A ring of the accounts whose margin may lately have changed, other than by a price, each with the perpetual that it changed on.
 * It is no part of the state, and has a single slot until somebody follows it.
 */
public final class TouchedAccounts {
    /** About a second of the heaviest trading. */
    private static final int SLOTS_WHEN_FOLLOWED = 1 << 20;

    /** Their rows are then still in the nearest caches, even if the follower is far behind. */
    private static final int BATCH = 64;

    private int[] ring = new int[1];
    private long count;
    private long tellAt = Long.MAX_VALUE;
    private Runnable follower;

    /** @param perpetual 0 if no position has changed */
    public void add(int account, int perpetual) {
        ring[(int) count++ & (ring.length - 1)] = AccountTable.key(account, perpetual);
    }

    public void afterRecord() {
        if (count >= tellAt) {
            tellAt = count + BATCH;
            follower.run();
        }
    }

    /**
     * Returns the number that the next entry will have.
     *
     * @param onBatch is told between records that some entries have been added, until somebody else follows
     */
    public long follow(Runnable onBatch) {
        if (ring.length == 1) {
            ring = new int[SLOTS_WHEN_FOLLOWED];
        }
        follower = onBatch;
        tellAt = count + BATCH;
        return count;
    }

    public long count() {
        return count;
    }

    public boolean keeps(long number) {
        return count - number <= ring.length;
    }

    public int account(long number) {
        return AccountTable.account(ring[(int) number & (ring.length - 1)]);
    }

    public int perpetual(long number) {
        return AccountTable.id(ring[(int) number & (ring.length - 1)]);
    }
}
