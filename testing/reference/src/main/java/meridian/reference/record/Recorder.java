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

    private final RecordingWriter writer;
    private final UnsafeBuffer numbers = new UnsafeBuffer(new byte[2 * Long.BYTES]);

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

    /** Once for each instrument that a subscriber follows order by order, so that utter silence is noticed too. */
    public void feedSubscribed(int subscriberId, int instrumentId) {
        record(EventKind.FEED_SUBSCRIBED, subscriberId, 0, instrumentId, 0);
    }

    /** Every message from a market data replica, snapshots included. */
    public void feedReceived(int subscriberId, DirectBuffer message, int offset, int length) {
        record(EventKind.FEED_RECEIVED, subscriberId, 0, 0, 0, message, offset, length);
    }

    /** This and the next three are for a {@code FeedDigest}. */
    public void digestSubscribed(int subscriberId, int instrumentId, int view) {
        record(EventKind.DIGEST_SUBSCRIBED, subscriberId, 0, instrumentId, view);
    }

    public void digestOfSnapshot(int subscriberId, long number, long fingerprint) {
        record(EventKind.DIGEST_OF_SNAPSHOT, subscriberId, 0, number, fingerprint);
    }

    /** The event's message is the sum. */
    public void digestOfRun(int subscriberId, long firstNumber, long lastNumber, long sumOfHashes) {
        numbers.putLong(0, sumOfHashes);
        record(EventKind.DIGEST_OF_RUN, subscriberId, 0, firstNumber, lastNumber, numbers, 0, Long.BYTES);
    }

    /** The event's message is the record's number and then its time. */
    public void digestOfLevels(int subscriberId, long number, long hash, long sequence, long venueNanos) {
        numbers.putLong(0, sequence);
        numbers.putLong(Long.BYTES, venueNanos);
        record(EventKind.DIGEST_OF_LEVELS, subscriberId, 0, number, hash, numbers, 0, 2 * Long.BYTES);
    }

    /** Every ExecutionReport with its MsgSeqNum and PossDupFlag, turned back into a {@code ClearingFill}. */
    public void reportReceived(
            int clearingSessionId, long number, boolean possibleDuplicate, DirectBuffer fill, int offset, int length) {
        record(
                EventKind.REPORT_RECEIVED,
                clearingSessionId,
                0,
                number,
                possibleDuplicate ? 1 : 0,
                fill,
                offset,
                length);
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
        writer.append(kind, party, timeNanos, first, second, message, offset, length);
    }
}
