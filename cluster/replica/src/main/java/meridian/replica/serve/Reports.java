package meridian.replica.serve;

import java.util.Arrays;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.state.FeeTiers;
import meridian.core.state.Transfers;
import meridian.core.view.AccountView;
import meridian.core.view.AmendedMarginView;
import meridian.core.view.AssetView;
import meridian.core.view.BalanceView;
import meridian.core.view.FeeTierView;
import meridian.core.view.FeedView;
import meridian.core.view.InstrumentView;
import meridian.core.view.LeverageView;
import meridian.core.view.Listing;
import meridian.core.view.NodeView;
import meridian.core.view.OwnOrderView;
import meridian.core.view.PositionView;
import meridian.core.view.SessionView;
import meridian.protocol.FeeRates;
import meridian.protocol.QueryLimits;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.AccountReportEncoder;
import meridian.protocol.sbe.AssetReportEncoder;
import meridian.protocol.sbe.BackstopReportEncoder;
import meridian.protocol.sbe.BalanceReportEncoder;
import meridian.protocol.sbe.FeeTierReportEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentReportEncoder;
import meridian.protocol.sbe.LeverageReportEncoder;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.MarginQueryDecoder;
import meridian.protocol.sbe.MarginReportEncoder;
import meridian.protocol.sbe.NodeReportEncoder;
import meridian.protocol.sbe.OrderReportEncoder;
import meridian.protocol.sbe.PositionReportEncoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.RequestsEndReportEncoder;
import meridian.protocol.sbe.SessionReportEncoder;
import meridian.protocol.sbe.SubAccountReportEncoder;
import meridian.protocol.sbe.TimelineReportEncoder;
import meridian.protocol.sbe.TransferReportEncoder;
import meridian.protocol.sbe.VenueReportEncoder;
import meridian.protocol.soup.Packets;

/** Writes the core's views into an answer. */
record Reports(Core core, Packets answer) {
    private static final int MAX_NODE_ID = 1023;

    void account(AccountView account) {
        answer.add(new AccountReportEncoder())
                .accountId(account.id())
                .blocked(flag(account.blocked()))
                .openOrders(account.openOrders())
                .maxOpenOrders(account.maxOpenOrders())
                .liquidationCount(account.liquidationCount())
                .equity(account.margin().equity())
                .initialMargin(account.margin().initial())
                .maintenanceMargin(account.margin().maintenance())
                .free(account.margin().free())
                .maxIcebergs(account.maxIcebergs())
                .withdrawalsFrozen(flag(account.withdrawalsFrozen() || core.withdrawalsFrozen()));
        feeTier(account.feeTier());
        if (core.parentOf(account.id()) != 0) {
            subAccount(account.id());
        }
        Arrays.stream(core.subAccounts(account.id())).forEach(this::subAccount);
        core.leverages(account.id()).forEach(this::leverage);
        for (BalanceView balance : account.balances()) {
            answer.add(new BalanceReportEncoder())
                    .assetId((short) balance.assetId())
                    .balance(balance.balance())
                    .holds(balance.holds());
        }
        for (PositionView position : account.positions()) {
            answer.add(new PositionReportEncoder())
                    .instrumentId((short) position.instrumentId())
                    .size(position.size())
                    .cost(position.cost())
                    .unrealised(position.unrealised())
                    .buys(position.buys())
                    .sells(position.sells())
                    .markPrice(core.markPrice(position.instrumentId()));
        }
    }

    void referenceData() {
        for (int id = 1; id <= Core.MAX_ASSET_ID; id++) {
            AssetView asset = core.asset(id);
            if (asset != null) {
                answer.add(new AssetReportEncoder())
                        .assetId((short) id)
                        .decimals((short) asset.decimals())
                        .symbol(asset.symbol());
            }
        }
        for (int id = 1; id <= Core.MAX_INSTRUMENT_ID; id++) {
            InstrumentView instrument = core.instrument(id);
            if (instrument != null) {
                instrument(instrument);
            }
        }
        timelines();
    }

    void apiKeys(int accountId) {
        core.apiKeys(accountId).forEach(this::session);
        timelines();
        for (int sessionId : core.sessionIdsOf(accountId)) {
            core.control()
                    .requestEnds(sessionId)
                    .forEach(end -> answer.add(new RequestsEndReportEncoder())
                            .sessionId(sessionId)
                            .timelineNumber(end.timeline())
                            .lastClientOrderId(end.lastClientOrderId()));
        }
    }

