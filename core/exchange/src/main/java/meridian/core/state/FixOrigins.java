package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** By session: the number of its stream after which a trader's engine last began again from MsgSeqNum 1, and what may bar its next Logon. */
public final class FixOrigins extends DenseTable {
    private static final Layout LAYOUT = new Layout("fixOrigin", 8);
    private static final Column ORIGIN = LAYOUT.number("origin");
    private static final Column FIRST_LOST_REPORT = LAYOUT.unsigned("firstLostReport", Long.SIZE - Layout.FLAG_BITS);
    private static final Column TOLD_OF_LOSS = LAYOUT.unsigned("toldOfLoss", Layout.FLAG_BITS);
    private static final Column LOGON_SENT = LAYOUT.number("logonSentMillis");
    private static final Column LOGON_LAG = LAYOUT.number("logonLagMillis");
    private static final Column OVERTAKEN_LAG = LAYOUT.number("overtakenLagMillis");
    private static final Column SET_BACK_BEFORE = LAYOUT.signed("setBackBefore", Integer.SIZE);
    private static final Column SET_BACK = LAYOUT.signed("setBackMillis", Integer.SIZE);
    /** Logons differ by less than this in the time that they take to be sequenced. */
    private static final long LEAST_STEP_MILLIS = 250;

    FixOrigins(Store store, PassingState passing) {
        super(store, LAYOUT);
        passing.add(
                this, FIRST_LOST_REPORT, TOLD_OF_LOSS, LOGON_SENT, LOGON_LAG, OVERTAKEN_LAG, SET_BACK_BEFORE, SET_BACK);
    }

    public long of(int session) {
        return read(session, ORIGIN);
    }

    public void put(int session, long number) {
        set(insert(session), ORIGIN, number);
        setBack(session, 0, 0);
    }

    /** Unless it is 0, the engine must learn that its reports from this number on were lost, before it may begin again. */
    public long firstLostReport(int session) {
        return read(session, FIRST_LOST_REPORT);
    }

    public void setFirstLostReport(int session, long number) {
        write(session, FIRST_LOST_REPORT, number);
    }

    /** Whether a refusal has named that loss. It may never have reached the engine. */
    public boolean wasToldOfLoss(int session) {
        return read(session, TOLD_OF_LOSS) != 0;
    }

    public void setToldOfLoss(int session, boolean told) {
        write(session, TOLD_OF_LOSS, told ? 1 : 0);
    }

    /** The SendingTime of the last Logon that was accepted, by its engine's clock. */
    public long logonSentMillis(int session) {
        return read(session, LOGON_SENT);
    }

    /** A step of the engine's clock is remembered for as long as any message from before it has yet to be received. */
    public void onLogon(int session, long sentMillis, long lagMillis, long msgSeqNum, long received) {
        long stepMillis = lagMillis - read(session, LOGON_LAG);
        if (sentMillis <= 0 || logonSentMillis(session) <= 0) {
            setBack(session, 0, 0);
        } else if (received >= setBackBefore(session) - 1) {
            setBack(session, stepMillis, Math.max(1, msgSeqNum));
        } else if (stepMillis > LEAST_STEP_MILLIS) {
            setBack(
                    session,
                    Math.max(0, setBackMillis(session)) + stepMillis,
                    Math.max(setBackBefore(session), msgSeqNum));
        } else {
            setBack(session, setBackMillis(session) + stepMillis, setBackBefore(session));
        }
        write(session, LOGON_LAG, sentMillis > 0 ? lagMillis : 0);
        write(session, LOGON_SENT, sentMillis);
        write(session, OVERTAKEN_LAG, 0);
    }

    /**
     * The time that a Logon took is no part of its clock's error, and would hide a later step. Nor is the time that this record took, so
     * the lag rises by no more than the front end has seen the clock lose.
     */
    public void correctLag(int session, long seemingMillis, int lossMillis) {
        long lastLag = read(session, LOGON_LAG);
        long lagMillis = Math.min(seemingMillis, lastLag + Math.max(0, lossMillis));
        if (logonSentMillis(session) > 0 && lagMillis != lastLag) {
            write(session, LOGON_LAG, lagMillis);
            if (setBackBefore(session) != 0) {
                setBack(session, setBackMillis(session) + lagMillis - lastLag, setBackBefore(session));
            }
        }
    }

    /** Messages with a lower MsgSeqNum may be older than they say, by {@link #setBackMillis}. */
    public long setBackBefore(int session) {
        return read(session, SET_BACK_BEFORE);
    }

    public long setBackMillis(int session) {
        return read(session, SET_BACK);
    }

    /** Notes how late a Logon seems that was sent before that one. Returns the same of the last such Logon, or 0 if there was none. */
    public long swapOvertakenLag(int session, long lagMillis) {
        long before = read(session, OVERTAKEN_LAG);
        write(session, OVERTAKEN_LAG, lagMillis == 0 ? 1 : lagMillis);
        return before;
    }

    private void setBack(int session, long millis, long before) {
        write(session, SET_BACK, Math.max(Integer.MIN_VALUE, Math.min(millis, Integer.MAX_VALUE)));
        write(session, SET_BACK_BEFORE, Math.min(before, Integer.MAX_VALUE));
    }

    private long read(int session, Column column) {
        return exists(session) ? get(session, column) : 0;
    }

    private void write(int session, Column column, long value) {
        if (value != read(session, column)) {
            set(insert(session), column, value);
        }
    }
}
