package meridian.core;

import java.util.function.Function;
import java.util.function.Supplier;
import meridian.core.admin.AccountTerms;
import meridian.core.admin.Administration;
import meridian.core.admin.Amendments;
import meridian.core.admin.BackstopTerms;
import meridian.core.admin.ClearingFirms;
import meridian.core.admin.Control;
import meridian.core.admin.Corrections;
import meridian.core.admin.Markets;
import meridian.core.admin.Members;
import meridian.core.admin.RuleSwitch;
import meridian.core.admin.Staff;
import meridian.core.admin.Treasury;
import meridian.core.admin.VersionSwitch;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.trading.AccountOrders;
import meridian.core.trading.Cancels;
import meridian.core.trading.ExtendedEntry;
import meridian.core.trading.MassCancels;
import meridian.core.trading.MassQuotes;
import meridian.core.trading.OrderEntry;
import meridian.core.trading.QuoteProtection;
import meridian.core.trading.TimeLimits;
import meridian.core.trading.Trading;
import meridian.core.wire.CancelRequest;
import meridian.core.wire.Input;
import meridian.core.wire.OrderRequest;
import meridian.core.wire.ReplaceRequest;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.ActivateDecoder;
import meridian.protocol.sbe.AmendAccountDecoder;
import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.AmendSessionDecoder;
import meridian.protocol.sbe.BlockAccountDecoder;
import meridian.protocol.sbe.BustTradeDecoder;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.CancelAfterDecoder;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.ChangeCredentialDecoder;
import meridian.protocol.sbe.ConfirmAccessDecoder;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.DisableSessionDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FinaliseVersionDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.FreezeWithdrawalsDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.ListAssetDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.LoginDecoder;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.MoveFundsDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.OpenAccountDecoder;
import meridian.protocol.sbe.OpenClearingSessionDecoder;
import meridian.protocol.sbe.OpenSessionDecoder;
import meridian.protocol.sbe.OpenSubAccountDecoder;
import meridian.protocol.sbe.PrepareRollbackDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.ReplaceStopDecoder;
import meridian.protocol.sbe.ReverseDepositDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetAccountTierDecoder;
import meridian.protocol.sbe.SetBackstopDecoder;
import meridian.protocol.sbe.SetCapacityDecoder;
import meridian.protocol.sbe.SetFeeTierDecoder;
import meridian.protocol.sbe.SetFeedsDecoder;
import meridian.protocol.sbe.SetFundCapDecoder;
import meridian.protocol.sbe.SetInstrumentStatusDecoder;
import meridian.protocol.sbe.SetLeverageDecoder;
import meridian.protocol.sbe.SetLimitsDecoder;
import meridian.protocol.sbe.SetPositionLimitDecoder;
import meridian.protocol.sbe.SetProtectionDecoder;
import meridian.protocol.sbe.SetRetentionDecoder;
import meridian.protocol.sbe.SetRolesDecoder;
import meridian.protocol.sbe.SetSenderCompIdDecoder;
import meridian.protocol.sbe.SetVersionDecoder;
import meridian.protocol.sbe.SetWitnessDecoder;
import meridian.protocol.sbe.StartAuctionDecoder;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.WithdrawDecoder;

/** For each kind of request: the forms that it may have, who may send it, and what handles it. */
final class Routes {
    /** @param shortestBlock the length of its version-1 fields */
    private record Template(int shortestBlock, int longestBlock, int senders, Handler handler) {}

    @FunctionalInterface
    private interface Handler {
        RejectReason on(long clientOrderId);
    }

    private final Template[] templates = new Template[LoginDecoder.TEMPLATE_ID];
    private final Input input;
    private final State state;
    private final Ticket ticket;
    private final Session session;
    private final Responses responses;
    private final Treasury treasury;
    private final RuleSwitch ruleSwitch;
    private final VersionSwitch versionSwitch;
    private final OrderEntry entry;
    private final Cancels cancels;
    private final TimeLimits timeLimits;
    private final Staff staff;
    private final OrderRequest newOrder;
    private final CancelRequest cancel;
    private final ReplaceRequest replace;

