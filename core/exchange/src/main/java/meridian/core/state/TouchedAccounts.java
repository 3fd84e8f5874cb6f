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

    private static final long KEY_BITS = 0xFFFF_FFFFL;

    private long[] ring = new long[1];
    private long count;
    private long tellAt = Long.MAX_VALUE;
    private Runnable follower;

    /** If not, nothing need be added. */
    boolean isFollowed() {
        return follower != null;
    }

    /** For a change to no position. */
    public void add(int account) {
        addIf(1, account, 0, 0);
    }

    /**
     * @param wanted 1 or 0, since a branch would be a coin toss
     * @param likelyRow of the position, or if the perpetual is 0 of the account's cash
     */
    void addIf(int wanted, int account, int perpetual, int likelyRow) {
        ring[(int) count & (ring.length - 1)] =
                ((long) likelyRow << Integer.SIZE) | Integer.toUnsignedLong(AccountTable.key(account, perpetual));
        count += wanted;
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
            ring = new long[SLOTS_WHEN_FOLLOWED];
        }
        follower = onBatch;
        tellAt = count + BATCH;
        return count;
    }

    public long count() {
        return count;
    }

    public boolean keeps(long number) {
        return count - number < ring.length;
    }

    public int account(long number) {
        return AccountTable.account(entry(number) & KEY_BITS);
    }

    public int likelyRow(long number) {
        return (int) (entry(number) >>> Integer.SIZE);
    }

    public int perpetual(long number) {
        return AccountTable.id(entry(number) & KEY_BITS);
    }

    private long entry(long number) {
        return ring[(int) number & (ring.length - 1)];
    }
}
