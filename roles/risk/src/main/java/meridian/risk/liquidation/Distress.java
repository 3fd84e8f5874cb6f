package meridian.risk.liquidation;

/** How an account stands that is below its maintenance margin. It is used again for the next. */
final class Distress {
    private final Margin margin = new Margin();
    private int accountId;
    private boolean outOfDate;

    Distress set(int id, Margin exact) {
        accountId = id;
        margin.set(exact.equity, exact.maintenance, exact.gross, exact.positions);
        outOfDate = false;
        return this;
    }

    int accountId() {
        return accountId;
    }

    Margin margin() {
        return margin;
    }

    /** Whether the replica has been behind for so long that the venue may have changed much since. */
    boolean outOfDate() {
        return outOfDate;
    }

    boolean urgent() {
        return margin.isUrgent();
    }

    /** For a replica that is behind, and cannot know how far the account has fallen since. The core closes no more than it must. */
    void assumeTheWorst() {
        margin.equity = Math.min(-1, margin.equity);
        outOfDate = true;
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
