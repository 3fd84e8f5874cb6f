package meridian.frontend.clearing;

/** Bounds the memory of the traders' requests that a front end keeps. However many others take, each connection has room for a few. */
final class RequestRoom {
    /** About 100 MB. */
    private static final int SHARED = 131_072;

    private static final int MOST_FOR_ONE = 4_096;
    private static final int LEAST_FOR_ONE = 64;

    private int kept;

    void count(int change) {
        kept += change;
    }

    int forOneConnection() {
        return kept < SHARED ? MOST_FOR_ONE : LEAST_FOR_ONE;
    }
}
