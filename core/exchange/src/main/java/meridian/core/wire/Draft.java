package meridian.core.wire;

import static meridian.core.store.Invariant.invariant;

import meridian.protocol.sbe.MessageHeaderEncoder;

/**
 * Messages on their way out, side by side, and the ends of their records. A message has a word for its channel and key, one for its
 * number, and then its bytes. The chain covers exactly those, so each is written once and hashed where it lies.
 */
final class Draft {
    /** In place of a channel. The record's number, the hash of its input and the state hash follow. */
    static final int END = -1;

    static final int NUMBER = 8;
    static final int MESSAGE = 16;
    static final int BLOCK = MESSAGE + MessageHeaderEncoder.ENCODED_LENGTH;
    static final int INPUT_HASH = 16;
    static final int STATE_HASH = 24;
    static final int END_BYTES = 32;

    /** Little enough to stay in the first cache. */
    private static final int FULL = 8_192;

    /** Far beyond any output. */
    private static final int LONGEST_MESSAGE = 1_024;

    final byte[] bytes = new byte[FULL + BLOCK + LONGEST_MESSAGE];
    int end;

    private long block;

    /** Until it is, there is room for one more entry. */
    boolean isFull() {
        return end >= FULL;
    }

    /** The caller may write a block of its full length, of which only as much is kept as the header says. */
    Draft begin(int channel, int key, long number, long header) {
        invariant(header != 0, "the active version has every output that is sent");
        long at = end;
        Bytes.putInt64(bytes, at, stream(channel, key));
        Bytes.putInt64(bytes, at + NUMBER, number);
        Bytes.putInt64(bytes, at + MESSAGE, header);
        block = at + BLOCK;
        end += Transcript.inWholeWords(BLOCK + (char) header);
        return this;
    }

    void copy(int channel, int key, long number, byte[] source, int offset, int length) {
        Bytes.putInt64(bytes, end, stream(channel, key));
        Bytes.putInt64(bytes, end + NUMBER, number);
        System.arraycopy(source, offset, bytes, end + MESSAGE, length);
        end += Transcript.inWholeWords(MESSAGE + length);
    }

    void endRecord(long sequence, long inputHash, long stateHash) {
        long at = end;
        Bytes.putInt64(bytes, at, stream(END, 0));
        Bytes.putInt64(bytes, at + NUMBER, sequence);
        Bytes.putInt64(bytes, at + INPUT_HASH, inputHash);
        Bytes.putInt64(bytes, at + STATE_HASH, stateHash);
        end += END_BYTES;
    }

    Draft int64(int blockOffset, long value) {
        Bytes.putInt64(bytes, block + blockOffset, value);
        return this;
    }

    Draft int32(int blockOffset, int value) {
        Bytes.putInt32(bytes, block + blockOffset, value);
        return this;
    }

    Draft int16(int blockOffset, int value) {
        Bytes.putInt16(bytes, block + blockOffset, (short) value);
        return this;
    }

    Draft int8(int blockOffset, int value) {
        Bytes.putInt8(bytes, block + blockOffset, (byte) value);
        return this;
    }

    private static long stream(int channel, int key) {
        return ((long) key << Integer.SIZE) | Integer.toUnsignedLong(channel);
    }
}
