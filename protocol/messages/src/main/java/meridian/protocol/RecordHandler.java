package meridian.protocol;

import org.agrona.DirectBuffer;

/** Takes the records of the sequence in order. Numbers start at 1 and are dense. */
@FunctionalInterface
public interface RecordHandler {
    /**
     * @param timeNanos venue time, since the Unix epoch; it never decreases
     * @param writerId a session ID, a node ID for {@link RecordKind#SERVICE}, or 0 for a tick
     * @param payload an SBE message with its header, valid only during the call
     */
    void onRecord(
            long sequence, long timeNanos, RecordKind kind, int writerId, DirectBuffer payload, int offset, int length);
}
