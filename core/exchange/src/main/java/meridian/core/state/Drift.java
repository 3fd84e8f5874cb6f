package meridian.core.state;

/**
 * Bounds how far any mark, together with its funding, has moved since an earlier moment, as a share of what it was then.
 *
 * <p>Think of a race. Each perpetual advances by every move of its mark, up or down. Now and then a new <i>lap</i> starts,
 * and all are brought level with the leader. Nobody can have moved further since some moment than the leader is ahead of
 * the start of that moment's lap. That holds whenever the laps start; they are timed so that the bound is close.
 */
public final class Drift {
    static final int PART_BITS = 18;

    /** Moves are counted in these parts of a mark. */
    public static final long PARTS = 1 << PART_BITS;
    /** Up to here, the quarter that is added to each move makes up for their compounding. */
    public static final long LIMIT = PARTS / 4;

    /** However far the drift goes, it takes more than this for a mark to double, or to move with its funding by as much. */
    static final long DOUBLING = PARTS * 3 / 4;

    private static final long LONGEST_LAP = PARTS / 100;
    private static final long LONGEST_MOVE = Long.SIZE * DOUBLING;

    private final Venue venue;
    private final Instruments instruments;
    private int marksInLap;
    private long moves = 1;
    private long partsForRates;

    Drift(Venue venue, Instruments instruments) {
        this.venue = venue;
        this.instruments = instruments;
        // So the lap 0, which a new or restored account has, is too long ago.
        venue.setDrift(LIMIT + 1, LIMIT + 1);
    }

    /** Names this moment, by where its lap started. */
    public long lap() {
        return venue.driftLap();
    }

    /** It only grows, and is never 0. */
    public long lead() {
        return venue.driftLead();
    }

    /** In {@link #PARTS}. More than {@link #LIMIT} means that there is no telling. */
    public long since(long lap) {
        return venue.driftLead() - lap;
    }

    /** Rises whenever any mark or funding index changes, and is never 0. */
    public long moves() {
        return moves;
    }

    public void onNewMark(Instrument perpetual, long markBefore) {
        // Not at a book's first move in the lap, or a jump of all the books together would count once for each.
        if (perpetual.drift() > lap() && lead() - lap() > LONGEST_LAP) {
            endLap();
        }
        advance(perpetual, Math.abs(perpetual.referencePrice() - markBefore) * Arithmetic.MILLION, markBefore);
        if (++marksInLap >= instruments.highestRow()) {
            endLap();
        }
    }

    public void onFunding(Instrument perpetual, long fundingIndexBefore) {
        advance(perpetual, Math.abs(perpetual.fundingIndex() - fundingIndexBefore), perpetual.referencePrice());
    }

    /** New margin rates count as a move that no estimate outlasts. */
    public void onNewRates() {
        moves++;
        partsForRates += LIMIT + 1;
        venue.setDrift(lap(), lead() + LIMIT + 1);
        endLap();
    }

    /** A lap or a lead without those moves, which change nobody's equity. */
    public long ofMarksAlone(long parts) {
        return parts - partsForRates;
    }

    /** @param move in millionths of a price unit */
    private void advance(Instrument perpetual, long move, long mark) {
        moves += move == 0 ? 0 : 1;
        long parts = Math.min(LONGEST_MOVE, Arithmetic.floor(move, PARTS + PARTS / 4, mark * Arithmetic.MILLION)) + 1;
        perpetual.setDrift(Math.max(perpetual.drift(), lap()) + parts);
        venue.setDrift(lap(), Math.max(lead(), perpetual.drift()));
    }

    private void endLap() {
        venue.setDrift(lead(), lead());
        marksInLap = 0;
    }
}
