package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.RejectReason;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** A record's bytes, which may be anything at all (section 3). */
final class Payload {
    private static final int HEADER = MessageHeaderDecoder.ENCODED_LENGTH;

    private final UnsafeBuffer bytes = new UnsafeBuffer(0, 0);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final UnsafeBuffer fields = new UnsafeBuffer(new byte[512]);
    private int version;
    private int length;

    void wrap(DirectBuffer buffer, int offset, int newLength, int clusterVersion) {
        length = newLength;
        version = clusterVersion;
        if (length >= HEADER) {
            bytes.wrap(buffer, offset, length);
            header.wrap(bytes, 0);
        } else {
            bytes.wrap(0, 0);
        }
    }

    boolean isFramed() {
        return bytes.capacity() >= HEADER
                && header.schemaId() == MessageHeaderDecoder.SCHEMA_ID
                && header.blockLength() == bytes.capacity() - HEADER;
    }

    /** Whether it has a header with this template, however unsound the rest is. */
    boolean names(int template) {
        return length >= HEADER && header.templateId() == template;
    }

    boolean isWhole(int template, int blockLength) {
        return names(template) && isFramed() && blockLength() >= blockLength;
    }

    int length() {
        return length;
    }

    void copyBlockTo(UnsafeBuffer copy) {
        copy.putBytes(0, bytes, HEADER, blockLength());
    }

    int blockLength() {
        return header.blockLength();
    }

    int template() {
        require(isFramed(), RejectReason.Malformed);
        return header.templateId();
    }

    /** Decodes a copy in which a field is 0 if the block does not hold it whole, or if the cluster version lacks it. */
    <T extends MessageDecoderFlyweight> T read(T decoder) {
        int present = Math.min(wholeFields(decoder), Layouts.blockLength(version, decoder));
        fields.putBytes(0, bytes, HEADER, present);
        fields.setMemory(present, decoder.sbeBlockLength() - present, (byte) 0);
        decoder.wrap(fields, 0, decoder.sbeBlockLength(), MessageHeaderDecoder.SCHEMA_VERSION);
        return decoder;
    }

    boolean isZeroBeyond(MessageDecoderFlyweight decoder) {
        for (int index = HEADER + Layouts.blockLength(version, decoder); index < bytes.capacity(); index++) {
            if (bytes.getByte(index) != 0) {
                return false;
            }
        }
        return true;
    }

    private int wholeFields(MessageDecoderFlyweight decoder) {
        if (header.blockLength() >= decoder.sbeBlockLength()) {
            return decoder.sbeBlockLength();
        }
        if (decoder instanceof MassQuoteDecoder && header.blockLength() >= MassQuoteDecoder.entriesEncodingOffset()) {
            return header.blockLength();
        }
        int whole = 0;
        for (int end : Layouts.appendedAt(decoder.sbeTemplateId())) {
            whole = end <= header.blockLength() ? end : whole;
        }
        require(whole > 0, RejectReason.Malformed);
        return whole;
    }
}
