package meridian.core.wire;

import java.util.Arrays;
import meridian.protocol.sbe.MessageHeaderEncoder;

/**
 * What the core has decided and not yet published, as <i>events</i> of a few whole words each. The {@link Encoder} makes messages of them.
 * An event begins with a word that has its kind, a small field, a key and a wider field.
 */
public final class Transcript {
    /** Begins a record. Its number, its time and its input follow. The key is the input's length, and the wide field the active version. */
    static final int INPUT = 0;

    /** Ends a record. The state hash follows. */
    static final int END = 1;

    /** The active version has become the wide field. */
    static final int VERSION = 2;

    /** Its number and a whole message follow. The small field is the channel. */
    static final int MESSAGE = 3;

    // The rest are written by Responses, Feed and ClearingReports.
    static final int ACCEPTED = 4;
    static final int CANCELLED = 5;
    static final int REPLACED = 6;
    static final int REJECTED = 7;
    static final int ADDED = 8;
    static final int REDUCED = 9;
    static final int EXECUTION = 10;
    static final int TRADED = 11;
    static final int FILLED = 12;
    static final int CLEARED = 13;

    static final int INPUT_AT = 3 * Long.BYTES;
    static final int MESSAGE_AT = 2 * Long.BYTES;

    /** What {@link Core#transcribedBytes} counts for a message, besides its block. */
    static final int FRAME_BYTES = 2 * Long.BYTES + MessageHeaderEncoder.ENCODED_LENGTH;

    private static final int SMALL_SHIFT = 4;
    private static final int KEY_SHIFT = SMALL_SHIFT + Byte.SIZE;
    private static final int SHORT_INPUT = Long.BYTES + Request.MAX_LENGTH;

    /** No event but an input or a message is longer. There is always room for one, so its words need no checks. */
    private static final int LONGEST_EVENT = 13 * Long.BYTES;

    byte[] bytes = new byte[4_096];

    /** Where the last whole record ends. */
    int whole;

    private int end;
    private long encodedBytes;

    /**
     * Empties this one into another, which has been published. A copy is quicker than an exchange of arrays: this one stays in the
     * deciding processor's cache, and a copy in bulk need not wait for each line that the other processor has read.
     */
    public void moveTo(Transcript empty) {
        if (empty.bytes.length < whole) {
            empty.bytes = new byte[(int) Math.min(bytes.length, 2L * whole + LONGEST_EVENT)];
        }
        System.arraycopy(bytes, 0, empty.bytes, 0, whole);
        empty.whole = whole;
        whole = 0;
        end = 0;
    }

    /** Of all that it has ever held, as messages. */
    public long encodedBytes() {
        return encodedBytes;
    }

    static long head(int kind, int small, int key, int wide) {
        return kind | (long) small << SMALL_SHIFT | (long) key << KEY_SHIFT | (long) wide << Integer.SIZE;
    }

    static int kind(long head) {
        return (int) head & (1 << SMALL_SHIFT) - 1;
    }

    static int small(long head) {
        return (int) head >>> SMALL_SHIFT & 0xFF;
    }

    static int key(long head) {
        return (int) head >>> KEY_SHIFT;
    }

    static int wide(long head) {
        return (int) (head >>> Integer.SIZE);
    }

    /** It drops what a record that threw has left. The source must have room for the longest request. */
    void beginRecord(long sequence, long timeNanos, int version, byte[] input, int length) {
        end = whole;
        int at = append(INPUT_AT + inWholeWords(length), length + FRAME_BYTES);
        byte[] to = bytes;
        Bytes.putInt64(to, at, head(INPUT, 0, length, version));
        Bytes.putInt64(to, at + 8L, sequence);
        Bytes.putInt64(to, at + 16L, timeNanos);
        if (length <= SHORT_INPUT) {
            Bytes.putInt64(to, (long) at + INPUT_AT, Bytes.int64(input, 0));
            Bytes.copyLine(input, Long.BYTES, to, at + INPUT_AT + Long.BYTES);
        } else {
            System.arraycopy(input, 0, to, at + INPUT_AT, length);
        }
    }

    public void endRecord(long stateHash) {
        int at = append(2 * Long.BYTES, 0);
        Bytes.putInt64(bytes, at, END);
        Bytes.putInt64(bytes, at + 8L, stateHash);
        whole = end;
    }

    void changeVersion(int version) {
        int at = append(Long.BYTES, 0);
        Bytes.putInt64(bytes, at, head(VERSION, 0, 0, version));
    }

    void addMessage(int channel, int key, long number, byte[] message, int length) {
        int at = append(MESSAGE_AT + inWholeWords(length), MESSAGE_AT + length);
        Bytes.putInt64(bytes, at, head(MESSAGE, channel, key, length));
        Bytes.putInt64(bytes, at + 8L, number);
        System.arraycopy(message, 0, bytes, at + MESSAGE_AT, length);
    }

    /** @param blockLength of the message that it stands for */
    void add(int blockLength, long head, long first, long second, long third) {
        long at = append(4 * Long.BYTES, FRAME_BYTES + blockLength);
        byte[] to = bytes;
        Bytes.putInt64(to, at, head);
        Bytes.putInt64(to, at + 8, first);
        Bytes.putInt64(to, at + 16, second);
        Bytes.putInt64(to, at + 24, third);
    }

    /** Lengthens the event that was added last. */
    void and(long word) {
        Bytes.putInt64(bytes, end, word);
        end += Long.BYTES;
    }

    /** Likewise. */
    void and(long first, long second) {
        byte[] to = bytes;
        long at = end;
        Bytes.putInt64(to, at, first);
        Bytes.putInt64(to, at + 8, second);
        end += 2 * Long.BYTES;
    }

    static int inWholeWords(int length) {
        return (length + Long.BYTES - 1) & -Long.BYTES;
    }

    private int append(int length, int encodedLength) {
        int at = end;
        end = at + length;
        encodedBytes += encodedLength;
        if (end > bytes.length - LONGEST_EVENT) {
            grow();
        }
        return at;
    }

    private void grow() {
        bytes = Arrays.copyOf(bytes, Math.multiplyExact(2, end + LONGEST_EVENT));
    }
}
