package meridian.reference.model;

import java.util.Objects;
import meridian.protocol.sbe.AmendAccountDecoder;
import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.AmendSessionDecoder;
import meridian.protocol.sbe.BustTradeDecoder;
import meridian.protocol.sbe.ClearingLogonAnsweredDecoder;
import meridian.protocol.sbe.ClearingLogonDecoder;
import meridian.protocol.sbe.ClearingResumeDecoder;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.GenesisDecoder;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.InstrumentAmendedDecoder;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.MoveFundsDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.NodeAliveDecoder;
import meridian.protocol.sbe.OpenSessionDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.ReserveClearingNumberDecoder;
import meridian.protocol.sbe.ReverseDepositDecoder;
import meridian.protocol.sbe.RiskAliveDecoder;
import meridian.protocol.sbe.SetFeeTierDecoder;
import meridian.protocol.sbe.SetInstrumentStatusDecoder;
import meridian.protocol.sbe.SetLimitsDecoder;
import meridian.protocol.sbe.SetWitnessDecoder;
import meridian.protocol.sbe.TimelineStartedDecoder;
import meridian.protocol.sbe.WithdrawDecoder;
import org.agrona.sbe.MessageFlyweight;

/** Which parts of a message a block may lack (section 3), and which parts earlier cluster versions lack (section 10). */
final class Layouts {
    private static final int[] NONE = {};
    private static final ById<int[]> APPENDED_AT = new ById<>();

    static {
        appended(NewOrderDecoder.TEMPLATE_ID, NewOrderDecoder.displayQuantityEncodingOffset());
        appended(MassCancelDecoder.TEMPLATE_ID, MassCancelDecoder.wholeAccountEncodingOffset());
        appended(
                ListInstrumentDecoder.TEMPLATE_ID,
                ListInstrumentDecoder.observedAtEncodingOffset(),
                ListInstrumentDecoder.feedsEncodingOffset(),
                ListInstrumentDecoder.auctionMillisEncodingOffset(),
                ListInstrumentDecoder.makerFeeDiscountEncodingOffset());
        appended(AmendInstrumentDecoder.TEMPLATE_ID, AmendInstrumentDecoder.makerFeeDiscountEncodingOffset());
        appended(SetFeeTierDecoder.TEMPLATE_ID, SetFeeTierDecoder.spotMakerDiscountEncodingOffset());
        appended(
                ClearingLogonDecoder.TEMPLATE_ID,
                ClearingLogonDecoder.resetsEncodingOffset(),
                ClearingLogonDecoder.firstUnseenEncodingOffset());
        appended(ExtendedOrderDecoder.TEMPLATE_ID, ExtendedOrderDecoder.attachToEncodingOffset());
        appended(MoveFundsDecoder.TEMPLATE_ID, MoveFundsDecoder.referenceEncodingOffset());
        appended(
                ClearingResumeDecoder.TEMPLATE_ID,
                ClearingResumeDecoder.toldOfLossEncodingOffset(),
                ClearingResumeDecoder.clockLossEncodingOffset());
        appended(ReserveClearingNumberDecoder.TEMPLATE_ID, ReserveClearingNumberDecoder.confirmedEncodingOffset());
        appended(SetInstrumentStatusDecoder.TEMPLATE_ID, SetInstrumentStatusDecoder.expectedStatusEncodingOffset());
        appended(SetLimitsDecoder.TEMPLATE_ID, SetLimitsDecoder.keepsLowerQuantityEncodingOffset());
        appended(AmendAccountDecoder.TEMPLATE_ID, AmendAccountDecoder.unchangedEncodingOffset());
        appended(AmendSessionDecoder.TEMPLATE_ID, AmendSessionDecoder.unchangedEncodingOffset());
        appended(
                TimelineStartedDecoder.TEMPLATE_ID,
                TimelineStartedDecoder.witnessesEncodingOffset(),
                TimelineStartedDecoder.unmeasuredEncodingOffset());
        appended(LiquidateDecoder.TEMPLATE_ID, LiquidateDecoder.lineEncodingOffset());
        appended(IndexPriceDecoder.TEMPLATE_ID, IndexPriceDecoder.observedAtEncodingOffset());
        appended(SetWitnessDecoder.TEMPLATE_ID, SetWitnessDecoder.expectedCountEncodingOffset());
        appended(
                GenesisDecoder.TEMPLATE_ID,
                GenesisDecoder.retentionSecondsEncodingOffset(),
                GenesisDecoder.clusterVersionEncodingOffset());
        appended(
                DepositDecoder.TEMPLATE_ID,
                DepositDecoder.referenceTextEncodingOffset(),
                DepositDecoder.unlessEncodingOffset());
        appended(
                WithdrawDecoder.TEMPLATE_ID,
                WithdrawDecoder.referenceTextEncodingOffset(),
                WithdrawDecoder.unlessEncodingOffset());
        appended(ReverseDepositDecoder.TEMPLATE_ID, ReverseDepositDecoder.unlessEncodingOffset());
        appended(
                BustTradeDecoder.TEMPLATE_ID,
                BustTradeDecoder.unlessEncodingOffset(),
                BustTradeDecoder.markPriceEncodingOffset());
        appended(RiskAliveDecoder.TEMPLATE_ID, RiskAliveDecoder.stateTimeEncodingOffset());
        appended(FundInsuranceDecoder.TEMPLATE_ID, FundInsuranceDecoder.referenceTextEncodingOffset());
        appended(
                OpenSessionDecoder.TEMPLATE_ID,
                OpenSessionDecoder.ordersOnlyEncodingOffset(),
                OpenSessionDecoder.readOnlyEncodingOffset(),
                OpenSessionDecoder.keyNonceEncodingOffset());
        appended(
                NodeAliveDecoder.TEMPLATE_ID,
                NodeAliveDecoder.heapMegabytesEncodingOffset(),
                NodeAliveDecoder.sentAtEncodingOffset());
    }

