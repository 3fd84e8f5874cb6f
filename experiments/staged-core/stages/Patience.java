package meridian.core.stages;

/**
 * Bounds the work that is thrown away. An attempt that fails is paid for from a balance, to which every record adds a
 * little, and while that is overdrawn one thread does everything. So traffic that makes every attempt fail costs little more
 * than it would have on one thread.
 */
final class Patience {
    /** It takes this many records to pay for one that was attempted in vain, unless they are staged themselves. */
    private static final int PRICE = 8;

    private static final long MOST = 16L * PRICE * Run.CAPACITY;

    private long balance = MOST;

    boolean isExhausted() {
        return balance < 0;
    }

    void onWasted(int records) {
        balance -= (long) PRICE * records;
    }

    void onStaged(int records) {
        balance = Math.min(MOST, balance + (long) PRICE * records);
    }

    void onAlone(int records) {
        balance = Math.min(MOST, balance + records);
    }
}
