package meridian.protocol.version;

import meridian.protocol.sbe.AmendAccountEncoder;
import meridian.protocol.sbe.AmendInstrumentEncoder;
import meridian.protocol.sbe.AmendSessionEncoder;
import meridian.protocol.sbe.ApiKeysQueryEncoder;
import meridian.protocol.sbe.AuctionUpdateEncoder;
import meridian.protocol.sbe.BackstopReportEncoder;
import meridian.protocol.sbe.BustTradeEncoder;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.CancelAfterEncoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.ClearingLogonAnsweredEncoder;
import meridian.protocol.sbe.ClearingLogonEncoder;
import meridian.protocol.sbe.ClearingResumeEncoder;
import meridian.protocol.sbe.ConfirmAccessEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.DoneForOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderAcceptedEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.FeeTierReportEncoder;
import meridian.protocol.sbe.FirstUseQueryEncoder;
import meridian.protocol.sbe.FixOrderReportEncoder;
import meridian.protocol.sbe.FixRequestEncoder;
import meridian.protocol.sbe.FollowedThroughEncoder;
import meridian.protocol.sbe.GuestQueryEncoder;
import meridian.protocol.sbe.HangUpEncoder;
import meridian.protocol.sbe.InstrumentAmendedEncoder;
import meridian.protocol.sbe.InstrumentReportEncoder;
import meridian.protocol.sbe.LeverageReportEncoder;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.MarginQueryEncoder;
import meridian.protocol.sbe.MarginReportEncoder;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.MassQuoteEncoder;
import meridian.protocol.sbe.MoveFundsEncoder;
import meridian.protocol.sbe.MoveWitnessesEncoder;
import meridian.protocol.sbe.OnceEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.OpenSubAccountEncoder;
import meridian.protocol.sbe.OrderFilledEncoder;
import meridian.protocol.sbe.OrderQueryEncoder;
import meridian.protocol.sbe.OrderRenamedEncoder;
import meridian.protocol.sbe.OrderReportEncoder;
import meridian.protocol.sbe.OrderTriggeredEncoder;
import meridian.protocol.sbe.OrdersQueryEncoder;
import meridian.protocol.sbe.PositionReportEncoder;
import meridian.protocol.sbe.PrepareRollbackEncoder;
import meridian.protocol.sbe.ProceedEncoder;
import meridian.protocol.sbe.ProtectionTrippedEncoder;
import meridian.protocol.sbe.QuoteAcceptedEncoder;
import meridian.protocol.sbe.RejectedEncoder;
import meridian.protocol.sbe.ReplaceAccountOrderEncoder;
import meridian.protocol.sbe.ReplaceStopEncoder;
import meridian.protocol.sbe.RequestsEndReportEncoder;
import meridian.protocol.sbe.ReserveClearingNumberEncoder;
import meridian.protocol.sbe.ResponseOfEncoder;
import meridian.protocol.sbe.ReverseDepositEncoder;
import meridian.protocol.sbe.RiskAliveEncoder;
import meridian.protocol.sbe.SessionReportEncoder;
import meridian.protocol.sbe.SetAccountTierEncoder;
import meridian.protocol.sbe.SetBackstopEncoder;
import meridian.protocol.sbe.SetFeeTierEncoder;
import meridian.protocol.sbe.SetFundCapEncoder;
import meridian.protocol.sbe.SetInstrumentStatusEncoder;
import meridian.protocol.sbe.SetLeverageEncoder;
import meridian.protocol.sbe.SetLimitsEncoder;
import meridian.protocol.sbe.SetPositionLimitEncoder;
import meridian.protocol.sbe.SetProtectionEncoder;
import meridian.protocol.sbe.SetRolesEncoder;
import meridian.protocol.sbe.ShedTaggedEncoder;
import meridian.protocol.sbe.StartAuctionEncoder;
import meridian.protocol.sbe.StopReplacedEncoder;
import meridian.protocol.sbe.SubAccountReportEncoder;
import meridian.protocol.sbe.TimelineReportEncoder;
import meridian.protocol.sbe.TimelineStartedEncoder;
import meridian.protocol.sbe.WithdrawEncoder;

