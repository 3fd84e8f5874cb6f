package meridian.risk.liquidation;

/** An account's figures. Millions are worked out in a second, so one object is used again and again. */
final class Margin {
    long equity;
    long maintenance;
    long gross;
    /** Those that have only orders included. */
    int positions;

    boolean isInDistress() {
        return equity < maintenance;
    }

    /** Below half of maintenance it may be deleveraged, and could soon cost the fund money. */
    boolean isUrgent() {
        return isUrgentAfter(0);
    }

    boolean isUrgentAfter(double loss) {
        return (double) (equity - (maintenance + positions + 1) / 2) < loss;
    }

    Margin set(long newEquity, long newMaintenance, long newGross, int newPositions) {
        equity = newEquity;
        maintenance = newMaintenance;
        gross = newGross;
        positions = newPositions;
        return this;
    }
}