    private Layouts() {}

    /** Where each field begins that the message did not have at first, ascending. */
    static int[] appendedAt(int template) {
        return Objects.requireNonNullElse(APPENDED_AT.get(template), NONE);
    }

    static int blockLength(int version, MessageFlyweight message) {
        return switch (version) {
            case 3 -> inVersionThree(message);
            case 4 -> inVersionFour(message);
            case 5 -> inVersionFive(message);
            case 6 -> inVersionSix(message);
            default -> message.sbeBlockLength();
        };
    }

    private static int inVersionSix(MessageFlyweight message) {
        return switch (message.sbeTemplateId()) {
            case DepositDecoder.TEMPLATE_ID -> DepositDecoder.unlessEncodingOffset();
            case WithdrawDecoder.TEMPLATE_ID -> WithdrawDecoder.unlessEncodingOffset();
            case ReverseDepositDecoder.TEMPLATE_ID -> ReverseDepositDecoder.unlessEncodingOffset();
            case RiskAliveDecoder.TEMPLATE_ID -> RiskAliveDecoder.stateTimeEncodingOffset();
            case BustTradeDecoder.TEMPLATE_ID -> BustTradeDecoder.unlessEncodingOffset();
            default -> message.sbeBlockLength();
        };
    }

    private static int inVersionFive(MessageFlyweight message) {
        return switch (message.sbeTemplateId()) {
            case ReserveClearingNumberDecoder.TEMPLATE_ID -> ReserveClearingNumberDecoder.confirmedEncodingOffset();
            case ClearingResumeDecoder.TEMPLATE_ID -> ClearingResumeDecoder.clockLossEncodingOffset();
            case ClearingLogonAnsweredDecoder.TEMPLATE_ID ->
                ClearingLogonAnsweredDecoder.firstUnconfirmedEncodingOffset();
            case LoggedInDecoder.TEMPLATE_ID -> LoggedInDecoder.afterCutEncodingOffset();
            case RejectedDecoder.TEMPLATE_ID -> RejectedDecoder.finalForTagEncodingOffset();
            case ExtendedOrderDecoder.TEMPLATE_ID -> ExtendedOrderDecoder.attachToEncodingOffset();
            case ExtendedOrderAcceptedDecoder.TEMPLATE_ID -> ExtendedOrderAcceptedDecoder.attachToEncodingOffset();
            case MoveFundsDecoder.TEMPLATE_ID -> MoveFundsDecoder.referenceEncodingOffset();
            case ListInstrumentDecoder.TEMPLATE_ID -> ListInstrumentDecoder.makerFeeDiscountEncodingOffset();
            case AmendInstrumentDecoder.TEMPLATE_ID -> AmendInstrumentDecoder.makerFeeDiscountEncodingOffset();
            case InstrumentAmendedDecoder.TEMPLATE_ID -> InstrumentAmendedDecoder.makerFeeDiscountEncodingOffset();
            case SetFeeTierDecoder.TEMPLATE_ID -> SetFeeTierDecoder.spotMakerDiscountEncodingOffset();
            default -> inVersionSix(message);
        };
    }

