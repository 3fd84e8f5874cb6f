/** Judges the price feeds' outcomes, in order: Indexes does so for one feed, and Votes for three. */
interface Prices {
    int STALE = 21;
    long TIMEOUT = 5 * Bytes.SECOND, STEP_BPS = 500;

    void onPrice(int session, byte[] request, byte[] outcome);

    void onTimeline();

    boolean mayBeUntrusted(long now);

    static boolean follows(long price, long other) { return Math.abs(price - other) <= Math.max(1, other * STEP_BPS / 10_000); }
}
