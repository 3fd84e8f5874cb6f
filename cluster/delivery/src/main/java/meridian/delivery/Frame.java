package meridian.delivery;

import java.util.zip.CRC32C;
import meridian.platform.net.Link;
import meridian.platform.net.LinkMessages;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/** One message of {@code links.xml} between a replica and a front end, with its checksum after it, being written or read. */
final class Frame {
    private static final int CHECKSUM_BYTES = Integer.BYTES;

    private final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
    private final LinkMessages messages = new LinkMessages();
    private final CRC32C crc = new CRC32C();
    private int template;
    private int bodyOffset;
    private int length;

    /** Its fields can be set until it is sent. */
    <E extends MessageEncoderFlyweight> E begin(E encoder) {
        length = bodyOffset = LinkMessages.HEADER_BYTES + encoder.sbeBlockLength();
        return messages.begin(encoder, bytes, 0);
    }

    Frame append(DirectBuffer part, int offset, int partLength) {
        bytes.putBytes(length, part, offset, partLength);
        length += partLength;
        return this;
    }

    void appendMessage(int key, long number, DirectBuffer message, int offset, int messageLength) {
        length = Messages.put(bytes, length, key, number, message, offset, messageLength);
    }

    /** Leaves the body empty for the next. */
    void send(Link link) {
        bytes.putInt(length, checksum());
        link.send(bytes, 0, length + CHECKSUM_BYTES);
        length = bodyOffset;
    }

    /** Takes a copy, and returns whether it is intact. TCP's own checksum misses too much for a fill to depend on it. */
    boolean read(DirectBuffer received, int offset, int receivedLength) {
        bytes.putBytes(0, received, offset, receivedLength);
        length = receivedLength - CHECKSUM_BYTES;
        template = messages.read(bytes, 0, length);
        bodyOffset = messages.bodyOffset();
        return isIntact();
    }

    boolean isIntact() {
        return template != LinkMessages.MALFORMED && bytes.getInt(length) == checksum();
    }

    Frame copy() {
        Frame copy = new Frame();
        copy.read(bytes, 0, length + CHECKSUM_BYTES);
        return copy;
    }

    int template() {
        return template;
    }

    <D extends MessageDecoderFlyweight> D as(D decoder) {
        return messages.as(decoder);
    }

    DirectBuffer bytes() {
        return bytes;
    }

    int length() {
        return length;
    }

    int bodyOffset() {
        return bodyOffset;
    }

    int bodyLength() {
        return length - bodyOffset;
    }

    private int checksum() {
        crc.reset();
        crc.update(bytes.byteArray(), 0, length);
        return (int) crc.getValue();
    }
}
