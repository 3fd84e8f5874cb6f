package meridian.stream.ingress;

import meridian.platform.Miniature;
import meridian.platform.net.Link;
import meridian.platform.net.LinkMessages;
import meridian.protocol.RecordKind;
import meridian.protocol.links.SubmitEncoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Inputs from one {@link Ingress}, in the form in which they travel to the leader and lie in its log. A submitter
 * numbers its batches 1, 2, 3, ..., and the sequencers consider each batch once, however often it is resent.
 *
 * <pre>
 * batch: i32 length, i64 submitter, i64 number, i64 release history before, inputs
 * input: u16 payload length, u8 kind, i32 writer, i32 epoch, i64 client order ID, payload
 * </pre>
 *
 * In place of a client order ID, a login or the reservation of a clearing number has its ticket,
 * and a front end's logout has {@link #ONLY_IF_HELD}.
 */
public final class Batch {
    public static final int HEADER_BYTES = 28;
    public static final int INPUT_HEADER_BYTES = 19;
    public static final int MAX_BYTES = Miniature.size(32 * 1024, 2 * 1024);

    /** Marks a logout that counts only if the session's login came from the same submitter. */
    public static final long ONLY_IF_HELD = 1;

    /** A submitter's highest bits are its node's ID. */
    static final int SUBMITTER_NODE_SHIFT = 54;

    private static final int SUBMITTER = 4;
    private static final int NUMBER = 12;
    private static final int RELEASE_BEFORE = 20;

    private static final int INPUT_KIND = 2;
    private static final int INPUT_WRITER = 3;
    private static final int INPUT_EPOCH = 7;
    private static final int INPUT_ORDER_ID = 11;

    /** Where a batch begins in the frame that this binary sends it in. */
    public static final int IN_FRAME = LinkMessages.HEADER_BYTES + SubmitEncoder.BLOCK_LENGTH;

    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[IN_FRAME + MAX_BYTES]);
    private final UnsafeBuffer bytes = new UnsafeBuffer(frame, IN_FRAME, MAX_BYTES);
    private int length;

    public Batch() {
        new LinkMessages().begin(new SubmitEncoder(), frame, 0);
    }

    public void begin(long submitter, long number) {
        bytes.putLong(SUBMITTER, submitter);
        bytes.putLong(NUMBER, number);
        bytes.putLong(RELEASE_BEFORE, 0);
        setLength(HEADER_BYTES);
    }

    public boolean hasRoomFor(int payloadBytes) {
        return length + INPUT_HEADER_BYTES + payloadBytes <= MAX_BYTES;
    }

    public void add(
            RecordKind kind,
            int writerId,
            int epoch,
            long orderId,
            DirectBuffer payload,
            int offset,
            int payloadBytes) {
        bytes.putShort(length, (short) payloadBytes);
        bytes.putByte(length + INPUT_KIND, kind.code());
        bytes.putInt(length + INPUT_WRITER, writerId);
        bytes.putInt(length + INPUT_EPOCH, epoch);
        bytes.putLong(length + INPUT_ORDER_ID, orderId);
        bytes.putBytes(length + INPUT_HEADER_BYTES, payload, offset, payloadBytes);
        setLength(length + INPUT_HEADER_BYTES + payloadBytes);
    }

    public void releaseHistoryBefore(long sequence) {
        bytes.putLong(RELEASE_BEFORE, Math.max(sequence, releaseBefore(bytes, 0)));
    }

    public void sendOn(Link link) {
        link.send(frame, 0, IN_FRAME + length);
    }

    public DirectBuffer bytes() {
        return bytes;
    }

    public int length() {
        return length;
    }

    private void setLength(int newLength) {
        length = newLength;
        bytes.putInt(0, newLength);
    }

    /** The leader checks this before it logs a batch, so that no sequencer ever meets one that it cannot read. */
    public static boolean isWellFormed(DirectBuffer buffer, int batch, int length) {
        if (length < HEADER_BYTES || length > MAX_BYTES || length(buffer, batch) != length) {
            return false;
        }
        int end = batch + length;
        int input = batch + HEADER_BYTES;
        while (input + INPUT_HEADER_BYTES <= end) {
            RecordKind kind = kind(buffer, input);
            if (kind == null || kind == RecordKind.TICK || payloadBytes(buffer, input) > Ingress.MAX_PAYLOAD_BYTES) {
                return false;
            }
            input = nextInput(buffer, input);
        }
        return input == end;
    }

    public static int length(DirectBuffer buffer, int batch) {
        return buffer.getInt(batch);
    }

    public static long submitter(DirectBuffer buffer, int batch) {
        return buffer.getLong(batch + SUBMITTER);
    }

    public static int nodeId(DirectBuffer buffer, int batch) {
        return (int) (submitter(buffer, batch) >>> SUBMITTER_NODE_SHIFT);
    }

    /** Gives a login an epoch that no session has, so that it is never numbered. */
    public static void voidLogin(MutableDirectBuffer buffer, int input) {
        buffer.putInt(input + INPUT_EPOCH, -1);
    }

    public static long number(DirectBuffer buffer, int batch) {
        return buffer.getLong(batch + NUMBER);
    }

    /** The ID of the node on which a submitter runs. */
    public static int nodeOf(long submitter) {
        return (int) (submitter >>> SUBMITTER_NODE_SHIFT);
    }

    /** No submitter of its own, but stands for all that run on this node. */
    public static long anySubmitterOf(int nodeId) {
        return (long) nodeId << SUBMITTER_NODE_SHIFT;
    }

    public static long releaseBefore(DirectBuffer buffer, int batch) {
        return buffer.getLong(batch + RELEASE_BEFORE);
    }

    public static int payloadBytes(DirectBuffer buffer, int input) {
        return Short.toUnsignedInt(buffer.getShort(input));
    }

    public static RecordKind kind(DirectBuffer buffer, int input) {
        return RecordKind.of(buffer.getByte(input + INPUT_KIND));
    }

    public static int writerId(DirectBuffer buffer, int input) {
        return buffer.getInt(input + INPUT_WRITER);
    }

    public static int epoch(DirectBuffer buffer, int input) {
        return buffer.getInt(input + INPUT_EPOCH);
    }

    public static long clientOrderId(DirectBuffer buffer, int input) {
        return buffer.getLong(input + INPUT_ORDER_ID);
    }

    public static int nextInput(DirectBuffer buffer, int input) {
        return input + INPUT_HEADER_BYTES + payloadBytes(buffer, input);
    }
}
