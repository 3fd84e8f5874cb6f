package meridian.core.stages;

import java.util.Arrays;
import meridian.core.store.CannotStage;
import meridian.core.wire.Bytes;
import org.agrona.BitUtil;

/**
 * Words and messages that one lane writes in one round and another reads, in the same order, in a later one. The rounds of
 * the {@link Crew} are all that orders them. Each reader keeps its own place, in bytes.
 */
final class Mailbox {
    final byte[] bytes;
    private int end;
    private int usual;

    Mailbox(int capacityBytes) {
        bytes = new byte[capacityBytes];
    }

    /** The room that a message takes. */
    static int padded(int length) {
        return length + Long.BYTES - 1 & -Long.BYTES;
    }

    /**
     * Also takes back from its last reader about as many cache lines as were used last time. Filling them costs a few
     * nanoseconds each, whereas a line that is first written among other work stalls its writer for a hundred.
     */
    void clear() {
        usual = Math.max(end + end / 8, usual - usual / 16);
        Arrays.fill(bytes, 0, Math.min(bytes.length, usual), (byte) 0);
        end = 0;
    }

    int end() {
        return end;
    }

    void add(long word) {
        set(claim(Long.BYTES), word);
    }

    void add(long first, long second) {
        int at = claim(2 * Long.BYTES);
        set(at, first);
        set(at + Long.BYTES, second);
    }

    /** Adds a word and then a message, and returns the message's place. */
    int add(long word, byte[] message, int from, int length) {
        int at = claim(Long.BYTES + padded(length));
        set(at, word);
        System.arraycopy(message, from, bytes, at + Long.BYTES, length);
        return at + Long.BYTES;
    }

    long get(int at) {
        return Bytes.int64(bytes, at);
    }

    void set(int at, long word) {
        Bytes.putInt64(bytes, at, word);
    }

    /** Fetches it all from its writer's cache, many lines at a time. Returns nothing of use. */
    long touch() {
        long sum = 0;
        for (int at = 0; at < end; at += BitUtil.CACHE_LINE_LENGTH) {
            sum += get(at);
        }
        return sum;
    }

    private int claim(int length) {
        int at = end;
        if (at + length > bytes.length) {
            throw CannotStage.TOO_LARGE;
        }
        end = at + length;
        return at;
    }
}
