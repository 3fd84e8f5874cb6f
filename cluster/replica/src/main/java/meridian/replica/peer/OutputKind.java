package meridian.replica.peer;

/** An archive keeps each kind in files of its own, since they go by different rules. */
public enum OutputKind {
    /** Kept by size. A subscriber who has missed some can start from a snapshot of the book. */
    MARKET_DATA,
    /** Responses and reports, which are kept for the retention period. */
    PRIVATE;

    static OutputKind of(short isMarketData) {
        return isMarketData != 0 ? MARKET_DATA : PRIVATE;
    }

    /** As the flag in {@code links.xml}. */
    short isMarketData() {
        return (short) (this == MARKET_DATA ? 1 : 0);
    }
}
