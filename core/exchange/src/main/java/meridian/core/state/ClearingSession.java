package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.Cursor;
import meridian.core.store.Layout;
import meridian.protocol.sbe.ClearingLogonDecoder;

/** What the venue knows of one FIX engine. A firm goes by the ID of its first session, whose row also counts the firm's reports. */
public final class ClearingSession extends Cursor {
    public static final int COMP_ID_BYTES = ClearingLogonDecoder.senderCompIdLength();

    private static final int WIDTH = 16;
    static final Layout LAYOUT = new Layout("clearingSession", WIDTH);
    /** 0 in a firm's first session. */
    private static final Column FIRM = LAYOUT.unsigned("firmId", Layout.ID_BITS);

    private static final Column NEXT_OF_FIRM = LAYOUT.unsigned("nextSessionId", Layout.ID_BITS);
    private static final Column REPORTS = LAYOUT.number("reports");
    private static final Column LOGON = LAYOUT.number("logon");
    private static final Column RECEIVED = LAYOUT.number("received");
    private static final Column RESUME_LIMIT = LAYOUT.number("resumeLimit");
    private static final Column REPORTS_KEPT = LAYOUT.number("reportsKept");
    private static final Column[] COMP_ID = LAYOUT.numbers("senderCompId", COMP_ID_BYTES / Long.BYTES);

    private final ClearingSessions table;

    public ClearingSession(ClearingSessions table) {
        super(table, WIDTH);
        this.table = table;
    }

    /** For those who only read. Returns false if the session has no row yet. */
    public boolean find(int id) {
        return moveToId(id, WIDTH);
    }

    public ClearingSession moveTo(int id) {
        if (!find(id)) {
            moveTo(table.insert(id), WIDTH);
        }
        return this;
    }

    public int id() {
        return row();
    }

    public int firm() {
        return is(FIRM) ? getInt(FIRM) : id();
    }

    public void setFirm(int firm) {
        set(FIRM, firm);
    }

    /** The session that was opened next for the same firm, or 0. */
    public int nextOfFirm() {
        return getInt(NEXT_OF_FIRM);
    }

    public void setNextOfFirm(int session) {
        set(NEXT_OF_FIRM, session);
    }

    /** Of a firm's first session. */
    public long lastReportNumber() {
        return get(REPORTS);
    }

    public long nextReportNumber() {
        hashIn(weighedAdd(REPORTS, 1));
        return get(REPORTS);
    }

    /** The number that answered the Logon of the connection which has the session, or 0. */
    public long logon() {
        return get(LOGON);
    }

    public void setLogon(long number) {
        set(LOGON, number);
    }

    /** The engine's own MsgSeqNum, up to which the venue has acted on every message. */
    public long received() {
        return get(RECEIVED);
    }

    public void setReceived(long msgSeqNum) {
        set(RECEIVED, msgSeqNum);
    }

    /** Unless it is 0, the engine has yet to show that the number which it expects is no higher than this. */
    public long resumeLimit() {
        return get(RESUME_LIMIT);
    }

    /** The firm's last report number when a timeline set the limit, or -1 if the limit has another cause. */
    public long reportsKept() {
        return get(REPORTS_KEPT);
    }

    public void setResumeLimit(long number, long reportsKept) {
        set(RESUME_LIMIT, number);
        set(REPORTS_KEPT, reportsKept);
    }

    /** All zeros if it has none yet. */
    public byte[] senderCompId() {
        return table.getBytes(row(), COMP_ID);
    }

    public void setSenderCompId(byte[] name) {
        table.setBytes(row(), COMP_ID, name);
    }
}
