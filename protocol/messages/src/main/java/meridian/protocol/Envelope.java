package meridian.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.DoneDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.ReplaceStopDecoder;
import meridian.protocol.sbe.ShedEncoder;
import meridian.protocol.sbe.ShedTaggedEncoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The fields that all requests, or all responses, have in the same place. Offsets are those of the SBE header. */
public final class Envelope {
    public static final int HEADER_BYTES = MessageHeaderDecoder.ENCODED_LENGTH;
    public static final int REQUEST_ID_OFFSET = HEADER_BYTES + NewOrderDecoder.clientOrderIdEncodingOffset();
    public static final int MIN_REQUEST_BYTES = REQUEST_ID_OFFSET + Long.BYTES;
    public static final int MAX_REQUEST_BYTES = 1024;
    public static final int FIX_CARGO_OFFSET = HEADER_BYTES + FixRequestDecoder.BLOCK_LENGTH;
    public static final int ONCE_CARGO_OFFSET = HEADER_BYTES + OnceDecoder.BLOCK_LENGTH;
    public static final int MIN_RESPONSE_BYTES = HEADER_BYTES + DoneDecoder.BLOCK_LENGTH;

    /** The deadline, or the time of observation, of a request that was made in an earlier timeline. */
    public static final long EXPIRED = 1;

    private static final int DEADLINE_OFFSET = HEADER_BYTES + NewOrderDecoder.deadlineEncodingOffset();
    private static final int SHED_BYTES = HEADER_BYTES + ShedEncoder.BLOCK_LENGTH;
    private static final long SHED_HEADER = ShedEncoder.BLOCK_LENGTH
            | (long) ShedEncoder.TEMPLATE_ID << 16
            | (long) ShedEncoder.SCHEMA_ID << 32
            | (long) ShedEncoder.SCHEMA_VERSION << 48;

    private static final int SHED_TAGGED_BYTES = HEADER_BYTES + ShedTaggedEncoder.BLOCK_LENGTH;
    private static final int TAG_OFFSET = HEADER_BYTES + ExtendedOrderDecoder.tagEncodingOffset();

    private Envelope() {}

    /** Writes the header of any message, and points its encoder at the block that follows. */
    public static <E extends MessageEncoderFlyweight> E begin(
            E encoder, MessageHeaderEncoder header, MutableDirectBuffer buffer, int offset) {
        header.wrap(buffer, offset)
                .blockLength(encoder.sbeBlockLength())
                .templateId(encoder.sbeTemplateId())
                .schemaId(encoder.sbeSchemaId())
                .version(encoder.sbeSchemaVersion());
        encoder.wrap(buffer, offset + HEADER_BYTES);
        return encoder;
    }

    public static int templateId(DirectBuffer message, int offset) {
        return message.getShort(offset + MessageHeaderDecoder.templateIdEncodingOffset(), LITTLE_ENDIAN) & 0xFFFF;
    }

    public static long requestId(DirectBuffer request, int offset) {
        return request.getLong(offset + REQUEST_ID_OFFSET, LITTLE_ENDIAN);
    }

    /** Whether this is a new order, a replace or a mass quote, the requests that have a deadline, and leaves it at 0. */
    public static boolean lacksDeadline(DirectBuffer request, int offset, int length) {
        int field = deadlineField(request, offset, length);
        return field != 0 && request.getLong(offset + field) == 0;
    }

    /** 0 if it has none. It is the same whether or not the request is {@link #doubt doubted}. */
    public static long deadline(DirectBuffer request, int offset, int length) {
        int field = deadlineField(request, offset, length);
        return field == 0 ? 0 : Math.abs(request.getLong(offset + field, LITTLE_ENDIAN));
    }

    /** Where the request begins that a {@code FixRequest} or a {@code Once} carries, and by which it is admitted. It is 0 if there is none. */
    public static int cargoOffset(DirectBuffer request, int offset, int length) {
        int cargo = cargoOffset(templateId(request, offset));
        return length >= cargo + MIN_REQUEST_BYTES ? cargo : 0;
    }

    private static int cargoOffset(int templateId) {
        return switch (templateId) {
            case FixRequestDecoder.TEMPLATE_ID -> FIX_CARGO_OFFSET;
            case OnceDecoder.TEMPLATE_ID -> ONCE_CARGO_OFFSET;
            default -> 0;
        };
    }

    private static int deadlineField(DirectBuffer request, int offset, int length) {
        int cargo = cargoOffset(request, offset, length);
        return switch (templateId(request, offset + cargo)) {
            case NewOrderDecoder.TEMPLATE_ID,
                    ReplaceOrderDecoder.TEMPLATE_ID,
                    ExtendedOrderDecoder.TEMPLATE_ID,
                    ReplaceStopDecoder.TEMPLATE_ID,
                    ReplaceAccountOrderDecoder.TEMPLATE_ID,
                    MassQuoteDecoder.TEMPLATE_ID ->
                length >= cargo + DEADLINE_OFFSET + Long.BYTES ? cargo + DEADLINE_OFFSET : 0;
            default -> 0;
        };
    }

    /** Whether a front end may sequence a {@code Shed} in place of this request. A cancel is never shed. */
    public static boolean isSheddable(DirectBuffer request, int offset, int length) {
        return deadlineField(request, offset, length) != 0;
    }

    public static boolean isCancel(DirectBuffer request, int offset, int length) {
        int templateId = templateId(request, offset + cargoOffset(request, offset, length));
        return templateId == CancelOrderDecoder.TEMPLATE_ID
                || templateId == MassCancelDecoder.TEMPLATE_ID
                || templateId == CancelAccountOrderDecoder.TEMPLATE_ID;
    }

