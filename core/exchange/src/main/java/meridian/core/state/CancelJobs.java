package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.PooledTable;
import meridian.core.store.Store;
import meridian.protocol.sbe.CancelReason;

/** The queue of cancels that one record could not finish. A job's key is the number of the record that began it. */
public final class CancelJobs extends PooledTable {
    private static final Layout LAYOUT = new Layout("cancelJob", 4);
    private static final Column ACCOUNT = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    private static final Column SESSION = LAYOUT.unsigned("sessionId", Layout.ID_BITS);
    private static final Column INSTRUMENT = LAYOUT.unsigned("instrumentId", Layout.SHORT_ID_BITS);
    private static final Column REASON = LAYOUT.unsigned("reason", Byte.SIZE);
    private static final Column NEXT = LAYOUT.derived("next", Layout.ROW_BITS);

    private int oldest = NONE;
    private int newest = NONE;

    CancelJobs(Store store) {
        super(store, LAYOUT);
    }

    public void add(long sequence, int account, int session, int instrument, CancelReason reason) {
        describe(insert(sequence), account, session, instrument, reason.value());
    }

    public boolean isEmpty() {
        return oldest == NONE;
    }

    public boolean hasOneBegunBy(long sequence) {
        return newest != NONE && key(check(newest)) == sequence;
    }

    /** The checked row, or {@code NONE}. */
    public int oldest() {
        return oldest == NONE ? NONE : check(oldest);
    }

    /** The checked row of the job after this one, or {@code NONE}. */
    public int next(int job) {
        return getInt(job, NEXT) == NONE ? NONE : check(getInt(job, NEXT));
    }

    /** As {@link #next}, but the oldest comes after {@code NONE}. */
    public int after(int job) {
        return job == NONE ? oldest() : next(job);
    }

    public void removeAfter(int previous) {
        int job = after(previous);
        if (previous == NONE) {
            oldest = next(job);
        } else {
            set(previous, NEXT, next(job));
        }
        if (job == newest) {
            newest = previous;
        }
        describe(job, 0, 0, 0, 0);
        recycle(job);
    }

    public int account(int job) {
        return getInt(job, ACCOUNT);
    }

    public int session(int job) {
        return getInt(job, SESSION);
    }

    public int instrument(int job) {
        return getInt(job, INSTRUMENT);
    }

    public CancelReason reason(int job) {
        return CancelReason.get((short) get(job, REASON));
    }

    @Override
    protected int insert(long key) {
        int job = take(key);
        if (oldest == NONE) {
            oldest = job;
        } else {
            set(newest, NEXT, job);
        }
        newest = job;
        return job;
    }

    @Override
    public void forEach(IntConsumer visitor) {
        for (int job = oldest(); job != NONE; job = next(job)) {
            visitor.accept(job);
        }
    }

    private void describe(int job, int account, int session, int instrument, int reason) {
        set(job, ACCOUNT, account);
        set(job, SESSION, session);
        set(job, INSTRUMENT, instrument);
        set(job, REASON, reason);
    }
}
