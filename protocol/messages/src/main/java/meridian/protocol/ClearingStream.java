package meridian.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import meridian.protocol.sbe.ClearingBalanceChangedDecoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.ClearingLogonAnsweredDecoder;
import meridian.protocol.sbe.ClearingNumberReservedDecoder;
import meridian.protocol.sbe.FixOrderReportDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/** What all the messages in a Clearing session's stream have in common. */
public final class ClearingStream {
    private ClearingStream() {}

    /** Anything else stands for a session message or a repeat, and has a {@link #token}. */
    public static boolean isReport(DirectBuffer message, int offset) {
        int templateId = Envelope.templateId(message, offset);
        return templateId != ClearingNumberReservedDecoder.TEMPLATE_ID
                && templateId != ClearingLogonAnsweredDecoder.TEMPLATE_ID;
    }

    public static long token(DirectBuffer message, int offset) {
        return field(message, offset, ClearingNumberReservedDecoder.tokenEncodingOffset());
    }

    public static long sinceLastReport(DirectBuffer message, int offset) {
        return field(message, offset, sinceLastReportOffset(message, offset));
    }

    /** A report's own, and otherwise the firm's last. It is 0 in a message that was stored before reports had numbers. */
    public static long reportNumber(DirectBuffer message, int offset) {
        return field(message, offset, sinceLastReportOffset(message, offset) + Long.BYTES);
    }

    private static int sinceLastReportOffset(DirectBuffer message, int offset) {
        return switch (Envelope.templateId(message, offset)) {
            case ClearingFillDecoder.TEMPLATE_ID -> ClearingFillDecoder.sinceLastReportEncodingOffset();
            case ClearingBalanceChangedDecoder.TEMPLATE_ID ->
                ClearingBalanceChangedDecoder.sinceLastReportEncodingOffset();
            case FixOrderReportDecoder.TEMPLATE_ID -> FixOrderReportDecoder.sinceLastReportEncodingOffset();
            default -> ClearingNumberReservedDecoder.sinceLastReportEncodingOffset();
        };
    }

    private static long field(DirectBuffer message, int offset, int blockOffset) {
        int blockLength = message.getShort(offset + MessageHeaderDecoder.blockLengthEncodingOffset(), LITTLE_ENDIAN);
        return blockOffset < blockLength
                ? message.getLong(offset + Envelope.HEADER_BYTES + blockOffset, LITTLE_ENDIAN)
                : 0;
    }
}
