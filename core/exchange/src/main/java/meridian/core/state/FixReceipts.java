package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** By session: how far its FIX engine is known to have taken its stream. */
public final class FixReceipts extends DenseTable {
    private static final Layout LAYOUT = new Layout("fixReceipt", 8);
    private static final Column FIRST_UNCONFIRMED = LAYOUT.number("firstUnconfirmed");
    private static final Column RESET_AT = LAYOUT.number("resetAt");
    private static final Column LAST_REPEAT = LAYOUT.number("lastRepeat");
    private static final Column OWES_BEFORE = LAYOUT.number("owesBefore");

    FixReceipts(Store store, PassingState passing) {
        super(store, LAYOUT);
        passing.add(this, FIRST_UNCONFIRMED, RESET_AT, LAST_REPEAT);
    }

    /** Each report before this number of the stream has been taken by the engine, or has a later repeat. It is 0 if nothing is known. */
    public long firstUnconfirmed(int session) {
        return exists(session) ? get(session, FIRST_UNCONFIRMED) : 0;
    }

    public void setFirstUnconfirmed(int session, long number) {
        if (number != firstUnconfirmed(session)) {
            set(insert(session), FIRST_UNCONFIRMED, number);
        }
    }

    /** The number of the stream that last repeated a report, or 0. */
    public long lastRepeat(int session) {
        return exists(session) ? get(session, LAST_REPEAT) : 0;
    }

    public void setLastRepeat(int session, long number) {
        set(insert(session), LAST_REPEAT, number);
    }

    /** Unless it is 0, one of the engine's messages before this MsgSeqNum may be a Reject that has had no repeat. */
    public long owesBefore(int session) {
        return exists(session) ? get(session, OWES_BEFORE) : 0;
    }

    public void setOwesBefore(int session, long msgSeqNum) {
        if (msgSeqNum != owesBefore(session)) {
            set(insert(session), OWES_BEFORE, msgSeqNum);
        }
    }

    /** Reports before this number of the stream may have been sent under the MsgSeqNums that the last reset ended. */
    public long resetAt(int session) {
        return exists(session) ? get(session, RESET_AT) : 0;
    }

    public void setResetAt(int session, long number) {
        if (number != resetAt(session)) {
            set(insert(session), RESET_AT, number);
        }
    }
}
