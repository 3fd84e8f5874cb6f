package meridian.reference.check;

import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.AuctionUpdateDecoder;
import meridian.protocol.sbe.BalanceChangedDecoder;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.BookOrderReducedDecoder;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.CancelAfterDecoder;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.ClearingBalanceChangedDecoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.ClearingLogonAnsweredDecoder;
import meridian.protocol.sbe.ClearingLogonDecoder;
import meridian.protocol.sbe.DoneDecoder;
import meridian.protocol.sbe.DoneForOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixOrderReportDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.InstrumentAmendedDecoder;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.LiquidatedDecoder;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.LoggedOutDecoder;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.MassCancelledDecoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderRenamedDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.OrderTriggeredDecoder;
import meridian.protocol.sbe.PositionChangedDecoder;
import meridian.protocol.sbe.ProtectionTrippedDecoder;
import meridian.protocol.sbe.QuoteAcceptedDecoder;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.ReplaceStopDecoder;
import meridian.protocol.sbe.SetLeverageDecoder;
import meridian.protocol.sbe.SetProtectionDecoder;
import meridian.protocol.sbe.ShedDecoder;
import meridian.protocol.sbe.ShedTaggedDecoder;
import meridian.protocol.sbe.SnapshotEndDecoder;
import meridian.protocol.sbe.SnapshotEntryDecoder;
import meridian.protocol.sbe.SnapshotStartDecoder;
import meridian.protocol.sbe.StatementStartDecoder;
import meridian.protocol.sbe.StopReplacedDecoder;
import meridian.protocol.version.ClusterVersions;
import meridian.protocol.version.KnownVersions;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Reads the fields that whole families of messages share. Each buffer holds exactly one message with its header. */
public final class Messages {
    private static final int BODY = MessageHeaderDecoder.ENCODED_LENGTH;
    static final int SEQUENCE = BODY + DoneDecoder.sequenceEncodingOffset();
    static final int TIME = BODY + DoneDecoder.timeEncodingOffset();
    static final int DEADLINE = BODY + NewOrderDecoder.deadlineEncodingOffset();

    private static final List<Supplier<MessageDecoderFlyweight>> DECODERS = List.of(
            NewOrderDecoder::new,
            CancelOrderDecoder::new,
            ReplaceOrderDecoder::new,
            MassCancelDecoder::new,
            ShedDecoder::new,
            ShedTaggedDecoder::new,
            StopReplacedDecoder::new,
            FixRequestDecoder::new,
            FixOrderReportDecoder::new,
            ClearingLogonDecoder::new,
            ClearingLogonAnsweredDecoder::new,
            ExtendedOrderDecoder::new,
            ReplaceStopDecoder::new,
            CancelAccountOrderDecoder::new,
            ReplaceAccountOrderDecoder::new,
            MassQuoteDecoder::new,
            SetProtectionDecoder::new,
            SetLeverageDecoder::new,
            CancelAfterDecoder::new,
            AmendInstrumentDecoder::new,
            ExtendedOrderAcceptedDecoder::new,
            OrderTriggeredDecoder::new,
            DoneForOrderDecoder::new,
            QuoteAcceptedDecoder::new,
            ProtectionTrippedDecoder::new,
            OrderRenamedDecoder::new,
            InstrumentAmendedDecoder::new,
            AuctionUpdateDecoder::new,
            LoggedInDecoder::new,
            LoggedOutDecoder::new,
            RejectedDecoder::new,
            OrderAcceptedDecoder::new,
            OrderFilledDecoder::new,
            OrderCancelledDecoder::new,
            OrderReplacedDecoder::new,
            MassCancelledDecoder::new,
            DoneDecoder::new,
            LiquidateDecoder::new,
            LiquidatedDecoder::new,
            BalanceChangedDecoder::new,
            PositionChangedDecoder::new,
            StatementStartDecoder::new,
            InstrumentUpdateDecoder::new,
            BookOrderAddedDecoder::new,
            BookOrderReducedDecoder::new,
            BookTradeDecoder::new,
            ClearingFillDecoder::new,
            ClearingBalanceChangedDecoder::new);

    private Messages() {}

