package meridian.harness.differential;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import meridian.core.view.Listing;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.Side;

/** One account as somebody outside the venue keeps it: by adding up what she is told. Nothing that is 0 has an entry. */
record Ledger(Map<Integer, Long> balances, Map<Integer, Long> positions) {
    Ledger() {
        this(new HashMap<>(), new HashMap<>());
    }

    /** Returns the new balance. */
    long credit(int assetId, long amount) {
        return add(balances, assetId, amount);
    }

    /** Returns the new size. */
    long move(int instrumentId, long change) {
        return add(positions, instrumentId, change);
    }

    /** Returns the new balance in the quote asset. */
    long fill(Listing book, int baseDecimals, Side side, long quantity, long netMoney) {
        long bought = side == Side.Buy ? quantity : -quantity;
        if (book.kind() == InstrumentKind.Spot) {
            credit(
                    book.baseAssetId(),
                    bought
                            * BigInteger.TEN
                                    .pow(baseDecimals - book.quantityDecimals())
                                    .longValueExact());
        } else {
            move(book.instrumentId(), bought);
        }
        return credit(book.quoteAssetId(), netMoney);
    }

    private static long add(Map<Integer, Long> totals, int id, long change) {
        long total = totals.merge(id, change, Math::addExact);
        totals.remove(id, 0L);
        return total;
    }
}
