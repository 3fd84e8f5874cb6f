package meridian.protocol.soup;

import static java.nio.ByteOrder.BIG_ENDIAN;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** SBE messages as Sequenced Data packets, end to end and with their lengths, so that they can be sent as they are. */
public final class Packets {
    /** What comes before the message in its packet. */
    public static final int PREFIX_BYTES = Short.BYTES + 1;

    private final ExpandableArrayBuffer bytes;
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private int length;

    public Packets(int expectedBytes) {
        bytes = new ExpandableArrayBuffer(expectedBytes);
    }

    /** The length of the packet of a message with this block length. */
    public static int sizeOf(int blockLength) {
        return PREFIX_BYTES + Envelope.HEADER_BYTES + blockLength;
    }

    /** Writes one packet anywhere, and returns its length. */
    public static int write(DirectBuffer message, int offset, int messageLength, MutableDirectBuffer to, int at) {
        to.putBytes(at + PREFIX_BYTES, message, offset, messageLength);
        writePrefix(to, at, messageLength);
        return PREFIX_BYTES + messageLength;
    }

    /** Makes room for one more message, and points the encoder at it. */
    public <E extends MessageEncoderFlyweight> E add(E encoder) {
        int at = length;
        length += sizeOf(encoder.sbeBlockLength());
        bytes.checkLimit(length);
        writePrefix(bytes, at, Envelope.HEADER_BYTES + encoder.sbeBlockLength());
        return Envelope.begin(encoder, header, bytes, at + PREFIX_BYTES);
    }

    public void add(DirectBuffer message, int offset, int messageLength) {
        length += write(message, offset, messageLength, bytes, length);
    }

    /** Where the packet after the one at this offset starts. */
    public static int next(DirectBuffer packets, int at) {
        return at + Short.BYTES + Short.toUnsignedInt(packets.getShort(at, BIG_ENDIAN));
    }

    public DirectBuffer bytes() {
        return bytes;
    }

    public int length() {
        return length;
    }

    private static void writePrefix(MutableDirectBuffer to, int at, int messageLength) {
        to.putShort(at, (short) (1 + messageLength), BIG_ENDIAN);
        to.putByte(at + Short.BYTES, Soup.SEQUENCED_DATA);
    }
}
