package meridian.core.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import meridian.core.store.HashSalt;

/** A client's name for an order, in hand. Its 36 characters have seven bits each, and so fill four words. */
public final class Tag {
    static final int WORDS = 4;

    private static final int CHARACTER_BITS = 7;
    private static final int PER_WORD = 9;
    private static final int NINTH_SHIFT = Long.BYTES * CHARACTER_BITS;
    private static final VarHandle EIGHT = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final long EACH_7_OF_16 = 0x007F_007F_007F_007FL;
    private static final long EACH_14_OF_32 = 0x0000_3FFF_0000_3FFFL;
    private static final long FIRST_28 = 0x0FFF_FFFFL;

    /** A product with it has the lowest bit of each byte in its highest byte. */
    private static final long GATHER = 0x0102_0408_1020_4080L;

    /** The caller writes a request's field here, and then calls {@link #pack}. */
    public final byte[] bytes = new byte[WORDS * PER_WORD];

    final long[] words = new long[WORDS];

    /** Returns whether the bytes are printable and followed only by zeros, as those of an empty tag are too. */
    public boolean pack() {
        packUnchecked(bytes, 0);
        long flaws = 0;
        long inUse = 0;
        for (int word = 0; word <= WORDS; word++) {
            int at = Math.min(word * Long.BYTES, bytes.length - Long.BYTES);
            long eight = (long) EIGHT.get(bytes, at);
            long notZero = eight + 0x7F * EACH_BYTE;
            long printable = (eight + (0x7F - ' ') * EACH_BYTE) & ~(eight + EACH_BYTE);
            flaws |= eight | (notZero ^ printable);
            inUse |= (((notZero >>> CHARACTER_BITS) & EACH_BYTE) * GATHER) >>> (Long.SIZE - Byte.SIZE) << at;
        }
        return ((flaws & (EACH_BYTE << CHARACTER_BITS)) | (inUse & (inUse + 1))) == 0;
    }

    /** Fills only the words, from a field that lies elsewhere. It takes eight characters at a time, and closes the gaps between them. */
    void packUnchecked(byte[] source, int offset) {
        for (int word = 0; word < WORDS; word++) {
            int at = offset + word * PER_WORD;
            long bits = (long) EIGHT.get(source, at) & (0x7F * EACH_BYTE);
            bits = (bits & EACH_7_OF_16) | ((bits & ~EACH_7_OF_16) >>> 1);
            bits = (bits & EACH_14_OF_32) | ((bits & ~EACH_14_OF_32) >>> 2);
            bits = (bits & FIRST_28) | ((bits & ~FIRST_28) >>> 4);
            words[word] = bits | ((source[at + Long.BYTES] & 0x7FL) << NINTH_SHIFT);
        }
    }

    public long word(int word) {
        return words[word];
    }

    /** It leaves the bytes to {@link #unpack}. */
    public void setWords(long first, long second, long third, long fourth) {
        words[0] = first;
        words[1] = second;
        words[2] = third;
        words[3] = fourth;
    }

    public void setWords(Tag other) {
        System.arraycopy(other.words, 0, words, 0, WORDS);
    }

    public boolean isEmpty() {
        return words[0] == 0;
    }

    /** For a tag that has been packed. */
    public String text() {
        StringBuilder text = new StringBuilder();
        for (long word : words) {
            unpack(word, text);
        }
        return text.toString();
    }

    int hash(int account) {
        long hash = HashSalt.mix(account);
        for (long word : words) {
            hash = HashSalt.mix(Long.rotateLeft(hash, Integer.SIZE) + word);
        }
        return (int) (hash >>> Integer.SIZE);
    }

    public void unpack() {
        for (int word = 0; word < WORDS; word++) {
            long bits = words[word] & ((1L << NINTH_SHIFT) - 1);
            bits = (bits & FIRST_28) | ((bits & ~FIRST_28) << 4);
            bits = (bits & EACH_14_OF_32) | ((bits & ~EACH_14_OF_32) << 2);
            bits = (bits & EACH_7_OF_16) | ((bits & ~EACH_7_OF_16) << 1);
            EIGHT.set(bytes, word * PER_WORD, bits);
            bytes[word * PER_WORD + Long.BYTES] = (byte) (words[word] >>> NINTH_SHIFT);
        }
    }

    static void unpack(long word, StringBuilder text) {
        for (long rest = word; rest != 0; rest >>>= CHARACTER_BITS) {
            text.append((char) (rest & ((1 << CHARACTER_BITS) - 1)));
        }
    }
}
