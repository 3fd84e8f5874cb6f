package meridian.delivery;

import meridian.platform.Miniature;
import org.agrona.DirectBuffer;

/**
 * Digests of the newest messages of streams that a replica sends only where it has been shown their passwords. Two links
 * need not have been shown the same ones, so a message is known by its stream and number, and not by its place.
 */
final class PrivateCopies {
    private static final int CAPACITY = Miniature.size(1 << 15, 1 << 6);

    enum Copy {
        /** Or else the first has been forgotten. */
        FIRST,
        SAME,
        DIFFERENT
    }

    private final int[] keys = new int[CAPACITY];
    private final long[] numbers = new long[CAPACITY];
    private final long[] digests = new long[CAPACITY];

    Copy take(DirectBuffer messages, int from, int to) {
        int key = Messages.key(messages, from);
        long number = Messages.number(messages, from);
        long digest = FirstCopies.digest(messages, from, to);
        int slot = (key * 0x9E3779B9 + (int) number) & (CAPACITY - 1);
        if (keys[slot] == key && numbers[slot] == number) {
            return digests[slot] == digest ? Copy.SAME : Copy.DIFFERENT;
        }
        keys[slot] = key;
        numbers[slot] = number;
        digests[slot] = digest;
        return Copy.FIRST;
    }
}
