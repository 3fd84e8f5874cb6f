package meridian.risk.liquidation;

import java.util.BitSet;
import meridian.core.Core;

/** A look at what is new: prices, and accounts that have changed. It reads no account. Only one may be on its way. */
final class Survey {
    final long[] marks = new long[Core.MAX_INSTRUMENT_ID + 1];
    final long[] fundingIndexes = new long[Core.MAX_INSTRUMENT_ID + 1];
    final BitSet touched = new BitSet();
    long records;
    int accounts;

    private long sequence;

    Survey take(Core core) {
        for (int id = 1; id < marks.length; id++) {
            marks[id] = core.markPrice(id);
            fundingIndexes[id] = marks[id] == 0 ? 0 : core.fundingIndex(id);
        }
        touched.clear();
        core.addTouchedAccountsTo(touched);
        accounts = core.accounts();
        records = core.sequence() - sequence;
        sequence = core.sequence();
        return this;
    }
}