/** The one place that says what each cluster version adds. docs/versions.md shows how to add one. */
public final class KnownVersions {
    private static final ClusterVersion FOUR = new ClusterVersion(4, 2)
            // Follow-up work and rollback.
            .withMessage(ProceedEncoder.TEMPLATE_ID)
            .withMessage(PrepareRollbackEncoder.TEMPLATE_ID)
            .withState("followUp")
            .withState("version.rollingBack")
            // Stops.
            .withMessage(ExtendedOrderEncoder.TEMPLATE_ID)
            .withMessage(ExtendedOrderAcceptedEncoder.TEMPLATE_ID)
            .withMessage(ReplaceStopEncoder.TEMPLATE_ID)
            .withMessage(StopReplacedEncoder.TEMPLATE_ID)
            .withMessage(OrderTriggeredEncoder.TEMPLATE_ID)
            .withState("stop")
            .withState("stopQueues")
            .withState("pair")
            .withState("instrument.lastTradePrice")
            .withState("footprint.mostWaiting")
            // Tags, lists and keys.
            .withMessage(CancelAccountOrderEncoder.TEMPLATE_ID)
            .withMessage(ReplaceAccountOrderEncoder.TEMPLATE_ID)
            .withMessage(DoneForOrderEncoder.TEMPLATE_ID)
            .withState("orderTag")
            .withState("footprint.mostTags")
            .withState("session.readOnly")
            .withState("login.keyNonce")
            .withMessage(OrdersQueryEncoder.TEMPLATE_ID)
            .withMessage(OrderQueryEncoder.TEMPLATE_ID)
            .withMessage(OrderReportEncoder.TEMPLATE_ID)
            .withMessage(ApiKeysQueryEncoder.TEMPLATE_ID)
            .withFields(ClearingFillEncoder.TEMPLATE_ID, ClearingFillEncoder.tagEncodingOffset())
            .withFields(SessionReportEncoder.TEMPLATE_ID, SessionReportEncoder.accountIdEncodingOffset())
            .withFields(MassCancelEncoder.TEMPLATE_ID, MassCancelEncoder.wholeAccountEncodingOffset())
            .withFields(OpenSessionEncoder.TEMPLATE_ID, OpenSessionEncoder.readOnlyEncodingOffset())
            .withFields(RejectedEncoder.TEMPLATE_ID, RejectedEncoder.allowedEncodingOffset())
            // Requests that act once.
            .withMessage(OnceEncoder.TEMPLATE_ID)
            .withState("nonce")
            .withState("nonceHorizon")
            // Names that outlast a loss of history.
            .withState("requestEnd")
            .withState("newestRequestEnd")
            .withMessage(TimelineReportEncoder.TEMPLATE_ID)
            .withMessage(RequestsEndReportEncoder.TEMPLATE_ID)
            // Following an account.
            .withMessage(ResponseOfEncoder.TEMPLATE_ID)
            .withMessage(FollowedThroughEncoder.TEMPLATE_ID)
            // Amendments.
            .withMessage(AmendInstrumentEncoder.TEMPLATE_ID)
            .withMessage(AmendAccountEncoder.TEMPLATE_ID)
            .withMessage(AmendSessionEncoder.TEMPLATE_ID)
            .withMessage(InstrumentAmendedEncoder.TEMPLATE_ID)
            .withMessage(MarginQueryEncoder.TEMPLATE_ID)
            .withMessage(MarginReportEncoder.TEMPLATE_ID)
            .withState("instrument.amendments")
            .withState("instrument.feeRiseBps")
            .withState("instrument.finestLot")
            .withState("order.feeRiseBps")
            .withFields(InstrumentReportEncoder.TEMPLATE_ID, InstrumentReportEncoder.amendmentsEncodingOffset())
            // Market makers.
            .withMessage(MassQuoteEncoder.TEMPLATE_ID)
            .withMessage(QuoteAcceptedEncoder.TEMPLATE_ID)
            .withMessage(SetProtectionEncoder.TEMPLATE_ID)
            .withMessage(ProtectionTrippedEncoder.TEMPLATE_ID)
            .withMessage(CancelAfterEncoder.TEMPLATE_ID)
            .withState("protection")
            .withState("timer")
            .withState("expiry")
            .withState("safeguardRows")
            // Staff roles, fee tiers and sub-accounts.
            .withState("login.roles")
            .withState("account.feeTier")
            .withState("feeTier")
            .withState("subAccount")
            .withMessage(OpenSubAccountEncoder.TEMPLATE_ID)
            .withMessage(MoveFundsEncoder.TEMPLATE_ID)
            .withMessage(FeeTierReportEncoder.TEMPLATE_ID)
            .withMessage(SubAccountReportEncoder.TEMPLATE_ID)
            .withMessage(SetRolesEncoder.TEMPLATE_ID)
            .withMessage(SetFeeTierEncoder.TEMPLATE_ID)
            .withMessage(SetAccountTierEncoder.TEMPLATE_ID)
            // FIX order entry.
            .withState("session.speaksFix")
            .withState("fixOrigin")
            .withMessage(FixRequestEncoder.TEMPLATE_ID)
            .withMessage(FixOrderReportEncoder.TEMPLATE_ID)
            .withMessage(OrderRenamedEncoder.TEMPLATE_ID)
            .withFields(ClearingLogonEncoder.TEMPLATE_ID, ClearingLogonEncoder.resetsEncodingOffset())
            .withFields(ClearingLogonAnsweredEncoder.TEMPLATE_ID, ClearingLogonAnsweredEncoder.originEncodingOffset())
            // A standby site.
            .withFields(TimelineStartedEncoder.TEMPLATE_ID, TimelineStartedEncoder.witnessesEncodingOffset())
            // Auctions.
            .withMessage(StartAuctionEncoder.TEMPLATE_ID)
            .withMessage(AuctionUpdateEncoder.TEMPLATE_ID)
            .withState("auction")
            .withFields(ListInstrumentEncoder.TEMPLATE_ID, ListInstrumentEncoder.auctionMillisEncodingOffset());

