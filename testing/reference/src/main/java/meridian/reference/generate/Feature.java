package meridian.reference.generate;

import java.util.List;
import meridian.protocol.sbe.AmendAccountDecoder;
import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.AmendSessionDecoder;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.CancelAfterDecoder;
import meridian.protocol.sbe.ClearingLogonDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MoveFundsDecoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.OpenSessionDecoder;
import meridian.protocol.sbe.OpenSubAccountDecoder;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.ReplaceStopDecoder;
import meridian.protocol.sbe.SetAccountTierDecoder;
import meridian.protocol.sbe.SetFeeTierDecoder;
import meridian.protocol.sbe.SetProtectionDecoder;
import meridian.protocol.sbe.SetRolesDecoder;
import meridian.protocol.sbe.StartAuctionDecoder;
import org.agrona.concurrent.UnsafeBuffer;

/** The parts of cluster version 4 that a sequence can use. One that uses none stays on version 3. */
public enum Feature {
    STOPS(ReplaceStopDecoder.TEMPLATE_ID),
    /** Also another session's orders, buys by amount, keys and nonces. */
    TAGS(CancelAccountOrderDecoder.TEMPLATE_ID, ReplaceAccountOrderDecoder.TEMPLATE_ID, OnceDecoder.TEMPLATE_ID),
    AMENDMENTS(AmendInstrumentDecoder.TEMPLATE_ID, AmendAccountDecoder.TEMPLATE_ID, AmendSessionDecoder.TEMPLATE_ID),
    /** Also protection and timers. */
    QUOTES(MassQuoteDecoder.TEMPLATE_ID, SetProtectionDecoder.TEMPLATE_ID, CancelAfterDecoder.TEMPLATE_ID),
    EXPIRY,
    AUCTIONS(StartAuctionDecoder.TEMPLATE_ID),
    FIX(FixRequestDecoder.TEMPLATE_ID),
    ROLES(SetRolesDecoder.TEMPLATE_ID),
    FEE_TIERS(SetFeeTierDecoder.TEMPLATE_ID, SetAccountTierDecoder.TEMPLATE_ID),
    SUB_ACCOUNTS(OpenSubAccountDecoder.TEMPLATE_ID, MoveFundsDecoder.TEMPLATE_ID);

    private static final int TEMPLATE = MessageHeaderDecoder.templateIdEncodingOffset();

    @SuppressWarnings("ImmutableEnumChecker") // It comes from List.of.
    private final List<Integer> templates;

    Feature(Integer... templates) {
        this.templates = List.of(templates);
    }

    /** Takes this feature out of a message that damage may have put it into. */
    void eraseFrom(UnsafeBuffer message) {
        if (templates.contains((int) message.getShort(TEMPLATE))) {
            message.putShort(TEMPLATE, (short) 0);
        }
        int order = ExtendedOrderDecoder.TEMPLATE_ID;
        switch (this) {
            case STOPS ->
                erase(
                        message,
                        order,
                        ExtendedOrderDecoder.triggerKindEncodingOffset(),
                        ExtendedOrderDecoder.expiresAtEncodingOffset());
            case EXPIRY ->
                erase(
                        message,
                        order,
                        ExtendedOrderDecoder.expiresAtEncodingOffset(),
                        ExtendedOrderDecoder.quoteAmountEncodingOffset());
            case TAGS -> {
                erase(
                        message,
                        order,
                        ExtendedOrderDecoder.quoteAmountEncodingOffset(),
                        ExtendedOrderDecoder.BLOCK_LENGTH);
                erase(
                        message,
                        MassCancelDecoder.TEMPLATE_ID,
                        MassCancelDecoder.wholeAccountEncodingOffset(),
                        MassCancelDecoder.BLOCK_LENGTH);
                erase(
                        message,
                        OpenSessionDecoder.TEMPLATE_ID,
                        OpenSessionDecoder.readOnlyEncodingOffset(),
                        OpenSessionDecoder.BLOCK_LENGTH);
            }
            case AUCTIONS ->
                erase(
                        message,
                        ListInstrumentDecoder.TEMPLATE_ID,
                        ListInstrumentDecoder.auctionMillisEncodingOffset(),
                        ListInstrumentDecoder.BLOCK_LENGTH);
            case FIX -> erase(message, ClearingLogonDecoder.TEMPLATE_ID, 0, Integer.BYTES);
            default -> {}
        }
    }

    private static void erase(UnsafeBuffer message, int template, int from, int to) {
        if (message.getShort(TEMPLATE) == template) {
            message.setMemory(MessageHeaderDecoder.ENCODED_LENGTH + from, to - from, (byte) 0);
        }
    }
}
