package meridian.risk.liquidation;

import meridian.core.Core;

/** The longs (1) or the shorts (-1) of a perpetual. */
record BookSide(int instrumentId, int sign) {
    static final int COUNT = 2 * (Core.MAX_INSTRUMENT_ID + 1);

    static BookSide of(Holdings.Position position) {
        return new BookSide(position.instrumentId(), Long.signum(position.size()));
    }

    static BookSide opposing(Holdings.Position position) {
        return new BookSide(position.instrumentId(), -Long.signum(position.size()));
    }

    static int index(int instrumentId, long sign) {
        return 2 * instrumentId + (sign > 0 ? 1 : 0);
    }

    int index() {
        return index(instrumentId, sign);
    }

    long heldBy(Holdings holdings, int accountId) {
        return Math.max(0, sign * holdings.size(accountId, instrumentId));
    }
}
