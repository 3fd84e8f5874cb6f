package meridian.frontend.clearing;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import meridian.protocol.ClearingStream;
import org.agrona.DirectBuffer;

/** The session messages of one connection that wait for a number of the stream. Only the first has a reservation on its way. */
final class SessionQueue {
    static final long NO_TOKEN = 0;

    /** So that one connection does not use up its firm's reservations. */
    private static final long RESERVATION_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Queue<SessionMessage> waiting = new ArrayDeque<>();
    private long token = NO_TOKEN;
    private long reservedAtNanos;

    SessionQueue(long nowNanos) {
        allowReservation(nowNanos);
    }

    void add(SessionMessage message) {
        waiting.add(message);
    }

    boolean remove(SessionMessage message) {
        return waiting.remove(message);
    }

    int size() {
        return waiting.size();
    }

    SessionMessage first() {
        return waiting.element();
    }

    /** The first message is about to go out, and has used up its reservation. */
    SessionMessage take() {
        token = NO_TOKEN;
        return waiting.remove();
    }

    boolean needsNumber() {
        return token == NO_TOKEN && !waiting.isEmpty();
    }

    boolean mayReserve(long nowNanos) {
        return needsNumber() && nowNanos - reservedAtNanos >= RESERVATION_SPACING_NANOS;
    }

    void onReserving(long withToken, long nowNanos) {
        token = withToken;
        reservedAtNanos = nowNanos;
    }

    /** The reserved number went to something else, so the first message needs another. */
    void forgetReservation() {
        token = NO_TOKEN;
    }

    /** The next reservation need not keep its distance from the last. */
    void allowReservation(long nowNanos) {
        reservedAtNanos = nowNanos - RESERVATION_SPACING_NANOS;
    }

    /** Whether this message of the stream is the answer to the reservation. */
    boolean isOurs(DirectBuffer message, int offset) {
        return token != NO_TOKEN
                && !ClearingStream.isReport(message, offset)
                && ClearingStream.token(message, offset) == token;
    }
}
