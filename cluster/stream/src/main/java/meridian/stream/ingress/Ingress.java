package meridian.stream.ingress;

import org.agrona.DirectBuffer;

/**
 * The way into the sequence, for one thread. It finds the leader and resends until each input is committed, keeping
 * their order. A writer learns what became of an input by following the stream, never from here.
 */
public interface Ingress extends AutoCloseable {
    int MAX_PAYLOAD_BYTES = 1024;

    /** Numbered only if the session is logged in at this epoch and the ID is its next. */
    void request(int sessionId, int epoch, long clientOrderId, DirectBuffer payload, int offset, int length);

    /** Numbered only if {@code replacedEpoch} is the session's epoch, which starts at 0. It then rises by one. */
    void login(int sessionId, int replacedEpoch, DirectBuffer payload, int offset, int length);

    /** The same with a replica's ticket, which a cluster with keys demands. Only this node can then use the epoch. */
    default void login(int sessionId, int replacedEpoch, long ticket, DirectBuffer payload, int offset, int length) {
        login(sessionId, replacedEpoch, payload, offset, length);
    }

    /** Numbered only if the session is logged in at this epoch. The record has no payload. */
    void logout(int sessionId, int epoch);

    /** The same with a payload, which says how the connection ended. */
    void logout(int sessionId, int epoch, DirectBuffer payload, int length);

    /** A message in this node's own name, numbered once. */
    void service(DirectBuffer payload, int offset, int length);

    /** The same with a replica's ticket, which a cluster with keys demands for a number in a clearing firm's stream. */
    default void service(DirectBuffer payload, int offset, int length, long ticket) {
        service(payload, offset, length);
    }

    /** Tells the keepers of the stream that certified snapshots stand in for everything before this number. */
    void releaseHistoryBefore(long sequence);

    /** For a replica that has applied a new record. The sequencers so know whether its site could trade. */
    default void onStreamFollowed(long nowNanos) {}

    /** Sends what has been offered and does the upkeep. Call it in every duty cycle. */
    int poll(long nowNanos);

    /** Bytes offered and not yet committed. Nothing is ever refused, so callers must hold back when this grows. */
    long pendingBytes();

    /** Whether a leader with a quorum has been heard from lately. */
    boolean available();

    /** That of the newest leader. Most elections are over before they show in {@link #available}. */
    long leaderTerm();

    /** Whether it has given up a leader that committed nothing in time, and has had nothing committed since. */
    default boolean isStalled() {
        return false;
    }

    @Override
    void close();
}
