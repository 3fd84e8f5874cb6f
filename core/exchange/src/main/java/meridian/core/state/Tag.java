package meridian.core.state;

import java.util.Arrays;
import meridian.core.store.HashSalt;

/** A client's name for an order, in hand. Its 36 characters have seven bits each, and so fill four words. */
public final class Tag {
    static final int WORDS = 4;

    private static final int CHARACTER_BITS = 7;
    private static final int PER_WORD = 9;
    private static final byte[] ZEROS = new byte[WORDS * PER_WORD];

    /** The caller writes a request's field here, and then calls {@link #pack}. */
    public final byte[] bytes = new byte[WORDS * PER_WORD];

    final long[] words = new long[WORDS];

    /** Returns whether the bytes are printable and followed only by zeros, as those of an empty tag are too. */
    public boolean pack() {
        int length = 0;
        while (length < bytes.length && bytes[length] > ' ' && bytes[length] <= '~') {
            length++;
        }
        for (int word = 0; word < WORDS; word++) {
            long characters = 0;
            for (int at = Math.min(length, (word + 1) * PER_WORD) - 1; at >= word * PER_WORD; at--) {
                characters = (characters << CHARACTER_BITS) | bytes[at];
            }
            words[word] = characters;
        }
        return Arrays.equals(bytes, length, bytes.length, ZEROS, length, bytes.length);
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

    void unpack() {
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] = (byte) ((words[at / PER_WORD] >>> (at % PER_WORD * CHARACTER_BITS)) & Byte.MAX_VALUE);
        }
    }

    static void unpack(long word, StringBuilder text) {
        for (long rest = word; rest != 0; rest >>>= CHARACTER_BITS) {
            text.append((char) (rest & ((1 << CHARACTER_BITS) - 1)));
        }
    }
}