    private void timelines() {
        if (core.control().version().active() >= 4) {
            core.control()
                    .timelines()
                    .forEach(timeline -> answer.add(new TimelineReportEncoder())
                            .timeline(TimelineName.of(timeline.id()))
                            .firstSequence(timeline.firstSequence())
                            .startedAt(core.control().startedByTheClocksNanos(timeline))
                            .followsLoss(flag(core.control().followsALoss(timeline))));
        }
    }

    void session(SessionView session) {
        answer.add(new SessionReportEncoder())
                .sessionId(session.id())
                .kind(session.kind())
                .loggedIn(flag(session.loggedIn()))
                .accountId(session.accountId())
                .disabled(flag(session.disabled()))
                .readOnly(flag(session.readOnly()))
                .keyNonce(session.keyNonce())
                .cancelOnDisconnect(flag(session.cancelOnDisconnect()))
                .ordersPerSecond(session.ordersPerSecond())
                .burst(session.burst())
                .firmBps((short) session.firmBps())
                .roles(session.roles());
    }

    void order(OwnOrderView order) {
        answer.add(new OrderReportEncoder())
                .orderId(order.orderId())
                .sessionId(order.sessionId())
                .orderRef(order.orderRef())
                .instrumentId((short) order.instrumentId())
                .side(order.side())
                .status(order.status())
                .orderType(order.type())
                .timeInForce(order.timeInForce())
                .reduceOnly(flag(order.reduceOnly()))
                .price(order.price())
                .quantity(order.quantity())
                .openQuantity(order.openQuantity())
                .filledQuantity(order.filledQuantity())
                .filledValue(order.filledValue())
                .displayQuantity(order.displayQuantity())
                .triggerKind(order.conditions().triggerKind())
                .triggerSource(order.conditions().triggerSource())
                .triggerPrice(order.conditions().triggerPrice())
                .pairedWith(order.conditions().pairedWith())
                .expiresAt(order.conditions().expiresAt())
                .attachTo(order.conditions().attachTo())
                .trailingTrigger(order.conditions().trailingTrigger())
                .tag(order.tag());
    }

    void transfer(long reference) {
        Transfers.Entry entry = core.transfer(reference);
        if (entry != null) {
            answer.add(new TransferReportEncoder())
                    .reference(reference)
                    .kind(entry.transfer().kind())
                    .accountId(entry.transfer().accountId())
                    .assetId((short) entry.transfer().assetId())
                    .amount(entry.transfer().amount())
                    .sessionId(entry.sessionId())
                    .sequence(entry.sequence())
                    .time(entry.timeNanos());
        }
    }

    /** Returns why not, or null. */
    RefusalReason endangered(MarginQueryDecoder query) {
        if (query.maintenanceMarginBps() <= 0 || query.tierQuantity() <= 0) {
            return RefusalReason.InvalidField;
        }
        if (core.markPrice(query.instrumentId()) == 0) {
            return RefusalReason.UnknownInstrument;
        }
        for (int next = 0; next < QueryLimits.ACCOUNT_IDS_PER_ANSWER; next++) {
            AmendedMarginView account = core.amendedMargin(
                    query.firstAccountId() + next,
                    query.instrumentId(),
                    query.maintenanceMarginBps(),
                    query.tierQuantity());
            if (account != null && account.equity() < account.amendedMaintenance()) {
                answer.add(new MarginReportEncoder())
                        .accountId(account.accountId())
                        .size(account.size())
                        .equity(account.equity())
                        .maintenanceMargin(account.maintenance())
                        .amendedMaintenanceMargin(account.amendedMaintenance());
            }
        }
        return null;
    }

    void venue() {
        VenueReportEncoder report = answer.add(new VenueReportEncoder())
                .rules((short) core.control().rules())
                .insuranceFund(core.insuranceFund())
                .highestAccountId(core.highestAccountId())
                .highestSessionId(core.highestSessionId())
                .openOrders(core.openOrders())
                .capacity(core.capacity())
                .withdrawalsFrozen(flag(core.withdrawalsFrozen()));
        int[] witnesses = core.control().witnesses();
        for (int place = 0; place < witnesses.length; place++) {
            report.witnesses(place, (short) witnesses[place]);
        }
        for (int id = 1; id <= MAX_NODE_ID; id++) {
            NodeView node = core.control().node(id);
            if (node != null) {
                answer.add(new NodeReportEncoder())
                        .nodeId((short) id)
                        .live(flag(node.live()))
                        .oldestRules((short) node.oldestRules())
                        .newestRules((short) node.newestRules())
                        .lastAlive(node.lastAliveNanos());
            }
        }
        fees();
        IntStream.rangeClosed(1, FeeTiers.MAX_TIER).forEach(this::feeTier);
        core.backstop()
                .forEach(taker -> answer.add(new BackstopReportEncoder())
                        .amount(taker.limit())
                        .accountId(taker.accountId())
                        .isFund(flag(taker.isFund())));
    }

