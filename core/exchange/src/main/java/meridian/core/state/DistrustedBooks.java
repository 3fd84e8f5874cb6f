package meridian.core.state;

import static meridian.core.store.Table.NONE;

import java.util.BitSet;
import meridian.core.store.Blocks;
import meridian.protocol.sbe.InstrumentStatus;

/** The perpetuals whose index is not trusted. It follows from the instruments, and spares each order a visit to them. */
public final class DistrustedBooks {
    private final State state;
    private final BitSet books = new BitSet(Instruments.MAX_ID + 1);
    /** The set is right from then until the next index could time out. */
    private long fromNanos = Long.MAX_VALUE;

    private long untilNanos;

    DistrustedBooks(State state) {
        this.state = state;
    }

    /** Whether the account has an exposure on one of them, so that nobody knows its equity. */
    public boolean isUnpriced(int account) {
        long nowNanos = state.venue.nowNanos();
        if (nowNanos < fromNanos || nowNanos > untilNanos) {
            fromNanos = nowNanos;
            untilNanos = Long.MAX_VALUE;
            for (int id = 1; id <= state.instruments.highestRow(); id++) {
                if (state.instruments.exists(id)) {
                    onChange(state.instruments.listed(id));
                }
            }
        }
        return !books.isEmpty() && holdsAny(Account.holdingsBlock(state.accounts, account));
    }

    /** Goes through the books or through the account's holdings, whichever are fewer. */
    private boolean holdsAny(long holdings) {
        if (books.cardinality() << Blocks.SMALLEST_BITS > 1 << Blocks.bits(holdings)) {
            return state.holdings.buckets.hasAny(holdings, HoldingIndex.POSITION, books);
        }
        for (int id = books.nextSetBit(0); id >= 0; id = books.nextSetBit(id + 1)) {
            if (state.positions.find(holdings, id) != NONE) {
                return true;
            }
        }
        return false;
    }

    /** Must follow a listing, and every change of an instrument's status, index or suspect price. */
    public void onChange(Instrument instrument) {
        if (!instrument.isPerpetual()) {
            return;
        }
        long nowNanos = state.venue.nowNanos();
        int id = instrument.id();
        fromNanos = Math.max(fromNanos, nowNanos);
        books.clear(id);
        if (instrument.trustsIndex(nowNanos)) {
            untilNanos = Math.min(untilNanos, instrument.indexLiveUntilNanos());
        } else if (instrument.status() != InstrumentStatus.Delisted) {
            books.set(id);
        }
    }
}
