package meridian.core.stages;

import meridian.core.store.CannotStage;

/** How the stages have fared. It belongs to the thread that gives them records. */
public final class StagingCounts {
    private long runs;
    private long requests;
    private long wastedRequests;
    private long wrongGuesses;
    private long needingPositions;
    private long needingVenue;
    private long tooLarge;
    private long surprises;
    private RuntimeException lastSurprise;

    void onRun(int size) {
        runs++;
        requests += size;
    }

    void onFailure(RuntimeException cause, int size) {
        wastedRequests += size;
        if (cause == CannotStage.WRONG_GUESS) {
            wrongGuesses++;
        } else if (cause == CannotStage.NEEDS_POSITIONS) {
            needingPositions++;
        } else if (cause == CannotStage.NEEDS_VENUE) {
            needingVenue++;
        } else if (cause == CannotStage.TOO_LARGE) {
            tooLarge++;
        } else {
            surprises++;
            lastSurprise = cause;
        }
    }

    /** That were applied in stages, and not taken back. */
    public long runs() {
        return runs;
    }

    /** In those runs. */
    public long requests() {
        return requests;
    }

    public long takenBack() {
        return wrongGuesses + needingPositions + needingVenue + tooLarge + surprises;
    }

    /** In the runs that were taken back. */
    public long wastedRequests() {
        return wastedRequests;
    }

    public long wrongGuesses() {
        return wrongGuesses;
    }

    /**
     * What else a lane last threw, or null. The record is then applied in the ordinary way like any other that fails, so if
     * the state is damaged, that is reported at its exact number.
     */
    public RuntimeException lastSurprise() {
        return lastSurprise;
    }

    @Override
    public String toString() {
        return requests + " requests in " + runs + " runs; taken back for a wrong guess " + wrongGuesses
                + ", for positions " + needingPositions + ", for the venue's limits " + needingVenue + ", as too large "
                + tooLarge + ", otherwise " + surprises;
    }
}