    /** @param barred why the present request is rejected unless it cancels something, or null */
    Routes(
            Input input,
            State state,
            Ticket sender,
            Trading trading,
            Administration admin,
            Responses responses,
            FixRequests fix,
            OnceRequests once,
            Supplier<RejectReason> barred) {
        this.input = input;
        this.state = state;
        this.ticket = sender;
        this.session = sender.session;
        this.responses = responses;
        this.treasury = admin.treasury();
        this.ruleSwitch = admin.ruleSwitch();
        this.versionSwitch = admin.versionSwitch();
        this.entry = trading.entry();
        this.cancels = trading.cancels();
        this.timeLimits = trading.timeLimits();
        this.newOrder = input.bindRequest(OrderRequest::new);
        this.cancel = input.bindRequest(CancelRequest::new);
        this.replace = input.bindRequest(ReplaceRequest::new);
        route(
                FixRequestDecoder.TEMPLATE_ID,
                FixRequestDecoder.BLOCK_LENGTH,
                bit(SessionKind.Trader),
                withDone(fix, FixRequests::flaw));
        route(
                OnceDecoder.TEMPLATE_ID,
                OnceDecoder.BLOCK_LENGTH,
                bit(SessionKind.Trader),
                withDone(once, OnceRequests::checkVersion));
        routeTraders(trading.massCancels(), barred);
        routeTags(trading.extendedEntry(), trading.accountOrders());
        routeMakers(trading.massQuotes(), trading.protection());
        route(
                SetLeverageDecoder.TEMPLATE_ID,
                SetLeverageDecoder.BLOCK_LENGTH,
                bit(SessionKind.Trader),
                withDone(
                        input.bind(new SetLeverageDecoder()::wrap),
                        request -> trading.leverage().onSetLeverage(ticket.account, request)));
        this.staff = new Staff(input, state);
        routeMarkets(admin.markets());
        routeAccountTerms(admin.accountTerms());
        routeBackstop(admin.backstop());
        routeCorrections(admin.corrections());
        routeMembers(admin.members());
        routeAmendments(admin.amendments(), admin.members());
        routeFirms(admin.firms());
        routeTreasury();
        routeControl(admin.control());
        operator(
                ConfirmAccessDecoder.TEMPLATE_ID,
                ConfirmAccessDecoder.BLOCK_LENGTH,
                new ConfirmAccessDecoder()::wrap,
                request -> admin.holds().onConfirmAccess());
        routeExtended(
                IndexPriceDecoder.TEMPLATE_ID,
                IndexPriceDecoder.observedAtEncodingOffset(),
                IndexPriceDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator) | bit(SessionKind.PriceFeed),
                withDone(
                        input.bind(new IndexPriceDecoder()::wrap),
                        price -> trading.indexPrices().onIndexPrice(price, session)));
    }

    /** Returns null once it has sent the outcome, and otherwise the reason to reject the request. */
    RejectReason dispatch(long clientOrderId) {
        RejectReason refusal = checkForm();
        if (refusal == null && session.isOutdated() && input.observedAt() != 0) {
            return RejectReason.StaleIndex;
        }
        if (refusal == null && session.isOutdated() && mayRestOnLostRecords()) {
            return RejectReason.VenueRestarted;
        }
        return refusal != null
                ? refusal
                : templates[input.templateId()].handler().on(clientOrderId);
    }

    /** An operator names assets and accounts by IDs that it has read, and which may since have gone to others. */
    private boolean mayRestOnLostRecords() {
        return state.version.active() >= 7
                && session.kind() == SessionKind.Operator
                && state.timelines.anyFollowsALoss();
    }

    RejectReason checkForm() {
        if (!input.isWellFramed()) {
            return RejectReason.Malformed;
        }
        Template template = input.templateId() < templates.length ? templates[input.templateId()] : null;
        if (template == null) {
            return RejectReason.UnknownRequest;
        }
        if (!input.holds(template.shortestBlock())) {
            return RejectReason.Malformed;
        }
        if ((template.senders() & bit(session.kind())) == 0 || session.isReadOnly() || !staff.permits(session)) {
            return RejectReason.NotPermitted;
        }
        return input.templateId() == FixRequestDecoder.TEMPLATE_ID || input.isZeroFrom(template.longestBlock())
                ? null
                : RejectReason.FeatureNotActive;
    }

    private void routeTraders(MassCancels massCancels, Supplier<RejectReason> barred) {
        int traders = bit(SessionKind.Trader);

        MassCancelDecoder massCancel = input.bind(new MassCancelDecoder()::wrap);

        routeExtended(
                NewOrderDecoder.TEMPLATE_ID,
                NewOrderDecoder.displayQuantityEncodingOffset(),
                NewOrderDecoder.BLOCK_LENGTH,
                traders,
                id -> entry.onNewOrder(ticket, id, newOrder));
        route(
                CancelOrderDecoder.TEMPLATE_ID,
                CancelOrderDecoder.BLOCK_LENGTH,
                traders,
                id -> cancels.onCancel(ticket, id, cancel));
        route(
                ReplaceOrderDecoder.TEMPLATE_ID,
                ReplaceOrderDecoder.BLOCK_LENGTH,
                traders,
                id -> entry.onReplace(ticket, id, replace));
        ReplaceStopDecoder stop = input.bind(new ReplaceStopDecoder()::wrap);
        route(
                ReplaceStopDecoder.TEMPLATE_ID,
                ReplaceStopDecoder.BLOCK_LENGTH,
                traders,
                id -> entry.onReplace(ticket, id, replace, stop.triggerPrice()));
        routeExtended(
                MassCancelDecoder.TEMPLATE_ID,
                MassCancelDecoder.wholeAccountEncodingOffset(),
                MassCancelDecoder.BLOCK_LENGTH,
                traders,
                id -> massCancels.onMassCancel(session, id, massCancel, barred.get()));
    }

    private void routeTags(ExtendedEntry extendedEntry, AccountOrders accountOrders) {
        int traders = bit(SessionKind.Trader);
        ExtendedOrderDecoder order = input.bind(new ExtendedOrderDecoder()::wrap);
        routeExtended(
                ExtendedOrderDecoder.TEMPLATE_ID,
                ExtendedOrderDecoder.attachToEncodingOffset(),
                ExtendedOrderDecoder.BLOCK_LENGTH,
                traders,
                id -> {
                    if (order.triggerKind() == TriggerKind.Either) {
                        input.overwriteByte(
                                ExtendedOrderDecoder.triggerKindEncodingOffset(),
                                extendedEntry.chooseKind(order).value());
                    }
                    return extendedEntry.onOrder(ticket, id, newOrder, order);
                });
        CancelAccountOrderDecoder cancelAny = input.bind(new CancelAccountOrderDecoder()::wrap);
        route(
                CancelAccountOrderDecoder.TEMPLATE_ID,
                CancelAccountOrderDecoder.BLOCK_LENGTH,
                traders,
                id -> accountOrders.onCancel(ticket, id, cancelAny));
        ReplaceAccountOrderDecoder replaceAny = input.bind(new ReplaceAccountOrderDecoder()::wrap);
        route(
                ReplaceAccountOrderDecoder.TEMPLATE_ID,
                ReplaceAccountOrderDecoder.BLOCK_LENGTH,
                traders,
                id -> accountOrders.onReplace(ticket, id, replaceAny));
    }

    private void routeMakers(MassQuotes massQuotes, QuoteProtection protection) {
        int traders = bit(SessionKind.Trader);
        MassQuoteDecoder quote = input.bind(new MassQuoteDecoder()::wrap);
        templates[MassQuoteDecoder.TEMPLATE_ID] = new Template(
                MassQuoteDecoder.entriesEncodingOffset(),
                MassQuoteDecoder.BLOCK_LENGTH,
                traders,
                id -> massQuotes.onMassQuote(ticket, id, quote, input));
        route(
                SetProtectionDecoder.TEMPLATE_ID,
                SetProtectionDecoder.BLOCK_LENGTH,
                traders,
                withDone(
                        input.bind(new SetProtectionDecoder()::wrap),
                        request -> protection.onSetProtection(ticket.account, request)));
        route(
                CancelAfterDecoder.TEMPLATE_ID,
                CancelAfterDecoder.BLOCK_LENGTH,
                traders,
                withDone(
                        input.bind(new CancelAfterDecoder()::wrap),
                        request -> timeLimits.onCancelAfter(session, request.millis())));
    }

    private void routeMarkets(Markets markets) {
        operator(
                ListAssetDecoder.TEMPLATE_ID,
                ListAssetDecoder.BLOCK_LENGTH,
                new ListAssetDecoder()::wrap,
                markets::onListAsset);
        routeExtended(
                ListInstrumentDecoder.TEMPLATE_ID,
                bit(SessionKind.Operator),
                withDone(input.bind(new ListInstrumentDecoder()::wrap), markets::onListInstrument),
                ListInstrumentDecoder.observedAtEncodingOffset(),
                ListInstrumentDecoder.feedsEncodingOffset(),
                ListInstrumentDecoder.auctionMillisEncodingOffset(),
                ListInstrumentDecoder.makerFeeDiscountEncodingOffset(),
                ListInstrumentDecoder.BLOCK_LENGTH);
        operator(
                SetFeedsDecoder.TEMPLATE_ID,
                SetFeedsDecoder.BLOCK_LENGTH,
                new SetFeedsDecoder()::wrap,
                markets::onSetFeeds);
        routeExtended(
                SetLimitsDecoder.TEMPLATE_ID,
                SetLimitsDecoder.keepsLowerQuantityEncodingOffset(),
                SetLimitsDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                withDone(input.bind(new SetLimitsDecoder()::wrap), markets::onSetLimits));
        routeExtended(
                SetInstrumentStatusDecoder.TEMPLATE_ID,
                SetInstrumentStatusDecoder.expectedStatusEncodingOffset(),
                SetInstrumentStatusDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                withDone(input.bind(new SetInstrumentStatusDecoder()::wrap), markets::onSetStatus));
        operator(
                StartAuctionDecoder.TEMPLATE_ID,
                StartAuctionDecoder.BLOCK_LENGTH,
                new StartAuctionDecoder()::wrap,
                markets.auctions::onStartAuction);
    }

    private void routeAmendments(Amendments amendments, Members members) {
        routeExtended(
                AmendInstrumentDecoder.TEMPLATE_ID,
                AmendInstrumentDecoder.makerFeeDiscountEncodingOffset(),
                AmendInstrumentDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                withDone(input.bind(new AmendInstrumentDecoder()::wrap), amendments::onAmendInstrument));
        routeExtended(
                AmendAccountDecoder.TEMPLATE_ID,
                AmendAccountDecoder.unchangedEncodingOffset(),
                AmendAccountDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                withDone(input.bind(new AmendAccountDecoder()::wrap), members::onAmendAccount));
        routeExtended(
                AmendSessionDecoder.TEMPLATE_ID,
                AmendSessionDecoder.unchangedEncodingOffset(),
                AmendSessionDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                withDone(input.bind(new AmendSessionDecoder()::wrap), members::onAmendSession));
    }

    private void routeCorrections(Corrections corrections) {
        routeExtended(
                ReverseDepositDecoder.TEMPLATE_ID,
                ReverseDepositDecoder.unlessEncodingOffset(),
                ReverseDepositDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                withDone(
                        input.bind(new ReverseDepositDecoder()::wrap),
                        request -> corrections.onReverseDeposit(session.id(), request)));
        routeExtended(
                BustTradeDecoder.TEMPLATE_ID,
                BustTradeDecoder.unlessEncodingOffset(),
                BustTradeDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                withDone(
                        input.bind(new BustTradeDecoder()::wrap),
                        request -> corrections.onBustTrade(session.id(), request)));
    }

    private void routeBackstop(BackstopTerms terms) {
        operator(
                SetBackstopDecoder.TEMPLATE_ID,
                SetBackstopDecoder.BLOCK_LENGTH,
                new SetBackstopDecoder()::wrap,
                terms::onSetBackstop);
        operator(
                SetFundCapDecoder.TEMPLATE_ID,
                SetFundCapDecoder.BLOCK_LENGTH,
                new SetFundCapDecoder()::wrap,
                terms::onSetFundCap);
    }

    private void routeAccountTerms(AccountTerms terms) {
        routeExtended(
                SetFeeTierDecoder.TEMPLATE_ID,
                SetFeeTierDecoder.spotMakerDiscountEncodingOffset(),
                SetFeeTierDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                withDone(input.bind(new SetFeeTierDecoder()::wrap), terms::onSetFeeTier));
        operator(
                SetPositionLimitDecoder.TEMPLATE_ID,
                SetPositionLimitDecoder.BLOCK_LENGTH,
                new SetPositionLimitDecoder()::wrap,
                terms::onSetPositionLimit);
        operator(
                SetAccountTierDecoder.TEMPLATE_ID,
                SetAccountTierDecoder.BLOCK_LENGTH,
                new SetAccountTierDecoder()::wrap,
                terms::onSetAccountTier);
        operator(
                OpenSubAccountDecoder.TEMPLATE_ID,
                OpenSubAccountDecoder.BLOCK_LENGTH,
                new OpenSubAccountDecoder()::wrap,
                terms::onOpenSubAccount);
    }

    private void routeFirms(ClearingFirms firms) {
        operator(
                OpenClearingSessionDecoder.TEMPLATE_ID,
                OpenClearingSessionDecoder.BLOCK_LENGTH,
                new OpenClearingSessionDecoder()::wrap,
                firms::onOpenSession);
        operator(
                SetSenderCompIdDecoder.TEMPLATE_ID,
                SetSenderCompIdDecoder.BLOCK_LENGTH,
                new SetSenderCompIdDecoder()::wrap,
                firms::onSetSenderCompId);
    }

    private void routeMembers(Members members) {
        operator(
                OpenAccountDecoder.TEMPLATE_ID,
                OpenAccountDecoder.BLOCK_LENGTH,
                new OpenAccountDecoder()::wrap,
                members::onOpenAccount);
        routeExtended(
                OpenSessionDecoder.TEMPLATE_ID,
                bit(SessionKind.Operator),
                withDone(input.bind(new OpenSessionDecoder()::wrap), members::onOpenSession),
                OpenSessionDecoder.ordersOnlyEncodingOffset(),
                OpenSessionDecoder.readOnlyEncodingOffset(),
                OpenSessionDecoder.keyNonceEncodingOffset(),
                OpenSessionDecoder.BLOCK_LENGTH);
        ChangeCredentialDecoder change = input.bind(new ChangeCredentialDecoder()::wrap);
        route(
                ChangeCredentialDecoder.TEMPLATE_ID,
                ChangeCredentialDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                id -> members.onChangeCredential(session, id, change));
        DisableSessionDecoder disable = input.bind(new DisableSessionDecoder()::wrap);
        route(
                DisableSessionDecoder.TEMPLATE_ID,
                DisableSessionDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                id -> members.onDisableSession(session, id, disable));
        operator(
                BlockAccountDecoder.TEMPLATE_ID,
                BlockAccountDecoder.BLOCK_LENGTH,
                new BlockAccountDecoder()::wrap,
                members::onBlockAccount);
    }

    private void routeTreasury() {
        routeExtended(
                MoveFundsDecoder.TEMPLATE_ID,
                MoveFundsDecoder.referenceEncodingOffset(),
                MoveFundsDecoder.BLOCK_LENGTH,
                bit(SessionKind.Trader),
                withDone(input.bind(new MoveFundsDecoder()::wrap), request -> treasury.onMoveFunds(session, request)));
        routeExtended(
                DepositDecoder.TEMPLATE_ID,
                bit(SessionKind.Operator),
                withDone(input.bind(new DepositDecoder()::wrap), request -> treasury.onDeposit(session.id(), request)),
                DepositDecoder.referenceTextEncodingOffset(),
                DepositDecoder.unlessEncodingOffset(),
                DepositDecoder.BLOCK_LENGTH);
        routeExtended(
                WithdrawDecoder.TEMPLATE_ID,
                bit(SessionKind.Operator),
                withDone(
                        input.bind(new WithdrawDecoder()::wrap), request -> treasury.onWithdraw(session.id(), request)),
                WithdrawDecoder.referenceTextEncodingOffset(),
                WithdrawDecoder.unlessEncodingOffset(),
                WithdrawDecoder.BLOCK_LENGTH);
        routeExtended(
                FundInsuranceDecoder.TEMPLATE_ID,
                FundInsuranceDecoder.referenceTextEncodingOffset(),
                FundInsuranceDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                withDone(
                        input.bind(new FundInsuranceDecoder()::wrap),
                        request -> treasury.onFundInsurance(session.id(), request)));
        operator(
                FreezeWithdrawalsDecoder.TEMPLATE_ID,
                FreezeWithdrawalsDecoder.BLOCK_LENGTH,
                new FreezeWithdrawalsDecoder()::wrap,
                treasury::onFreezeWithdrawals);
    }

    private void routeControl(Control control) {
        operator(
                SetRolesDecoder.TEMPLATE_ID,
                SetRolesDecoder.BLOCK_LENGTH,
                new SetRolesDecoder()::wrap,
                request -> staff.onSetRoles(session.id(), request));

        operator(
                ActivateDecoder.TEMPLATE_ID,
                ActivateDecoder.BLOCK_LENGTH,
                new ActivateDecoder()::wrap,
                ruleSwitch::onActivate);
        operator(
                SetVersionDecoder.TEMPLATE_ID,
                SetVersionDecoder.BLOCK_LENGTH,
                new SetVersionDecoder()::wrap,
                versionSwitch::onSetVersion);
        operator(
                PrepareRollbackDecoder.TEMPLATE_ID,
                PrepareRollbackDecoder.BLOCK_LENGTH,
                new PrepareRollbackDecoder()::wrap,
                request -> versionSwitch.onPrepareRollback());
        operator(
                FinaliseVersionDecoder.TEMPLATE_ID,
                FinaliseVersionDecoder.BLOCK_LENGTH,
                new FinaliseVersionDecoder()::wrap,
                versionSwitch::onFinalise);
        routeExtended(
                SetWitnessDecoder.TEMPLATE_ID,
                SetWitnessDecoder.expectedCountEncodingOffset(),
                SetWitnessDecoder.BLOCK_LENGTH,
                bit(SessionKind.Operator),
                withDone(input.bind(new SetWitnessDecoder()::wrap), control::onSetWitness));
        operator(
                SetCapacityDecoder.TEMPLATE_ID,
                SetCapacityDecoder.BLOCK_LENGTH,
                new SetCapacityDecoder()::wrap,
                control::onSetCapacity);
        operator(
                SetRetentionDecoder.TEMPLATE_ID,
                SetRetentionDecoder.BLOCK_LENGTH,
                new SetRetentionDecoder()::wrap,
                control::onSetRetention);
    }

    private <D> void operator(
            int templateId, int blockLength, Input.Wrap<D> decoder, Function<D, RejectReason> handler) {
        route(templateId, blockLength, bit(SessionKind.Operator), withDone(input.bind(decoder), handler));
    }

    private void route(int templateId, int blockLength, int senders, Handler handler) {
        templates[templateId] = new Template(blockLength, blockLength, senders, handler);
    }

    /** For a message whose last field came after version 1 of the schema. */
    private void routeExtended(int templateId, int lastField, int blockLength, int senders, Handler handler) {
        routeExtended(templateId, senders, handler, lastField, blockLength);
    }

    /** @param lengths each that its block has had, from the first to the present one */
    private void routeExtended(int templateId, int senders, Handler handler, int... lengths) {
        templates[templateId] = new Template(lengths[0], lengths[lengths.length - 1], senders, clientOrderId -> {
            for (int next = 1; next < lengths.length; next++) {
                input.zeroIfAbsent(lengths[next - 1], lengths[next]);
            }
            return handler.on(clientOrderId);
        });
    }

    private <D> Handler withDone(D decoder, Function<D, RejectReason> handler) {
        return clientOrderId -> {
            RejectReason refusal = handler.apply(decoder);
            if (refusal == null) {
                responses.done(session, clientOrderId);
            }
            return refusal;
        };
    }

    private static int bit(SessionKind kind) {
        return 1 << kind.value();
    }
}
