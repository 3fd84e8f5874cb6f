package meridian.risk.liquidation;

/**
 * How an account stands that is below its maintenance margin.
 *
 * @param outOfDate whether the replica has been behind for so long that the venue may have changed much since
 */
record Distress(int accountId, Margin margin, boolean outOfDate) {
    Distress(int accountId, Margin margin) {
        this(accountId, margin, false);
    }

    boolean urgent() {
        return margin.isUrgent();
    }

    /** For a replica that is behind, and cannot know how far the account has fallen since. The core closes no more than it must. */
    Distress atWorst() {
        Margin bankrupt = margin.copy();
        bankrupt.equity = Math.min(-1, margin.equity);
        return new Distress(accountId, bankrupt, true);
    }

    /** Whether it is below a quarter of its maintenance margin, where a proposal that falls short may be the last in time. */
    boolean isDire() {
        return margin.equity < margin.maintenance / 4;
    }

    /** About how much of a position of this value must be closed for the equity to come to this margin. */
    double shareToClose(long value, double wantedMargin, double penaltyRate) {
        double freedByAll = Math.max(1, (wantedMargin / Math.max(1, margin.gross) - penaltyRate) * value);
        return margin.equity < 0 ? 1 : Math.min(1, Math.max(1, wantedMargin - margin.equity) / freedByAll);
    }
}
