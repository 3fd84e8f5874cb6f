package meridian.delivery;

import meridian.platform.Miniature;
import meridian.platform.memory.WordSum;
import org.agrona.DirectBuffer;

/** Digests of the newest messages that were passed on, against which their second copies are held. */
final class FirstCopies {
    private static final int CAPACITY = Miniature.size(1 << 15, 1 << 6);

    private final long[] sequences = new long[CAPACITY];
    private final long[] digests = new long[CAPACITY];

    private long head;

    /** Of later records, every message is here. */
    private long forgottenThrough;

    /** How far one replica's copies have been compared. */
    final class Cursor {
        private long next;

        void add(long sequence, DirectBuffer messages, int from, int to) {
            int slot = slot(head++);
            forgottenThrough = Math.max(forgottenThrough, sequences[slot]);
            sequences[slot] = sequence;
            digests[slot] = digest(messages, from, to);
            next = head;
        }

        /** A copy that comes too late to be compared passes. */
        boolean matches(long sequence, DirectBuffer messages, int from, int to) {
            if (sequence <= forgottenThrough) {
                return true;
            }
            next = Math.max(next, head - CAPACITY);
            while (next < head && sequences[slot(next)] < sequence) {
                next++;
            }
            return next < head
                    && sequences[slot(next)] == sequence
                    && digests[slot(next++)] == digest(messages, from, to);
        }
    }

    void restartAfter(long sequence) {
        forgottenThrough = sequence;
    }

    private static int slot(long index) {
        return (int) index & (CAPACITY - 1);
    }

    static long digest(DirectBuffer bytes, int from, int to) {
        return WordSum.of(0, bytes, from, to - from);
    }
}
