package meridian.stream.ingress;

/** How much a submitter may have sent beyond what it knows to be committed. The leader goes by the same rule in telling it. */
public final class Window {
    public static final int BATCHES = 256;

    /** Bounds what a leader can be holding for one submitter, which also shares it out among them under overload. */
    private static final int WIDEST_BYTES = 512 * 1024;

    /**
     * A new leader gets every submitter's backlog at once. If each sent a whole window, the oldest order of the last would
     * be sequenced behind the newest of all the others. So the window starts small, and grows by what is committed.
     */
    private static final int FIRST_BYTES = Batch.MAX_BYTES / 2;

    private Window() {}

    /** @param committedBytes in this reign, as far as the submitter has been told */
    public static long bytesAfter(long committedBytes) {
        return Math.min(WIDEST_BYTES, FIRST_BYTES + committedBytes);
    }
}
