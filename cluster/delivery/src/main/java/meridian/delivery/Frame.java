package meridian.delivery;

import java.util.zip.CRC32C;
import meridian.platform.net.Link;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * One message between a replica and a front end, being written or read. Each is a checksum, a kind, three numbers and a body.
 *
 * <pre>
 * kind      from       first     second          third       body
 * HELLO     front end  audience  start's secret
 * PING      front end
 * QUESTION  front end  ID        least sequence  topic       the question
 * WITHDRAW  front end  ID
 * OUTPUT    replica    after     through         venue time  the messages of those records: i32 length, i32 key, i64 number, bytes
 * PONG      replica    first: 1 if the risk replicas are behind; second: 1 if the venue's disks are full
 * ANSWER    replica    ID                                    the answer
 * </pre>
 */
final class Frame {
    enum Kind {
        HELLO,
        PING,
        QUESTION,
        WITHDRAW,
        OUTPUT,
        PONG,
        ANSWER
    }

    static final int BODY = 32;

    private static final int KIND = 4;
    private static final int FIRST = 8;
    private static final int SECOND = 16;
    private static final int THIRD = 24;
    private static final Kind[] KINDS = Kind.values();

    private final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer(BODY);
    private final CRC32C crc = new CRC32C();
    private int length = BODY;

    Frame append(DirectBuffer part, int offset, int partLength) {
        bytes.putBytes(length, part, offset, partLength);
        length += partLength;
        return this;
    }

    void appendMessage(int key, long number, DirectBuffer message, int offset, int messageLength) {
        length = Messages.put(bytes, length, key, number, message, offset, messageLength);
    }

    /** Leaves the body empty for the next. */
    void send(Link link, Kind kind, long first, long second, long third) {
        bytes.putInt(KIND, kind.ordinal());
        bytes.putLong(FIRST, first);
        bytes.putLong(SECOND, second);
        bytes.putLong(THIRD, third);
        bytes.putInt(0, checksum());
        link.send(bytes, 0, length);
        length = BODY;
    }

    /** Takes a copy, and returns whether it is intact. TCP's own checksum misses too much for a fill to depend on it. */
    boolean read(DirectBuffer received, int offset, int receivedLength) {
        if (receivedLength < BODY) {
            return false;
        }
        length = 0;
        append(received, offset, receivedLength);
        return isIntact();
    }

    boolean isIntact() {
        return bytes.getInt(0) == checksum() && Integer.compareUnsigned(bytes.getInt(KIND), KINDS.length) < 0;
    }

    Frame copy() {
        Frame copy = new Frame();
        copy.length = 0;
        return copy.append(bytes, 0, length);
    }

    Kind kind() {
        return KINDS[bytes.getInt(KIND)];
    }

    long first() {
        return bytes.getLong(FIRST);
    }

    long second() {
        return bytes.getLong(SECOND);
    }

    long third() {
        return bytes.getLong(THIRD);
    }

    DirectBuffer bytes() {
        return bytes;
    }

    int length() {
        return length;
    }

    int bodyLength() {
        return length - BODY;
    }

    private int checksum() {
        crc.reset();
        crc.update(bytes.byteArray(), KIND, length - KIND);
        return (int) crc.getValue();
    }
}
