package meridian.risk.liquidation;

/** The holders of a side, on their way to a {@link Ranking}. */
final class ScoredHolders {
    /** Below the score, where it breaks ties. */
    private static final int ACCOUNT_BITS = 24;

    /** The values are their sizes. */
    private PairHeap byScore = new PairHeap();

    private Ranking ranking;

    ScoredHolders(int expected) {
        byScore.makeRoomFor(expected);
    }

    static int accountIdOf(long key) {
        return (int) key & ((1 << ACCOUNT_BITS) - 1);
    }

    void add(int accountId, double score, long size) {
        byScore.add((-ordinal((float) score) << ACCOUNT_BITS) | accountId, size);
    }

    /** It is empty afterwards. The last ranking that it made is made anew, and so lost. */
    Ranking rank(BookSide side, Holdings holdings) {
        ranking = ranking == null ? new Ranking(side, holdings) : ranking;
        int holders = byScore.size();
        byScore = ranking.restart(byScore);
        byScore.makeRoomFor(holders);
        return ranking;
    }

    /** A whole number that sorts as the value does. */
    private static long ordinal(float value) {
        int magnitude = Float.floatToIntBits(Math.abs(value));
        return value < 0 ? -magnitude : magnitude;
    }
}