    private void leverage(LeverageView choice) {
        answer.add(new LeverageReportEncoder())
                .instrumentId((short) choice.instrumentId())
                .marginMode(choice.isolated() ? MarginMode.Isolated : MarginMode.Cross)
                .leverage(choice.leverage())
                .positionLimit(choice.positionLimit())
                .margin(choice.margin())
                .equity(choice.pool().equity())
                .initialMargin(choice.pool().initial())
                .maintenanceMargin(choice.pool().maintenance());
    }

    private void subAccount(int accountId) {
        answer.add(new SubAccountReportEncoder()).accountId(accountId).parentId(core.parentOf(accountId));
    }

    private void feeTier(int number) {
        FeeTierView tier = core.feeTier(number);
        if (tier != null) {
            answer.add(new FeeTierReportEncoder())
                    .tier((short) number)
                    .spotMakerBps(FeeRates.bps(tier.spotMakerRate()))
                    .spotMakerDiscount(FeeRates.discount(tier.spotMakerRate()))
                    .spotTakerBps(FeeRates.bps(tier.spotTakerRate()))
                    .spotTakerDiscount(FeeRates.discount(tier.spotTakerRate()))
                    .perpetualMakerBps(FeeRates.bps(tier.perpetualMakerRate()))
                    .perpetualMakerDiscount(FeeRates.discount(tier.perpetualMakerRate()))
                    .perpetualTakerBps(FeeRates.bps(tier.perpetualTakerRate()))
                    .perpetualTakerDiscount(FeeRates.discount(tier.perpetualTakerRate()));
        }
    }

    private void fees() {
        for (int id = 1; id <= Core.MAX_ASSET_ID; id++) {
            AssetView asset = core.asset(id);
            if (asset != null && asset.fees() != 0) {
                answer.add(new BalanceReportEncoder())
                        .assetId((short) id)
                        .balance(asset.fees())
                        .holds(0);
            }
        }
    }

    private void instrument(InstrumentView instrument) {
        Listing listing = instrument.listing();
        InstrumentReportEncoder report = answer.add(new InstrumentReportEncoder())
                .instrumentId((short) listing.instrumentId())
                .kind(listing.kind())
                .symbol(listing.symbol())
                .baseAssetId((short) listing.baseAssetId())
                .quoteAssetId((short) listing.quoteAssetId())
                .priceDecimals((short) listing.priceDecimals())
                .quantityDecimals((short) listing.quantityDecimals())
                .tickSize(listing.tickSize())
                .lotSize(listing.lotSize())
                .maxPrice(listing.maxPrice())
                .maxQuantity(listing.maxQuantity())
                .minNotional(listing.minNotional())
                .maxNotional(listing.maxNotional())
                .referencePrice(instrument.referencePrice())
                .bandBps((short) listing.bandBps())
                .makerFeeBps((short) listing.makerFeeBps())
                .takerFeeBps((short) listing.takerFeeBps())
                .makerFeeDiscount((byte) listing.makerFeeDiscount())
                .takerFeeDiscount((byte) listing.takerFeeDiscount())
                .initialMarginBps((short) listing.initialMarginBps())
                .maintenanceMarginBps((short) listing.maintenanceMarginBps())
                .liquidationFeeBps((short) listing.liquidationFeeBps())
                .fundingIntervalSeconds(listing.fundingIntervalSeconds())
                .indexTimeoutMillis(listing.indexTimeoutMillis())
                .status(instrument.status())
                .rules((short) instrument.rules())
                .indexPrice(instrument.indexPrice())
                .markPrice(instrument.markPrice())
                .fundingIndex(instrument.fundingIndex())
                .staleIndex(flag(instrument.staleIndex()))
                .indexStepBps((short) listing.indexStepBps())
                .tierQuantity(listing.tierQuantity())
                .maxOpenInterest(listing.maxOpenInterest())
                .impactNotional(listing.impactNotional())
                .openInterest(instrument.openInterest())
                .quorum((short) instrument.quorum())
                .amendments(instrument.amendments());
        int fresh = 0;
        for (int place = 0; place < InstrumentReportEncoder.feedsLength(); place++) {
            FeedView feed =
                    place < instrument.feeds().size() ? instrument.feeds().get(place) : new FeedView(0, false);
            report.feeds(place, feed.sessionId());
            fresh |= feed.fresh() ? 1 << place : 0;
        }
        report.freshFeeds((short) fresh);
    }

    private static Flag flag(boolean value) {
        return value ? Flag.Yes : Flag.No;
    }
}
