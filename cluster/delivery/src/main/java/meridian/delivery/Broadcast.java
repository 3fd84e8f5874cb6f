package meridian.delivery;

import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * One cycle's messages for all of a role's links. They are laid out once, and each {@link Outlet} takes them in one piece, so a further
 * front end costs the role a copy and not a call for each message ({@code journal/1281}).
 */
final class Broadcast {
    private final ExpandableArrayBuffer messages = new ExpandableArrayBuffer();

    /** Positions count bytes for ever. */
    private long start;

    private int length;
    private long newestSequence;

    void add(int key, long number, DirectBuffer message, int offset, int messageLength) {
        newestSequence = Envelope.sequence(message, offset);
        length = Messages.put(messages, length, key, number, message, offset, messageLength);
    }

    long end() {
        return start + length;
    }

    int length() {
        return length;
    }

    long newestSequence() {
        return newestSequence;
    }

    /** Returns the position after them. */
    long appendFrom(long position, Frame batch) {
        int from = (int) (position - start);
        if (from < length) {
            batch.append(messages, from, length - from);
        }
        return end();
    }

    /** For when every outlet has taken all. */
    void clear() {
        start += length;
        length = 0;
    }
}
