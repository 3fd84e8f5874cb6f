package meridian.core.wire;

import java.util.Arrays;
import meridian.protocol.sbe.MessageHeaderEncoder;

/**
 * What the core has decided and not yet published. For each record it has an entry with the input, one for each output, and one
 * with the state hash. An entry begins with a word whose lower half is its kind, and fills whole words.
 *
 * <p>An output's kind is its channel, and the upper half is its key. Its number and its message follow, and the chain covers
 * exactly those bytes, so each output is written once and hashed where it lies.
 */
public final class Transcript {
    /** The upper half is the length of what follows. */
    static final int INPUT = -1;

    /** The record's number and the state hash follow. */
    static final int END = -2;

    static final int NUMBER = 8;
    static final int MESSAGE = 16;
    static final int STATE_HASH = 16;
    static final int END_BYTES = 24;
    static final int BLOCK = MESSAGE + MessageHeaderEncoder.ENCODED_LENGTH;

    byte[] bytes = new byte[4_096];

    /** Where the last whole record ends. */
    int whole;

    private int end;
    private int block;

    /** Empties this one into another, which has been published. */
    public void moveTo(Transcript empty) {
        byte[] spare = empty.bytes;
        empty.bytes = bytes;
        empty.whole = whole;
        bytes = spare;
        whole = 0;
    }

    /** It drops what a record that threw has left. The source must have room for the longest request. */
    void beginRecord(byte[] input, int length) {
        int shortLength = Long.BYTES + Request.MAX_LENGTH;
        end = whole;
        int at = append(Long.BYTES + length, Long.BYTES + Math.max(length, shortLength));
        Bytes.putInt64(bytes, at, head(INPUT, length));
        if (length <= shortLength) {
            for (int place = 0; place < shortLength; place += Long.BYTES) {
                Bytes.putInt64(bytes, at + Long.BYTES + place, Bytes.int64(input, place));
            }
        } else {
            System.arraycopy(input, 0, bytes, at + Long.BYTES, length);
        }
    }

    /** Returns the bytes that the record's entries take. */
    public int endRecord(long sequence, long stateHash) {
        int at = append(END_BYTES, END_BYTES);
        Bytes.putInt64(bytes, at, head(END, 0));
        Bytes.putInt64(bytes, at + NUMBER, sequence);
        Bytes.putInt64(bytes, at + STATE_HASH, stateHash);
        int length = end - whole;
        whole = end;
        return length;
    }

    /** The caller may write a block of the full length, of which only as much is kept as the header says. */
    Transcript beginOutput(int channel, int key, long number, long header, int fullLength) {
        int at = append(BLOCK + (char) header, BLOCK + fullLength);
        Bytes.putInt64(bytes, at, head(channel, key));
        Bytes.putInt64(bytes, at + NUMBER, number);
        Bytes.putInt64(bytes, at + MESSAGE, header);
        block = at + BLOCK;
        return this;
    }

    Transcript int64(int blockOffset, long value) {
        Bytes.putInt64(bytes, (long) block + blockOffset, value);
        return this;
    }

    Transcript int32(int blockOffset, int value) {
        Bytes.putInt32(bytes, (long) block + blockOffset, value);
        return this;
    }

    Transcript int16(int blockOffset, int value) {
        Bytes.putInt16(bytes, (long) block + blockOffset, (short) value);
        return this;
    }

    Transcript int8(int blockOffset, int value) {
        Bytes.putInt8(bytes, (long) block + blockOffset, (byte) value);
        return this;
    }

    void block(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, bytes, block, length);
    }

    static int inWholeWords(int length) {
        return (length + Long.BYTES - 1) & -Long.BYTES;
    }

    private int append(int length, int room) {
        int at = end;
        if (at + room > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.multiplyExact(2, at + room));
        }
        end = at + inWholeWords(length);
        return at;
    }

    private static long head(int kind, int upperHalf) {
        return ((long) upperHalf << Integer.SIZE) | Integer.toUnsignedLong(kind);
    }
}
