package meridian.reference.model;

import static meridian.reference.model.Requests.OPERATORS;
import static meridian.reference.model.Requests.PRICE_SOURCES;
import static meridian.reference.model.Requests.TRADERS;

import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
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
import meridian.protocol.sbe.ClearingLogonDecoder;
import meridian.protocol.sbe.ClearingResumeDecoder;
import meridian.protocol.sbe.ConfirmAccessDecoder;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.DisableSessionDecoder;
import meridian.protocol.sbe.DiskReportDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FinaliseVersionDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.FreezeWithdrawalsDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.GenesisDecoder;
import meridian.protocol.sbe.HangUpDecoder;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.ListAssetDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.LoginDecoder;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.MoveFundsDecoder;
import meridian.protocol.sbe.MoveWitnessesDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.NodeAliveDecoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.OpenAccountDecoder;
import meridian.protocol.sbe.OpenClearingSessionDecoder;
import meridian.protocol.sbe.OpenSessionDecoder;
import meridian.protocol.sbe.OpenSubAccountDecoder;
import meridian.protocol.sbe.PrepareRollbackDecoder;
import meridian.protocol.sbe.ProceedDecoder;
import meridian.protocol.sbe.ProvenLoginDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.ReplaceStopDecoder;
import meridian.protocol.sbe.ReserveClearingNumberDecoder;
import meridian.protocol.sbe.ReverseDepositDecoder;
import meridian.protocol.sbe.RiskAliveDecoder;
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
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.StartAuctionDecoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedDecoder;
import meridian.protocol.sbe.WithdrawDecoder;
import org.agrona.DirectBuffer;

/**
 * The exchange of docs/rules.md, written from that page alone and as plainly as possible. It shares only the wire schema
 * with the core, so where the two give the same bytes, both are very likely right.
 */
public final class Exchange implements RecordHandler {
    final Venue venue = new Venue();

    private final Payload payload = new Payload();
    private final RejectionVotes votes = new RejectionVotes();
    private final Outputs outputs;
    private final Requests requests;
    private final Cancelling cancelling;
    private final Membership membership;
    private final Clearing clearing;
    private final Governance governance;
    private final Liquidation liquidation;
    private final Delisting delisting;
    private final Prices prices;
    private final Protections protections;
    private final Timers timers;
    private final Auctions auctions;
    private final Holds holds;
    private final FollowUp followUp;