    private static final ClusterVersion FIVE = new ClusterVersion(5, 2)
            // Logons that come too late.
            .withFields(ClearingLogonEncoder.TEMPLATE_ID, ClearingLogonEncoder.firstUnseenEncodingOffset())
            .withFields(ClearingLogonAnsweredEncoder.TEMPLATE_ID, ClearingLogonAnsweredEncoder.barEncodingOffset())
            .withState("fixOrigin.logonSentMillis")
            .withState("fixOrigin.logonLagMillis")
            .withState("fixOrigin.overtakenLagMillis")
            .withState("fixOrigin.setBackBefore")
            .withState("fixOrigin.setBackMillis")
            // Telling an engine that resets of lost history.
            .withFields(ClearingResumeEncoder.TEMPLATE_ID, ClearingResumeEncoder.toldOfLossEncodingOffset())
            .withState("fixOrigin.firstLostReport")
            .withState("fixOrigin.toldOfLoss")
            .withState("recoveryNotice")
            // Replacing a stop that has been released.
            .withState("releasedStop")
            // Commands that overlap.
            .withFields(
                    SetInstrumentStatusEncoder.TEMPLATE_ID, SetInstrumentStatusEncoder.expectedStatusEncodingOffset())
            .withFields(AmendAccountEncoder.TEMPLATE_ID, AmendAccountEncoder.unchangedEncodingOffset())
            .withFields(AmendSessionEncoder.TEMPLATE_ID, AmendSessionEncoder.unchangedEncodingOffset())
            .withFields(SetLimitsEncoder.TEMPLATE_ID, SetLimitsEncoder.keepsLowerQuantityEncodingOffset())
            // An outage that venue time has missed.
            .withFields(TimelineStartedEncoder.TEMPLATE_ID, TimelineStartedEncoder.unmeasuredEncodingOffset())
            .withState("timeline.missedNanos")
            .withState("timeline.measured")
            .withState("timeline.stillBehind")
            // Icebergs in auctions.
            .withState("auction.hidden0")
            .withState("auction.hidden1")
            // What a fill was settled at.
            .withFields(OrderFilledEncoder.TEMPLATE_ID, OrderFilledEncoder.notionalEncodingOffset())
            // The order of deleveraging.
            .withFields(LiquidateEncoder.TEMPLATE_ID, LiquidateEncoder.lineEncodingOffset())
            .withState("holderInLine")
            // A parent's block.
            .withState("subAccount.blockedWithParent");

