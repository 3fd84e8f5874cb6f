package meridian.risk.liquidation;

/** An account's exact figures. Millions are worked out in a second, so one object is used again and again. */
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
        return equity < (maintenance + positions + 1) / 2;
    }

    Margin copy() {
        Margin copy = new Margin();
        copy.equity = equity;
        copy.maintenance = maintenance;
        copy.gross = gross;
        copy.positions = positions;
        return copy;
    }
}