    public Exchange(OutputHandler handler) {
        outputs = new Outputs(venue, handler);
        OpenOrders openOrders = new OpenOrders(venue);
        cancelling = new Cancelling(venue, outputs, openOrders);
        venue.attachments.cancelWith(cancelling);
        Settlement settlement = new Settlement(venue, outputs, openOrders);
        protections = new Protections(venue, outputs, cancelling);
        timers = new Timers(venue, outputs, cancelling, protections);
        Matching matching = new Matching(venue, outputs, cancelling, settlement, protections);
        Trading trading = new Trading(venue, outputs, openOrders, cancelling, matching);
        Stops stops = new Stops(venue, outputs, openOrders, cancelling, trading);
        OrderChanges changes = new OrderChanges(venue, outputs, cancelling, trading, stops);
        auctions = new Auctions(venue, outputs, cancelling, matching, settlement);
        holds = new Holds(venue, auctions);
        followUp = new FollowUp(venue, cancelling, stops, auctions);
        Rollback rollback = new Rollback(venue, followUp, protections, timers);
        prices = new Prices(venue, outputs, cancelling);
        membership = new Membership(venue, outputs, cancelling);
        clearing = new Clearing(venue, outputs);
        governance = new Governance(venue, outputs, cancelling, rollback);
        liquidation = new Liquidation(venue, outputs, cancelling, matching, settlement);
        delisting = new Delisting(venue, cancelling, settlement, liquidation);

        Markets markets = new Markets(venue, auctions, delisting);
        Transfers transfers = new Transfers(venue, outputs);

        FixRequests fix = new FixRequests(venue, payload, outputs);
        StaffRoles roles = new StaffRoles(venue);
        requests = new Requests(venue, outputs, changes, timers, fix, roles);
        requests.on(new NewOrderDecoder(), TRADERS, trading::newOrder);
        requests.on(new CancelOrderDecoder(), TRADERS, changes::cancel);
        requests.on(new ReplaceOrderDecoder(), TRADERS, changes::replace);
        requests.on(new MassCancelDecoder(), TRADERS, changes::massCancel);
        requests.on(new ChangeCredentialDecoder(), OPERATORS, membership::changeCredential);
        requests.on(new DisableSessionDecoder(), OPERATORS, membership::disable);
        requests.thenDone(new ListAssetDecoder(), OPERATORS, markets::listAsset);
        requests.thenDone(new ListInstrumentDecoder(), OPERATORS, markets::listInstrument);
        requests.thenDone(new SetInstrumentStatusDecoder(), OPERATORS, markets::setStatus);
        requests.thenDone(new SetFeedsDecoder(), OPERATORS, markets::setFeeds);
        requests.thenDone(new SetLimitsDecoder(), OPERATORS, markets::setLimits);
        requests.thenDone(new SetCapacityDecoder(), OPERATORS, markets::setCapacity);
        requests.thenDone(new SetRetentionDecoder(), OPERATORS, venue.disks::setRetention);
        requests.thenDone(new OpenAccountDecoder(), OPERATORS, membership::openAccount);
        requests.thenDone(new OpenSessionDecoder(), OPERATORS, membership::openSession);
        requests.thenDone(new OpenClearingSessionDecoder(), OPERATORS, clearing::openSession);
        requests.thenDone(new SetSenderCompIdDecoder(), OPERATORS, clearing::setSenderCompId);
        requests.thenDone(new BlockAccountDecoder(), OPERATORS, membership::block);
        requests.thenDone(new DepositDecoder(), OPERATORS, transfers::deposit);
        requests.thenDone(new WithdrawDecoder(), OPERATORS, transfers::withdraw);
        requests.thenDone(new FundInsuranceDecoder(), OPERATORS, transfers::fundInsurance);
        requests.thenDone(new FreezeWithdrawalsDecoder(), OPERATORS, transfers::freeze);
        requests.thenDone(new ActivateDecoder(), OPERATORS, governance::activate);
        requests.thenDone(new SetVersionDecoder(), OPERATORS, governance::setVersion);
        requests.thenDone(new FinaliseVersionDecoder(), OPERATORS, governance::finaliseVersion);
        requests.thenDone(new SetWitnessDecoder(), OPERATORS, governance::setWitness);
        requests.on(new IndexPriceDecoder(), PRICE_SOURCES, prices::indexPrice);

        requests.fromVersion(4);
        requests.thenDone(new PrepareRollbackDecoder(), OPERATORS, request -> rollback.prepare());
        requests.on(
                new ExtendedOrderDecoder(),
                TRADERS,
                new ExtendedOrders(venue, outputs, openOrders, trading, stops)::accept);
        requests.on(new ReplaceStopDecoder(), TRADERS, changes::replace);
        requests.on(new CancelAccountOrderDecoder(), TRADERS, changes::cancel);
        requests.on(new ReplaceAccountOrderDecoder(), TRADERS, changes::replace);
        requests.on(
                new MassQuoteDecoder(),
                TRADERS,
                new MassQuotes(venue, payload, outputs, openOrders, cancelling, trading)::quote);
        requests.on(new SetProtectionDecoder(), TRADERS, protections::set);
        requests.on(new CancelAfterDecoder(), TRADERS, timers::set);
        Amendments amendments = new Amendments(venue, outputs, markets);
        requests.thenDone(new AmendInstrumentDecoder(), OPERATORS, amendments::amendInstrument);
        requests.thenDone(new AmendAccountDecoder(), OPERATORS, amendments::amendAccount);
        requests.thenDone(new AmendSessionDecoder(), OPERATORS, amendments::amendSession);
        requests.thenDone(new StartAuctionDecoder(), OPERATORS, auctions::start);
        requests.on(new FixRequestDecoder(), TRADERS, (session, request) -> fix.answer(session));
        requests.thenDone(new OnceDecoder(), TRADERS, once -> venue.requireFinal(4));
        requests.on(new SetRolesDecoder(), OPERATORS, (sender, request) -> {
            roles.set(sender, request);
            outputs.done(sender);
        });
        requests.thenDone(new SetFeeTierDecoder(), OPERATORS, venue.fees::define);
        requests.thenDone(new SetAccountTierDecoder(), OPERATORS, venue.fees::assign);
        SubAccounts subAccounts = new SubAccounts(venue, outputs, membership);
        requests.thenDone(new OpenSubAccountDecoder(), OPERATORS, subAccounts::open);
        requests.on(new MoveFundsDecoder(), TRADERS, subAccounts::moveFunds);

        requests.fromVersion(6);
        requests.thenDone(new SetPositionLimitDecoder(), OPERATORS, venue.leverages::setLimit);
        Corrections corrections = new Corrections(venue, outputs, transfers, settlement, cancelling);
        requests.thenDone(new ReverseDepositDecoder(), OPERATORS, corrections::reverse);
        requests.thenDone(new BustTradeDecoder(), OPERATORS, corrections::bust);
        requests.thenDone(new SetBackstopDecoder(), OPERATORS, venue.backstop::enrol);
        requests.thenDone(new SetFundCapDecoder(), OPERATORS, request -> venue.backstop.setCap(request, outputs));
        requests.on(new SetLeverageDecoder(), TRADERS, (session, request) -> {
            venue.leverages.set(session.account, request);
            outputs.done(session);
        });
        requests.thenDone(new ConfirmAccessDecoder(), OPERATORS, request -> holds.confirmAccess());
    }

