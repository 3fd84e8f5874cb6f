package meridian.core.theft;

import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** @param order null if the venue imposed the fill */
record Fill(
        Book book,
        OpenOrder order,
        Side side,
        Liquidity liquidity,
        long price,
        long quantity,
        long notional,
        long fee,
        long timeNanos) {
    int sign() {
        return side == Side.Buy ? 1 : -1;
    }

    /** The dollars that it cost, with a perpetual valued at the mark. */
    long loss() {
        long bought = book.listing.perpetual() ? book.listing.down(book.mark, sign() * quantity) : 0;
        return sign() * notional + fee - bought;
    }
}
