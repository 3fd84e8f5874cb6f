package meridian.reference.record;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Writes down what one thread's clients send and receive, as it happens and before anything is sorted or deduplicated.
 *
 * <p>Times are nanoseconds on any clock that all recorders of a run share. Messages are SBE with their header. A session
 * may pass from one recorder to another between connections, provided that it has no request outstanding; a subscriber
 * or a clearing session stays with one.
 */
public final class Recorder implements AutoCloseable {
    private static final DirectBuffer NO_MESSAGE = new UnsafeBuffer(new byte[0]);

    private final Event event = new Event();
    private final UnsafeBuffer fields = new UnsafeBuffer(new byte[ExecutionReport.LENGTH]);
    private final RecordingWriter writer;

    public Recorder(Path file) throws IOException {
        writer = new RecordingWriter(file);
    }

    /** The number asked for (0: whatever is next) and the one granted. Responses count from the granted one. */
    public void loginAccepted(int sessionId, long requestedNumber, long grantedNumber, long timeNanos) {
        record(EventKind.LOGIN_ACCEPTED, sessionId, timeNanos, requestedNumber, grantedNumber);
    }

    /** Every send, resends included. The first with a client order ID starts its two seconds. */
    public void requestSent(int sessionId, DirectBuffer message, int offset, int length, long timeNanos) {
        record(EventKind.REQUEST_SENT, sessionId, timeNanos, 0, 0, message, offset, length);
    }

    /** In place of {@link #requestSent}, on the first send of a request that the venue must reject. */
    public void invalidRequestSent(int sessionId, DirectBuffer message, int offset, int length, long timeNanos) {
        record(EventKind.INVALID_REQUEST_SENT, sessionId, timeNanos, 0, 0, message, offset, length);
    }

    /** Every sequenced data packet. Its number is implicit, as on the wire. */
    public void responseReceived(int sessionId, DirectBuffer message, int offset, int length, long timeNanos) {
        record(EventKind.RESPONSE_RECEIVED, sessionId, timeNanos, 0, 0, message, offset, length);
    }

    public void noticeReceived(int sessionId, String text, long timeNanos) {
        byte[] ascii = text.getBytes(StandardCharsets.US_ASCII);
        record(EventKind.NOTICE_RECEIVED, sessionId, timeNanos, 0, 0, new UnsafeBuffer(ascii), 0, ascii.length);
    }

    /** The client chose to stop reading, so the wait is not the venue's doing. A lost gateway is no such choice. */
    public void readingPaused(int sessionId, long timeNanos) {
        record(EventKind.READING_PAUSED, sessionId, timeNanos, 0, 0);
    }

    public void readingResumed(int sessionId, long timeNanos) {
        record(EventKind.READING_RESUMED, sessionId, timeNanos, 0, 0);
    }

    /** Once for each instrument that a subscriber follows from its first message. Reconnections need no event. */
    public void feedSubscribed(int subscriberId, int instrumentId) {
        record(EventKind.FEED_SUBSCRIBED, subscriberId, 0, instrumentId, 0);
    }

    /** A subscriber joins with the book as it was after {@code lastNumber}. Its orders follow, oldest first in a level. */
    public void feedSnapshot(int subscriberId, int instrumentId, long lastNumber) {
        record(EventKind.FEED_SNAPSHOT, subscriberId, 0, instrumentId, lastNumber);
    }

    /** The message is a {@code BookOrderAdded}, of which only instrument, order ID, side, price and quantity count. */
    public void snapshotOrder(int subscriberId, DirectBuffer message, int offset, int length) {
        record(EventKind.SNAPSHOT_ORDER, subscriberId, 0, 0, 0, message, offset, length);
    }

    public void feedReceived(int subscriberId, DirectBuffer message, int offset, int length) {
        record(EventKind.FEED_RECEIVED, subscriberId, 0, 0, 0, message, offset, length);
    }

    /** The number is FIX's MsgSeqNum, and {@code possibleDuplicate} its PossDupFlag. */
    public void reportReceived(int clearingSessionId, long number, boolean possibleDuplicate, ExecutionReport report) {
        report.write(fields);
        long flag = possibleDuplicate ? 1 : 0;
        record(EventKind.REPORT_RECEIVED, clearingSessionId, 0, number, flag, fields, 0, ExecutionReport.LENGTH);
    }

    /** A FIX session message used this one number ({@code nextNumber = number + 1}), or a gap fill skipped several. */
    public void numbersWithoutReport(int clearingSessionId, long number, long nextNumber) {
        record(EventKind.NUMBERS_WITHOUT_REPORT, clearingSessionId, 0, number, nextNumber);
    }

    /** A recording is complete only once this has returned. */
    @Override
    public void close() throws IOException {
        writer.close();
    }

    private void record(EventKind kind, int party, long timeNanos, long first, long second) {
        record(kind, party, timeNanos, first, second, NO_MESSAGE, 0, 0);
    }

    private void record(
            EventKind kind,
            int party,
            long timeNanos,
            long first,
            long second,
            DirectBuffer message,
            int offset,
            int length) {
        if (length > Event.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("a message of " + length + " bytes is too long to record");
        }
        event.bytes.putShort(Event.KIND, (short) kind.ordinal());
        event.bytes.putShort(Event.LENGTH, (short) length);
        event.bytes.putInt(Event.PARTY, party);
        event.bytes.putLong(Event.TIME, timeNanos);
        event.bytes.putLong(Event.FIRST, first);
        event.bytes.putLong(Event.SECOND, second);
        event.bytes.putBytes(Event.MESSAGE, message, offset, length);
        event.bytes.putLong(Event.MESSAGE + length, 0);
        writer.append(event);
    }
}