    @Override
    public void onRecord(
            long sequence, long timeNanos, RecordKind kind, int writerId, DirectBuffer buffer, int offset, int length) {
        venue.sequence = sequence;
        long gapNanos = timeNanos - venue.nowNanos;
        venue.nowNanos = timeNanos;
        liquidation.onGapBetweenRecords(gapNanos);
        governance.onGapBetweenRecords(gapNanos);
        auctions.onGapBetweenRecords(gapNanos);
        payload.wrap(buffer, offset, length, venue.version);
        cancelling.onRecord();
        venue.fixMessage = null;
        Session session = venue.sessions.get(writerId);
        boolean ofTheSequencers = kind == RecordKind.SERVICE && writerId == 0;
        boolean actedOn = ofTheSequencers || kind == RecordKind.LOGIN || kind == RecordKind.LOGOUT;
        try {
            boolean begins = ofTheSequencers && payload.template() == TimelineStartedDecoder.TEMPLATE_ID;
            venue.isRejected = votes.reject(
                    venue, begins ? payload.read(new TimelineStartedDecoder()).timelineId() : venue.timelineId);
            venue.countIf(venue.isRejected && actedOn, Case.REJECTED_RECORD_IS_READ);
            if (venue.isRejected && !(actedOn && venue.version >= 5)) {
                passOver(kind, writerId, session);
            } else if (kind == RecordKind.TICK) {
                if (length == 0) {
                    timers.setMissed(0);
                    holds.onEmptyTick();
                }
                onTick();
            } else if (kind == RecordKind.SERVICE) {
                onService(writerId);
            } else if (session != null) {
                onSessionRecord(kind, session);
            }
        } catch (Rejection rejection) {
            // Any other record that fails a check is ignored: there is nobody to tell.
            if (kind == RecordKind.REQUEST) {
                outputs.rejected(session, rejection);
            }
        }
        if ((kind == RecordKind.REQUEST || kind == RecordKind.LOGIN) && session != null && !venue.isRejected) {
            venue.attachments.afterRequest(session);
        }
        venue.attachments.review();
        if (venue.firstTriggered != null) {
            followUp.afterTriggering(venue.firstTriggered);
            venue.firstTriggered = null;
        }
        protections.afterRecord();
        venue.leverages.afterRecord();
        venue.memory.afterRecord();
        if (session == null || session.account == null) {
            venue.forgetTrust();
        }
    }