    /**
     * For people: the fields of a trading message, or the bytes of any other. {@link meridian.protocol.MessageText} pads
     * a short message with zeros, which would hide the very damage that is being reported.
     */
    public static String describe(DirectBuffer message) {
        for (Supplier<MessageDecoderFlyweight> supplier : DECODERS) {
            MessageDecoderFlyweight decoder = supplier.get();
            if (decoder.sbeTemplateId() == template(message) && isWhole(decoder, message)) {
                decoder.wrap(message, BODY, decoder.sbeBlockLength(), version(message));
                return decoder.toString().replaceFirst("\\(.*?\\):", " ");
            }
        }
        byte[] bytes = new byte[message.capacity()];
        message.getBytes(0, bytes);
        return "template " + template(message) + " " + HexFormat.of().formatHex(bytes);
    }

    private static boolean isWhole(MessageDecoderFlyweight decoder, DirectBuffer message) {
        int ofVersion = KnownVersions.ALL.blockLength(version(message), decoder.sbeTemplateId());
        return ofVersion != ClusterVersions.ABSENT
                && message.capacity() >= BODY + Math.min(ofVersion, decoder.sbeBlockLength());
    }

    private static int version(DirectBuffer message) {
        int named = message.getShort(MessageHeaderDecoder.versionEncodingOffset());
        boolean isUntaggedFill = template(message) == ClearingFillDecoder.TEMPLATE_ID
                && message.capacity() == BODY + ClearingFillDecoder.tagEncodingOffset();
        return named == ClusterVersions.FIRST || isUntaggedFill ? ClusterVersions.FIRST : KnownVersions.ALL.newest();
    }

    /** -1 if there is no header. */
    public static int template(DirectBuffer message) {
        return message.capacity() < BODY
                ? -1
                : message.getShort(MessageHeaderDecoder.templateIdEncodingOffset()) & 0xFFFF;
    }

    public static <T extends MessageDecoderFlyweight> T read(T decoder, DirectBuffer message) {
        decoder.wrap(message, BODY, decoder.sbeBlockLength(), MessageHeaderDecoder.SCHEMA_VERSION);
        return decoder;
    }

    /** Whether this is the {@code Liquidated} of an account's main session, and so the one to count. */
    public static boolean isOriginalLiquidated(DirectBuffer buffer, int offset) {
        return Envelope.templateId(buffer, offset) == LiquidatedDecoder.TEMPLATE_ID
                && buffer.getByte(offset + BODY + LiquidatedDecoder.isCopyEncodingOffset()) == 0;
    }

    /** The request that a response is the outcome of, or 0. */
    static long outcomeOf(DirectBuffer response) {
        return field(response, DoneDecoder.clientOrderIdEncodingOffset());
    }

    static long clientOrderId(DirectBuffer request) {
        return field(request, NewOrderDecoder.clientOrderIdEncodingOffset());
    }

    static boolean hasDeadline(DirectBuffer request) {
        return switch (template(request)) {
            case NewOrderDecoder.TEMPLATE_ID,
                    ReplaceOrderDecoder.TEMPLATE_ID,
                    ExtendedOrderDecoder.TEMPLATE_ID,
                    ReplaceStopDecoder.TEMPLATE_ID,
                    ReplaceAccountOrderDecoder.TEMPLATE_ID,
                    MassQuoteDecoder.TEMPLATE_ID -> request.capacity() >= DEADLINE + Long.BYTES;
            default -> false;
        };
    }

    static long deadline(DirectBuffer request) {
        return hasDeadline(request) ? request.getLong(DEADLINE) : 0;
    }

    static long feedNumber(DirectBuffer message) {
        return field(message, BookTradeDecoder.numberEncodingOffset());
    }

    /** 0 for a message that is neither of a feed nor of a snapshot. */
    static int instrumentId(DirectBuffer message) {
        return switch (template(message)) {
            case InstrumentUpdateDecoder.TEMPLATE_ID,
                    InstrumentAmendedDecoder.TEMPLATE_ID,
                    AuctionUpdateDecoder.TEMPLATE_ID,
                    BookOrderAddedDecoder.TEMPLATE_ID,
                    BookOrderReducedDecoder.TEMPLATE_ID,
                    BookTradeDecoder.TEMPLATE_ID,
                    SnapshotStartDecoder.TEMPLATE_ID,
                    SnapshotEndDecoder.TEMPLATE_ID ->
                message.getShort(BODY + BookTradeDecoder.instrumentIdEncodingOffset());
            case SnapshotEntryDecoder.TEMPLATE_ID ->
                message.getShort(BODY + SnapshotEntryDecoder.instrumentIdEncodingOffset());
            default -> 0;
        };
    }

    private static long field(DirectBuffer message, int offset) {
        return message.capacity() < BODY + offset + Long.BYTES ? 0 : message.getLong(BODY + offset);
    }
}