    private static int inVersionFour(MessageFlyweight message) {
        return switch (message.sbeTemplateId()) {
            case ClearingLogonDecoder.TEMPLATE_ID -> ClearingLogonDecoder.firstUnseenEncodingOffset();
            case ClearingLogonAnsweredDecoder.TEMPLATE_ID -> ClearingLogonAnsweredDecoder.barEncodingOffset();
            case TimelineStartedDecoder.TEMPLATE_ID -> TimelineStartedDecoder.unmeasuredEncodingOffset();
            case SetInstrumentStatusDecoder.TEMPLATE_ID -> SetInstrumentStatusDecoder.expectedStatusEncodingOffset();
            case SetLimitsDecoder.TEMPLATE_ID -> SetLimitsDecoder.keepsLowerQuantityEncodingOffset();
            case AmendAccountDecoder.TEMPLATE_ID -> AmendAccountDecoder.unchangedEncodingOffset();
            case AmendSessionDecoder.TEMPLATE_ID -> AmendSessionDecoder.unchangedEncodingOffset();
            case OrderFilledDecoder.TEMPLATE_ID -> OrderFilledDecoder.notionalEncodingOffset();
            case LiquidateDecoder.TEMPLATE_ID -> LiquidateDecoder.lineEncodingOffset();
            case ClearingResumeDecoder.TEMPLATE_ID -> ClearingResumeDecoder.toldOfLossEncodingOffset();
            default -> inVersionFive(message);
        };
    }

    private static int inVersionThree(MessageFlyweight message) {
        return switch (message.sbeTemplateId()) {
            case MassCancelDecoder.TEMPLATE_ID -> MassCancelDecoder.wholeAccountEncodingOffset();
            case ListInstrumentDecoder.TEMPLATE_ID -> ListInstrumentDecoder.auctionMillisEncodingOffset();
            case OpenSessionDecoder.TEMPLATE_ID -> OpenSessionDecoder.readOnlyEncodingOffset();
            case TimelineStartedDecoder.TEMPLATE_ID -> TimelineStartedDecoder.witnessesEncodingOffset();
            case RejectedDecoder.TEMPLATE_ID -> RejectedDecoder.allowedEncodingOffset();
            case ClearingLogonDecoder.TEMPLATE_ID -> ClearingLogonDecoder.resetsEncodingOffset();
            case ClearingLogonAnsweredDecoder.TEMPLATE_ID -> ClearingLogonAnsweredDecoder.originEncodingOffset();
            default -> inVersionFour(message);
        };
    }

    private static void appended(int template, int... offsets) {
        APPENDED_AT.put(template, offsets);
    }
}