    /** Something to show the sequence to first. It must have had the votes that reject a record before the model has that record. */
    public RecordHandler votes() {
        return votes;
    }

    /** Something to show records to shortly before they are applied, which then takes less time. */
    public ReadAhead readAhead() {
        return new ReadAhead(venue);
    }

    /** One side of a book in priority; empty if the instrument is not listed. */
    public List<RestingOrder> book(int instrumentId, Side side) {
        if (!venue.instruments.containsKey(instrumentId)) {
            return List.of();
        }
        return venue.instrument(instrumentId).side(side).first(Integer.MAX_VALUE).stream()
                .map(order -> new RestingOrder(order.id, order.price, order.shown))
                .toList();
    }

    /** By asset ID, deposits less withdrawals less all the money that can be found. Empty if money is conserved. */
    public Map<Integer, Long> missingMoney() {
        return Audit.missingMoney(venue);
    }

    /** By asset ID, how much more could be withdrawn than the venue holds. Empty if it is solvent. */
    public Map<Integer, Long> unbackedMoney() {
        return Audit.unbackedMoney(venue);
    }

    /** 0 before the first timeline. */
    public long footprintBytes() {
        return venue.memory.footprint();
    }

    /** Whether the witnesses have voted to reject the record that was applied last. */
    public boolean rejectedLastRecord() {
        return venue.isRejected;
    }

    public long timelineId() {
        return venue.timelineId;
    }

    public Set<Integer> witnesses() {
        return Set.copyOf(venue.witnesses);
    }

    public long timesReached(Case reached) {
        return venue.caseCounts[reached.ordinal()];
    }

    private void onTick() {
        venue.tags.onTick();
        timers.clearVoidOrders();
        cancelling.onTick();
        auctions.onTick();
        followUp.round();
        delisting.onTick();
        liquidation.onTick();
        venue.attachments.review();
        venue.firstTriggered = null;
    }

    private void onProceed() {
        followUp.onProceed();
        venue.firstTriggered = null;
    }

    private void passOver(RecordKind kind, int writerId, Session session) {
        boolean ofANode = kind == RecordKind.SERVICE && Numbers.between(writerId, 1, Numbers.MAX_SMALL_ID);
        if (venue.version >= 7 && kind == RecordKind.TICK) {
            liquidation.onRejected(-1);
        } else if (venue.version >= 7 && ofANode && payload.template() == LiquidateDecoder.TEMPLATE_ID) {
            liquidation.onRejected(payload.read(new LiquidateDecoder()).accountId());
        }
        if (kind == RecordKind.REQUEST && session != null) {
            session.requests++;
            throw new Rejection(RejectReason.RejectedByOperator, 0);
        }
    }

    private void onSessionRecord(RecordKind kind, Session session) {
        if (kind == RecordKind.REQUEST) {
            session.requests++;
            requests.perform(session, payload);
        } else if (kind == RecordKind.LOGOUT) {
            session.hungUp |=
                    venue.finalVersion >= 6 && session.loggedIn && payload.isWhole(HangUpDecoder.TEMPLATE_ID, 0);
            membership.logOut(session);
        } else if (payload.template() == LoginDecoder.TEMPLATE_ID) {
            LoginDecoder login = payload.read(new LoginDecoder());
            membership.logIn(session, login.token(), true, login.timelineId());
        } else if (payload.template() == ProvenLoginDecoder.TEMPLATE_ID) {
            ProvenLoginDecoder login = payload.read(new ProvenLoginDecoder());
            boolean passwordStands = login.passwordMark() == session.passwordMark;
            venue.count(passwordStands ? Case.LOGIN_WITH_ITS_PASSWORD : Case.LOGIN_WITH_ANOTHER_PASSWORD);
            membership.logIn(session, login.token(), passwordStands, login.timelineId());
        }
    }