    private static final ClusterVersion SIX = new ClusterVersion(6, 2)
            // Queries that share a connection.
            .withMessage(GuestQueryEncoder.TEMPLATE_ID)
            .withMessage(FirstUseQueryEncoder.TEMPLATE_ID)
            // Receipts for FIX reports, and a FIX engine's clock that falls back.
            .withFields(
                    ReserveClearingNumberEncoder.TEMPLATE_ID, ReserveClearingNumberEncoder.confirmedEncodingOffset())
            .withFields(
                    ClearingLogonAnsweredEncoder.TEMPLATE_ID,
                    ClearingLogonAnsweredEncoder.firstUnconfirmedEncodingOffset())
            .withFields(ClearingResumeEncoder.TEMPLATE_ID, ClearingResumeEncoder.clockLossEncodingOffset())
            .withState("fixReceipt")
            // Final outcomes under a tag or a reference.
            .withMessage(ShedTaggedEncoder.TEMPLATE_ID)
            .withFields(RejectedEncoder.TEMPLATE_ID, RejectedEncoder.finalForTagEncodingOffset())
            .withFields(MoveFundsEncoder.TEMPLATE_ID, MoveFundsEncoder.referenceEncodingOffset())
            .withState("orderTag.renamedUnderSix")
            .withState("tagPage")
            .withState("tagHorizon")
            .withState("tagMemory")
            // Orders that may be older than their connection.
            .withMessage(HangUpEncoder.TEMPLATE_ID)
            .withFields(LoggedInEncoder.TEMPLATE_ID, LoggedInEncoder.afterCutEncodingOffset())
            .withState("login.hungUp")
            // Chosen leverage and isolated positions.
            .withMessage(SetLeverageEncoder.TEMPLATE_ID)
            .withMessage(LeverageReportEncoder.TEMPLATE_ID)
            .withState("marginChoice")
            // A limit on one account's position, and fees in fractions of a basis point.
            .withMessage(SetPositionLimitEncoder.TEMPLATE_ID)
            .withFields(ListInstrumentEncoder.TEMPLATE_ID, ListInstrumentEncoder.makerFeeDiscountEncodingOffset())
            .withFields(AmendInstrumentEncoder.TEMPLATE_ID, AmendInstrumentEncoder.makerFeeDiscountEncodingOffset())
            .withFields(InstrumentAmendedEncoder.TEMPLATE_ID, InstrumentAmendedEncoder.makerFeeDiscountEncodingOffset())
            .withFields(InstrumentReportEncoder.TEMPLATE_ID, InstrumentReportEncoder.makerFeeDiscountEncodingOffset())
            .withFields(SetFeeTierEncoder.TEMPLATE_ID, SetFeeTierEncoder.spotMakerDiscountEncodingOffset())
            .withFields(FeeTierReportEncoder.TEMPLATE_ID, FeeTierReportEncoder.spotMakerDiscountEncodingOffset())
            .withState("instrument.makerFeeDiscount")
            .withState("instrument.takerFeeDiscount")
            .withState("feeTier.spotMakerDiscount")
            .withState("feeTier.spotTakerDiscount")
            .withState("feeTier.perpetualMakerDiscount")
            .withState("feeTier.perpetualTakerDiscount")
            // Corrections.
            .withMessage(ReverseDepositEncoder.TEMPLATE_ID)
            .withMessage(BustTradeEncoder.TEMPLATE_ID)
            // The backstop.
            .withMessage(SetBackstopEncoder.TEMPLATE_ID)
            .withMessage(SetFundCapEncoder.TEMPLATE_ID)
            .withMessage(BackstopReportEncoder.TEMPLATE_ID)
            .withState("backstop")
            // Attached and trailing stops.
            .withFields(ExtendedOrderEncoder.TEMPLATE_ID, ExtendedOrderEncoder.attachToEncodingOffset())
            .withFields(ExtendedOrderAcceptedEncoder.TEMPLATE_ID, ExtendedOrderAcceptedEncoder.attachToEncodingOffset())
            .withFields(OrderReportEncoder.TEMPLATE_ID, OrderReportEncoder.attachToEncodingOffset())
            .withState("attachedOrder")
            .withState("peak")
            .withState("safeguardRows.mostAttached")
            // Witnesses that follow the lead to the other site.
            .withMessage(MoveWitnessesEncoder.TEMPLATE_ID)
            // Books that are held after a loss of records, or while the clocks are in doubt.
            .withMessage(ConfirmAccessEncoder.TEMPLATE_ID)
            .withState("venue.accessUnconfirmed")
            .withState("venue.clocksInDoubt")
            .withState("instrument.awaitsClocks");

    private static final ClusterVersion SEVEN = new ClusterVersion(7, 2)
            // The mark at which a position has been valued.
            .withFields(PositionReportEncoder.TEMPLATE_ID, PositionReportEncoder.markPriceEncodingOffset())
            // The back office's transfers.
            .withFields(DepositEncoder.TEMPLATE_ID, DepositEncoder.unlessEncodingOffset())
            .withFields(WithdrawEncoder.TEMPLATE_ID, WithdrawEncoder.unlessEncodingOffset())
            .withFields(ReverseDepositEncoder.TEMPLATE_ID, ReverseDepositEncoder.unlessEncodingOffset())
            .withFields(BustTradeEncoder.TEMPLATE_ID, BustTradeEncoder.unlessEncodingOffset())
            .withState("debt")
            .withState("similarTransfer.shape")
            // A liquidation that an operator has rejected.
            .withState("sparedAccount")
            // The risk replica that leads.
            .withFields(RiskAliveEncoder.TEMPLATE_ID, RiskAliveEncoder.stateTimeEncodingOffset())
            // An isolated position's own margin.
            .withState("marginChoice.own")
            .withState("marginChoice.reserve")
            // Stops.
            .withState("stop.whole")
            .withState("stop.fixed")
            .withState("stop.unfinished")
            // A FIX request that has overtaken a repeat.
            .withState("fixReceipt.owesBefore")
            // Busts, delistings and feeds.
            .withState("borneLoss")
            .withState("instrument.clearedAccounts")
            .withState("instrument.tooFewFeeds");

    public static final ClusterVersions ALL = new ClusterVersions(new ClusterVersion(3, 2), FOUR, FIVE, SIX, SEVEN);

    private KnownVersions() {}
}
