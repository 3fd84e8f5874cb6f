package meridian.core.theft;

/**
 * An account at one moment, by the search's own arithmetic.
 *
 * @param worth the balance and unrealised profit, before anything is held
 * @param initialOfPositions as it would be with no orders
 * @param exposures by perpetual, from 0
 * @param positions how many are not flat
 */
record Figures(
        long balance,
        long worth,
        long holds,
        long initial,
        long initialOfPositions,
        long maintenance,
        long[] exposures,
        int positions,
        int orders) {
    long equity() {
        return worth - holds;
    }

    long free() {
        return Math.min(balance - holds, equity() - initial);
    }

    boolean healthy() {
        return equity() >= maintenance;
    }

    boolean bankrupt() {
        return equity() < 0;
    }

    /** Whether the liquidator has nothing left that it must do. */
    boolean settled() {
        return healthy() || orders == 0 && 2 * equity() >= maintenance + positions;
    }

    @Override
    public String toString() {
        return "equity %d after holds of %d, initial margin %d, maintenance %d"
                .formatted(equity(), holds, initial, maintenance);
    }
}