    /** Section 9, "Timelines". */
    private void startTimeline(TimelineStartedDecoder started) {
        if (started.timelineId() != 0 && started.timelineId() != venue.timelineId) {
            venue.count(Case.TIMELINE_STARTED);
            venue.timelineId = started.timelineId();
            venue.sessions.values().forEach(session -> session.outdated = session.loggedIn);
            if (!venue.isRejected) {
                venue.sessions.values().forEach(venue.memory::endRequests);
            }
            if (!venue.isRejected && venue.finalVersion < 6) {
                timers.onTimelineStarted(started.unmeasured());
            }
            prices.onTimelineStarted();
            clearing.onTimelineStarted(started.cause());
            venue.hasLostRecords |= started.cause() == TimelineCause.Promoted
                    || started.cause() == TimelineCause.Restored
                    || started.cause() == TimelineCause.RecordsGivenUp;
            boolean says = !venue.isRejected
                    && venue.finalVersion >= 5
                    && payload.blockLength() >= TimelineStartedDecoder.BLOCK_LENGTH;
            venue.isTimelineMeasured = says && started.unmeasured() == Flag.No;
            venue.timelineStartNanos = venue.nowNanos;
            timers.setMissed(
                    says && started.unmeasured() == Flag.Yes && venue.finalVersion < 6
                            ? Math.min(Math.max(0, started.missedNanos()), 1L << 60)
                            : 0);
            if (venue.finalVersion >= 6) {
                boolean promotionCounts = started.cause() == TimelineCause.Promoted && venue.version >= 7;
                venue.countIf(promotionCounts, Case.PROMOTION_LEAVES_ACCESS_UNCONFIRMED);
                if (started.cause() == TimelineCause.Restored
                        || started.cause() == TimelineCause.RecordsGivenUp
                        || promotionCounts) {
                    holds.afterALoss();
                }
                if (says && started.unmeasured() == Flag.Yes) {
                    holds.doubtTheClocks();
                }
            }
            if (started.cause() == TimelineCause.Promoted
                    && venue.version >= 4
                    && payload.blockLength() >= TimelineStartedDecoder.unmeasuredEncodingOffset()) {
                promote(started);
            }
        }
    }

    private void promote(TimelineStartedDecoder started) {
        venue.count(Case.SITE_PROMOTED);
        governance.replaceWitnesses(started::witnesses);
        holds.closeBooks();
    }

    private void onService(int nodeId) {
        if (nodeId == 0 && payload.template() == TimelineStartedDecoder.TEMPLATE_ID) {
            startTimeline(payload.read(new TimelineStartedDecoder()));
        }
        if (!Numbers.between(nodeId, 1, Numbers.MAX_SMALL_ID)) {
            return;
        }
        switch (payload.template()) {
            case GenesisDecoder.TEMPLATE_ID -> governance.genesis(payload.read(new GenesisDecoder()));
            case NodeAliveDecoder.TEMPLATE_ID -> governance.nodeAlive(nodeId, payload.read(new NodeAliveDecoder()));
            case DiskReportDecoder.TEMPLATE_ID -> governance.diskReport(nodeId, payload.read(new DiskReportDecoder()));
            case MoveWitnessesDecoder.TEMPLATE_ID -> governance.moveWitnesses(payload.read(new MoveWitnessesDecoder()));
            case ProceedDecoder.TEMPLATE_ID -> onProceed();
            case RiskAliveDecoder.TEMPLATE_ID ->
                liquidation.onRiskAlive(payload.read(new RiskAliveDecoder()).seenTime());
            case LiquidateDecoder.TEMPLATE_ID -> liquidation.onProposal(payload.read(new LiquidateDecoder()));
            case ReserveClearingNumberDecoder.TEMPLATE_ID ->
                clearing.reserveNumber(payload.read(new ReserveClearingNumberDecoder()));
            case ClearingLogonDecoder.TEMPLATE_ID -> clearing.logOn(payload.read(new ClearingLogonDecoder()));
            case ClearingResumeDecoder.TEMPLATE_ID -> clearing.resume(payload.read(new ClearingResumeDecoder()));
            default -> {
                // Fences, snapshot markers and actions on nodes change no output.
            }
        }
    }
}
