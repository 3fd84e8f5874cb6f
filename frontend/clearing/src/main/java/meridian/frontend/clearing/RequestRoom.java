package meridian.frontend.clearing;

/** Shares a front end's memory and time among its traders' requests. However many others take, each connection has room for a few. */
final class RequestRoom {
    /** About 100 MB. */
    private static final int KEPT_FOR_ALL = 131_072;

    /** Their reports take a few cycles to read, and everybody else's reports wait behind those (journal/451). */
    private static final int UNDERWAY_FOR_ALL = 4_096;

    private static final int MOST_KEPT = 4_096;
    private static final int LEAST = 64;

    private int kept;
    private int underway;

    void countKept(int change) {
        kept += change;
    }

    int mostKept() {
        return kept < KEPT_FOR_ALL ? MOST_KEPT : LEAST;
    }

    /** A request is underway from when it is passed on until its report has been written to the engine. */
    void countUnderway(int change) {
        underway += change;
    }

    /** A connection may have twice what is left. So the busy ones end up level, and use what the quiet ones do not. */
    boolean allowsMoreThan(int ownUnderway) {
        return ownUnderway < Math.max(LEAST, 2 * (UNDERWAY_FOR_ALL - underway));
    }
}
