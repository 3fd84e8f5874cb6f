package meridian.replica.peer;

import java.nio.ByteBuffer;

/** What replicas ask of each other. A question is its kind, two numbers and an {@link OutputKind}; an answer is a status byte and a body. */
enum PeerQuestion {
    /** No arguments. The numbers of the certified snapshots held. */
    SNAPSHOTS,
    /** A snapshot's number and an offset. The next part of its file; empty at the end. */
    SNAPSHOT_PART,
    /** A first and last number. The chain values between them, as far as they are known. */
    CHAINS,
    /** See {@link ArchivedFiles#newestChunk}. */
    NEWEST_CHUNK,
    /** The last record of a chunk, and an offset. Some bytes from there, and none at its end. */
    CHUNK_PART,
    /** No arguments. The number of a snapshot taken for the asker, once it is certified; 0 if none is worth the wait. */
    FRESH_SNAPSHOT,
    /** The last marker that the asker knows; answered with the ordinal of an {@link Availability}. */
    AVAILABILITY,
    /** No arguments. See {@link ArchivedFiles#needsHistoryAfter}. */
    NEEDS_HISTORY_AFTER,
    /** No arguments. See {@link ArchivedFiles#givenUpThrough}. */
    GIVEN_UP_THROUGH,
    /** No arguments. The second of running time from which all must be kept. Only a replica that is current says. */
    KEEP_FROM;

    static final int OUTPUT_KIND = 1 + 2 * Long.BYTES;
    static final int LENGTH = OUTPUT_KIND + 1;
    static final byte ANSWERED = 0;
    static final byte REFUSED = 1;

    static byte[] pack(long[] values) {
        ByteBuffer bytes = ByteBuffer.allocate(values.length * Long.BYTES);
        bytes.asLongBuffer().put(values);
        return bytes.array();
    }

    static long[] unpack(byte[] bytes) {
        long[] values = new long[bytes.length / Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().get(values);
        return values;
    }
}
