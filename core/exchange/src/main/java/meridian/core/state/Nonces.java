package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.HashSalt;
import meridian.core.store.Layout;
import meridian.core.store.Numbers;
import meridian.core.store.PooledTable;
import meridian.core.store.Records;
import meridian.core.store.RowOrder;
import meridian.core.store.SummedSlabs;

/**
 * The newest nonces that sessions have spent, in one queue. A session that has had one forgotten can spend only those that were made
 * later, so none is spent twice, whatever any clock says. A nonce's key is the number of the record that spent it.
 */
public final class Nonces extends PooledTable {
    /** So they take about a hundredth of the room. */
    private static final long ROOM_PER_NONCE_BYTES = 8_192;

    private static final Layout LAYOUT = Layout.chained("nonce", 8);
    private static final Column SESSION = LAYOUT.unsigned("sessionId", Layout.ID_BITS);
    private static final Column NONCE = LAYOUT.number("nonce");
    private static final Column MADE_AT = LAYOUT.number("madeAt");

    private final State state;
    final Chains byNonce = new Chains(this);
    private final SummedSlabs nextByRow;
    private int oldest = NONE;
    private int newest = NONE;
    private int count;

    Nonces(State state) {
        super(state.store, LAYOUT);
        this.state = state;
        this.nextByRow = new SummedSlabs(state.store);
    }

    /** Returns false, and changes nothing, if the session has spent it before or may have. */
    public boolean spend(int session, long nonce, long madeAt) {
        if (madeAt <= state.nonceHorizons.of(session) || find(session, nonce) != NONE) {
            return false;
        }
        add(session, nonce, madeAt);
        return true;
    }

    /** @param terms the hash of a rejected request's, which waits in the queue like a nonce */
    public void noteRejection(int session, long terms, long madeAt) {
        int row = find(session, terms);
        if (row == NONE) {
            add(session, terms, madeAt);
        } else {
            set(row, MADE_AT, Math.max(madeAt, get(row, MADE_AT)));
        }
    }

    /** Whether a request with these terms that was made after that time has been rejected. */
    public boolean hasRejectionAfter(int session, long terms, long madeAt) {
        int row = find(session, terms);
        return row != NONE && get(row, MADE_AT) > madeAt;
    }

    private void add(int session, long nonce, long madeAt) {
        int row = insert(state.venue.sequence());
        hashIn(row, fill(row, SESSION, session) + fill(row, NONCE, nonce) + fill(row, MADE_AT, madeAt));
        enqueue(row);
        if (count > places()) {
            forgetOldest();
        }
    }

    @Override
    protected int insert(long key) {
        return take(key);
    }

    /** A snapshot has the queue in order. */
    @Override
    public void finishRestoring() {
        for (int row = 1; row <= highestRow(); row++) {
            enqueue(row);
        }
    }

    @Override
    protected RowOrder rowOrder() {
        return Records::key;
    }

    @Override
    public void forEach(IntConsumer visitor) {
        forEachInRowOrder(visitor);
    }

    /** For reading ahead: lists and wants those that are forgotten if so many more are spent. */
    void wantNextToForget(int spent, Numbers rows) {
        long forgotten = Math.min(spent, count + spent - places());
        for (int row = oldest; rows.size < forgotten; row = nextByRow.getInt(row)) {
            rows.add(row);
            want(row);
        }
    }

    int peekSession(int row) {
        return (int) peek(row, SESSION);
    }

    private long places() {
        return state.footprint.room() / ROOM_PER_NONCE_BYTES;
    }

    private int find(int session, long nonce) {
        int row = byNonce.first(hash(session, nonce));
        for (int steps = 0;
                row != NONE && (get(byNonce.checked(row, steps), NONCE) != nonce || getInt(row, SESSION) != session);
                steps++) {
            row = byNonce.next(row);
        }
        return row;
    }

    private void enqueue(int row) {
        byNonce.add(row, hash(getInt(row, SESSION), get(row, NONCE)));
        if (count++ == 0) {
            oldest = row;
        } else {
            nextByRow.setInt(newest, row);
        }
        newest = row;
    }

    private void forgetOldest() {
        int row = checkUnlessTrusting(oldest);
        oldest = --count == 0 ? NONE : nextByRow.getInt(row);
        state.nonceHorizons.raise(getInt(row, SESSION), get(row, MADE_AT));
        byNonce.remove(row);
        discard(row, weigh(row, SESSION) + weigh(row, NONCE) + weigh(row, MADE_AT));
    }

    static int hash(int session, long nonce) {
        return (int) (HashSalt.mix(Long.rotateLeft(HashSalt.mix(session), Integer.SIZE) + nonce) >>> Integer.SIZE);
    }
}
