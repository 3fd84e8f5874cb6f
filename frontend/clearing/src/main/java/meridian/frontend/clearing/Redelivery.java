package meridian.frontend.clearing;

import java.util.function.LongSupplier;
import meridian.frontend.common.Cursor;

/**
 * Decides which reports one connection must send again under new numbers: those that its engine rejected, and those whose Rejects may
 * have been lost. The core hears how far the engine has got only while none is owed.
 */
final class Redelivery {
    /** For a session from before cluster version 6, whose whole life has no receipt. No engine is so far behind with its Rejects. */
    private static final int MOST_WITHOUT_A_RECEIPT = 10_000;

    final Repeats repeats = new Repeats();
    final Receipts receipts;

    private final FixConnection connection;
    private final Clearing clearing;
    private final Engine engine;
    private final Logon logon;
    private final LogonAnswer answer;
    private final DoubtedReports doubted;

    /** How far the engine's messages have been acted on. */
    private final LongSupplier actedOn;

    /** The number of the stream that the engine expected at its Logon, as far as it has said. It cannot have rejected any from there on. */
    private long expectedAtLogon;

    /** Whether the engine's numbers have begun again, and it has yet to say what it expects. */
    private boolean mayHaveLostRejects;

    /** @param answeredThrough the last number of the stream that the answer to the Logon has used */
    Redelivery(ReportStream.Parts parts, LogonAnswer answer, long answeredThrough, long nowNanos) {
        connection = parts.connection();
        clearing = parts.clearing();
        engine = parts.engine();
        logon = parts.logon();
        actedOn = parts.actedOn();
        this.answer = answer;
        expectedAtLogon = logon.resets() ? 0 : answeredThrough + 1;
        mayHaveLostRejects = answer.numbersFell() && !logon.lifelong();
        receipts = new Receipts(logon, answer, nowNanos);
        doubted = new DoubtedReports(engine, repeats, new Cursor(connection, engine.stream(), answer.number()));
    }

    int poll(long nowNanos) {
        return doubted.poll(nowNanos);
    }

    boolean hasReportsToLookAt() {
        return doubted.isPending();
    }

    boolean mayBeInDoubt() {
        return mayHaveLostRejects || doubted.isPending();
    }

    void onResendRequest(long fromNumber) {
        expectedAtLogon = Math.min(expectedAtLogon, fromNumber);
        receipts.onResendRequest(clearing.clock().nanoTime());
    }

    /** Only while none of the engine's earlier messages is missing. */
    void onHeartbeat(String testRequestId) {
        if (receipts.onHeartbeat(testRequestId)) {
            repeats.forgetThrough(receipts.confirmed());
            passOnReceipt();
        }
    }

    /** Whether Rejects may have been lost when the engine's numbers fell. It is true only once. */
    boolean takeLostRejects() {
        boolean lost = mayHaveLostRejects;
        mayHaveLostRejects = false;
        return lost;
    }

    /** Rejects may have been lost of any report without a receipt that was sent before this connection. */
    void doubtEarlierReports() {
        doubtBefore(Math.min(expectedAtLogon, answer.lastReportOrRepeat() + 1));
    }

    /** The same for all before this number of the stream. */
    void doubtBefore(long end) {
        long first = Math.max(answer.firstUnconfirmed(), receipts.confirmed());
        if (answer.keepsReceipts()) {
            doubted.add(first > 0 ? first : Math.max(answer.origin() + 1, end - MOST_WITHOUT_A_RECEIPT), end);
            connection.serveSoon();
        }
    }

    /** Returns whether a report is to be repeated for it. One that an engine cannot take at any time is repeated only once. */
    boolean onRejected(long number, long msgSeqNum, boolean forItsTime) {
        long original = repeats.original(number);
        boolean hopeless = !forItsTime && original != number;
        clearing.onRejected(engine, msgSeqNum, hopeless);
        if (hopeless || !repeats.owe(original)) {
            return false;
        }
        engine.repeat(new Reservation(-original, answer.number(), mayBeInDoubt() ? 0 : actedOn.getAsLong(), 0, 0));
        return true;
    }

    Reservation reservation(long withToken) {
        return owesRepeats()
                ? new Reservation(withToken, answer.number(), 0, 0, 0)
                : new Reservation(withToken, answer.number(), actedOn.getAsLong(), receipts.passOn(), 0);
    }

    /** This takes no number. A receipt that has to wait goes with a later reservation. */
    private void passOnReceipt() {
        if (answer.keepsReceipts() && receipts.hasNews() && !owesRepeats()) {
            clearing.reserve(engine, reservation(SessionQueue.NO_TOKEN));
        }
    }

    private boolean owesRepeats() {
        return engine.owesRepeats() || mayBeInDoubt();
    }

    void close() {
        doubted.stop();
        passOnReceipt();
    }
}
