package meridian.platform.net.shared;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Packets that wait, oldest first. */
final class PacketQueue {
    private final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
    private int start;
    private int end;

    void add(DirectBuffer packet, int offset, int length) {
        if (start > size()) {
            bytes.putBytes(0, bytes, start, size());
            end -= start;
            start = 0;
        }
        bytes.putShort(end, (short) length);
        bytes.putBytes(end + Short.BYTES, packet, offset, length);
        end += Short.BYTES + length;
    }

    /** In bytes, as on the wire. */
    int size() {
        return end - start;
    }

    DirectBuffer buffer() {
        return bytes;
    }

    int oldestOffset() {
        return start + Short.BYTES;
    }

    int oldestLength() {
        return Short.toUnsignedInt(bytes.getShort(start));
    }

    /** Its bytes stay where they are until the next {@link #add}. */
    void removeOldest() {
        start += Short.BYTES + oldestLength();
    }
}