    /** Whether it is a reduce-only order. Only the core knows whether it does reduce anything. */
    public static boolean isClose(DirectBuffer request, int offset, int length) {
        int cargo = cargoOffset(request, offset, length);
        int flag = cargo + HEADER_BYTES + NewOrderDecoder.reduceOnlyEncodingOffset();
        int templateId = templateId(request, offset + cargo);
        return (templateId == NewOrderDecoder.TEMPLATE_ID || templateId == ExtendedOrderDecoder.TEMPLATE_ID)
                && length > flag
                && request.getByte(offset + flag) == Flag.Yes.value();
    }

    /** Writes what has the sequence reject this ID as {@code Overloaded}, and returns its length. */
    public static int writeShed(MutableDirectBuffer buffer, int offset, long clientOrderId) {
        buffer.putLong(offset, SHED_HEADER, LITTLE_ENDIAN);
        buffer.putLong(offset + REQUEST_ID_OFFSET, clientOrderId, LITTLE_ENDIAN);
        return SHED_BYTES;
    }

    /** Whether this is an order with a tag. One that another request carries does not count. */
    public static boolean isTagged(DirectBuffer request, int offset, int length) {
        return length >= TAG_OFFSET + ExtendedOrderDecoder.tagLength()
                && templateId(request, offset) == ExtendedOrderDecoder.TEMPLATE_ID
                && request.getByte(offset + TAG_OFFSET) != 0;
    }

    /** As {@link #writeShed}, for an order that {@link #isTagged}, whose tag the rejection then uses up. It needs cluster version 6. */
    public static int writeShedTagged(
            MutableDirectBuffer buffer, int offset, long clientOrderId, DirectBuffer order, int orderOffset) {
        writeShed(buffer, offset, clientOrderId);
        buffer.putInt(offset, ShedTaggedEncoder.BLOCK_LENGTH | (ShedTaggedEncoder.TEMPLATE_ID << 16), LITTLE_ENDIAN);
        buffer.putBytes(offset + SHED_BYTES, order, orderOffset + TAG_OFFSET, ShedTaggedEncoder.tagLength());
        return SHED_TAGGED_BYTES;
    }

    /** The core charges nothing for such a request, so a front end must count one that a client sends as waste. */
    public static boolean isShed(int templateId, int length) {
        return (templateId == ShedEncoder.TEMPLATE_ID && length == SHED_BYTES)
                || (templateId == ShedTaggedEncoder.TEMPLATE_ID && length == SHED_TAGGED_BYTES);
    }

    public static void setDeadline(MutableDirectBuffer request, int offset, long venueNanos) {
        int cargo = cargoOffset(templateId(request, offset));
        request.putLong(offset + cargo + DEADLINE_OFFSET, venueNanos, LITTLE_ENDIAN);
    }

    /** Gives an index price or a listing the time at which its price was observed, unless it has one. */
    public static void stampObservation(MutableDirectBuffer request, int offset, int length, long venueNanos) {
        int field = observationField(request, offset, length);
        if (field != 0 && request.getLong(offset + field) == 0) {
            request.putLong(offset + field, venueNanos, LITTLE_ENDIAN);
        }
    }

    /** 0 if it has none. */
    public static long observedAt(DirectBuffer request, int offset, int length) {
        int field = observationField(request, offset, length);
        return field == 0 ? 0 : request.getLong(offset + field, LITTLE_ENDIAN);
    }

    /** Sets its deadline or its time of observation, if it takes either, to {@link #EXPIRED}. */
    public static void expire(MutableDirectBuffer request, int offset, int length) {
        int field = Math.max(deadlineField(request, offset, length), observationField(request, offset, length));
        if (field != 0) {
            request.putLong(offset + field, EXPIRED, LITTLE_ENDIAN);
        }
    }

    /** For a request that may be from an earlier timeline. A price expires, and an order's deadline is negated, for the core to judge. */
    public static void doubt(MutableDirectBuffer request, int offset, int length) {
        long deadline = deadline(request, offset, length);
        if (deadline == 0) {
            expire(request, offset, length);
        } else {
            setDeadline(request, offset, -deadline);
        }
    }

    private static int observationField(DirectBuffer request, int offset, int length) {
        int field = HEADER_BYTES
                + switch (templateId(request, offset)) {
                    case IndexPriceDecoder.TEMPLATE_ID -> IndexPriceDecoder.observedAtEncodingOffset();
                    case ListInstrumentDecoder.TEMPLATE_ID -> ListInstrumentDecoder.observedAtEncodingOffset();
                    default -> length;
                };
        return length >= field + Long.BYTES ? field : 0;
    }

    public static long sequence(DirectBuffer response, int offset) {
        return response.getLong(offset + HEADER_BYTES + DoneDecoder.sequenceEncodingOffset(), LITTLE_ENDIAN);
    }

    public static long timeNanos(DirectBuffer response, int offset) {
        return response.getLong(offset + HEADER_BYTES + DoneDecoder.timeEncodingOffset(), LITTLE_ENDIAN);
    }

    /** The client order ID of the request whose outcome this is, or 0 if it is no outcome. */
    public static long outcomeId(DirectBuffer response, int offset) {
        return response.getLong(offset + HEADER_BYTES + DoneDecoder.clientOrderIdEncodingOffset(), LITTLE_ENDIAN);
    }
}
