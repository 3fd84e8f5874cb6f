package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.GenesisDecoder;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.NodeAliveDecoder;
import meridian.protocol.sbe.OpenSessionDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetWitnessDecoder;
import meridian.protocol.sbe.WithdrawDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** A record's bytes, which may be anything at all (section 3). */
final class Payload {
    private static final int HEADER = MessageHeaderDecoder.ENCODED_LENGTH;

    private final UnsafeBuffer bytes = new UnsafeBuffer(0, 0);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final UnsafeBuffer fields = new UnsafeBuffer(new byte[256]);

    void wrap(DirectBuffer buffer, int offset, int length) {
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

    int template() {
        require(isFramed(), RejectReason.Malformed);
        return header.templateId();
    }

    /** Decodes a copy in which a field that the block does not hold whole is 0. */
    <T extends MessageDecoderFlyweight> T read(T decoder) {
        int required = versionOneLength(decoder);
        require(header.blockLength() >= required, RejectReason.Malformed);
        int present = header.blockLength() >= decoder.sbeBlockLength() ? decoder.sbeBlockLength() : required;
        if (header.blockLength() >= firstExtensionEnd(decoder)) {
            present = Math.max(present, firstExtensionEnd(decoder));
        }
        fields.putBytes(0, bytes, HEADER, present);
        fields.setMemory(present, decoder.sbeBlockLength() - present, (byte) 0);
        decoder.wrap(fields, 0, decoder.sbeBlockLength(), MessageHeaderDecoder.SCHEMA_VERSION);
        return decoder;
    }

    boolean isZeroBeyond(int blockLength) {
        for (int index = HEADER + blockLength; index < bytes.capacity(); index++) {
            if (bytes.getByte(index) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Some messages have been extended twice. */
    private static int firstExtensionEnd(MessageDecoderFlyweight decoder) {
        return switch (decoder.sbeTemplateId()) {
            case ListInstrumentDecoder.TEMPLATE_ID -> ListInstrumentDecoder.feedsEncodingOffset();
            case NodeAliveDecoder.TEMPLATE_ID -> NodeAliveDecoder.sentAtEncodingOffset();
            case GenesisDecoder.TEMPLATE_ID -> GenesisDecoder.clusterVersionEncodingOffset();
            default -> decoder.sbeBlockLength();
        };
    }

    private static int versionOneLength(MessageDecoderFlyweight decoder) {
        return switch (decoder.sbeTemplateId()) {
            case NewOrderDecoder.TEMPLATE_ID -> NewOrderDecoder.displayQuantityEncodingOffset();
            case ListInstrumentDecoder.TEMPLATE_ID -> ListInstrumentDecoder.observedAtEncodingOffset();
            case IndexPriceDecoder.TEMPLATE_ID -> IndexPriceDecoder.observedAtEncodingOffset();
            case SetWitnessDecoder.TEMPLATE_ID -> SetWitnessDecoder.expectedCountEncodingOffset();
            case GenesisDecoder.TEMPLATE_ID -> GenesisDecoder.retentionSecondsEncodingOffset();
            case DepositDecoder.TEMPLATE_ID -> DepositDecoder.referenceTextEncodingOffset();
            case WithdrawDecoder.TEMPLATE_ID -> WithdrawDecoder.referenceTextEncodingOffset();
            case FundInsuranceDecoder.TEMPLATE_ID -> FundInsuranceDecoder.referenceTextEncodingOffset();
            case OpenSessionDecoder.TEMPLATE_ID -> OpenSessionDecoder.ordersOnlyEncodingOffset();
            case NodeAliveDecoder.TEMPLATE_ID -> NodeAliveDecoder.heapMegabytesEncodingOffset();
            default -> decoder.sbeBlockLength();
        };
    }
}
