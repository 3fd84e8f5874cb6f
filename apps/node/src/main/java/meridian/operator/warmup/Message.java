package meridian.operator.warmup;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** A reused buffer that holds one SBE message, in which whatever is not set is 0. */
final class Message {
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private int length;

    <E extends MessageEncoderFlyweight> E begin(E encoder) {
        length = Envelope.HEADER_BYTES + encoder.sbeBlockLength();
        buffer.setMemory(0, length, (byte) 0);
        return Envelope.begin(encoder, header, buffer, 0);
    }

    /** Makes it a longer message that begins alike. */
    <E extends MessageEncoderFlyweight> E extendTo(E encoder) {
        int shorter = length;
        length = Envelope.HEADER_BYTES + encoder.sbeBlockLength();
        buffer.setMemory(shorter, length - shorter, (byte) 0);
        return Envelope.begin(encoder, header, buffer, 0);
    }

    void setClientOrderId(long clientOrderId) {
        buffer.putLong(Envelope.REQUEST_ID_OFFSET, clientOrderId, LITTLE_ENDIAN);
    }

    MutableDirectBuffer buffer() {
        return buffer;
    }

    int length() {
        return length;
    }
}
