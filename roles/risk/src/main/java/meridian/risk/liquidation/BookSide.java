package meridian.risk.liquidation;

import java.util.stream.IntStream;
import meridian.core.Core;

/** The longs (1) or the shorts (-1) of a perpetual. */
record BookSide(int instrumentId, int sign) {
    static final int COUNT = 2 * (Core.MAX_INSTRUMENT_ID + 1);

    private static final BookSide[] ALL = IntStream.range(0, COUNT)
            .mapToObj(index -> new BookSide(index / 2, 2 * (index % 2) - 1))
            .toArray(BookSide[]::new);

    static BookSide at(int index) {
        return ALL[index];
    }

    static BookSide of(Position position) {
        return ALL[index(position.instrumentId(), position.size())];
    }

    static BookSide opposing(Position position) {
        return ALL[index(position.instrumentId(), -position.size())];
    }

    static int index(int instrumentId, long sign) {
        return 2 * instrumentId + (int) (-sign >>> (Long.SIZE - 1));
    }

    int index() {
        return index(instrumentId, sign);
    }

    long heldBy(Holdings holdings, int accountId) {
        return Math.max(0, sign * holdings.size(accountId, instrumentId));
    }
}
