package meridian.core.view;

import static meridian.core.store.Table.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.core.state.Account;
import meridian.core.state.Accounts;
import meridian.core.state.Assets;
import meridian.core.state.ClearingSession;
import meridian.core.state.FeedPrices;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.Logins;
import meridian.core.state.MarginChoices;
import meridian.core.state.Position;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Symbols;
import meridian.core.state.Transfers;
import meridian.core.trading.Margin;
import meridian.core.trading.MarginRates;
import meridian.core.trading.Totals;
import meridian.protocol.Channel;
import meridian.protocol.sbe.Side;
import org.agrona.collections.LongLongConsumer;

/**
 * Questions that change nothing. Each checks the records it reads and throws {@link meridian.core.DamagedStateException}
 * rather than answer from a damaged one. What does not exist is null. Ask between records, not from an output handler.
 */
public abstract class ExchangeView {
    public static final int MAX_ASSET_ID = Assets.MAX_ID;
    public static final int MAX_INSTRUMENT_ID = Instruments.MAX_ID;

    private final State state;
    private final Margin margin;
    private final Audit audit;
    private final ControlView control;
    private final OwnOrders ownOrders;
    private final Session session;
    private final Account account;
    private final Position position;

    protected ExchangeView(State state, Margin margin) {
        this.state = state;
        this.margin = margin;
        this.audit = new Audit(state, margin);
        this.control = new ControlView(state);
        this.ownOrders = new OwnOrders(state);
        this.session = new Session(state.sessions);
        this.account = new Account(state.accounts);
        this.position = new Position(state.positions);
    }

    public final ControlView control() {
        return control;
    }

    public final OwnOrders ownOrders() {
        return ownOrders;
    }

    /** The fund's account, if there is one, and then the firms. */
    public final List<BackstopView> backstop() {
        return state.backstops.view();
    }

    public final int highestSessionId() {
        return state.sessions.highestRow();
    }

    public final int highestAccountId() {
        return state.accounts.highestRow();
    }

    public final int accounts() {
        return state.accounts.places.count();
    }

    /** The ID of each account in turn, for places from 1 to {@link #accounts}. Their order differs between copies. */
    public final int accountAt(int place) {
        return state.accounts.places.accountAt(place);
    }

    /** The number of the stream's latest message, or 0. */
    public final long lastNumber(Channel channel, int key) {
        return switch (channel) {
            case RESPONSE -> session.find(key) ? session.lastResponseNumber() : 0;
            case FEED ->
                state.instruments.exists(key) ? state.instruments.listed(key).lastFeedNumber() : 0;
            case CLEARING -> state.logins.exists(key) ? state.logins.lastClearingNumber(key) : 0;
        };
    }

    /** Grows whenever this copy of the core sets a credential, or disables or enables a session. It means nothing to any other copy. */
    public final long credentialsSet() {
        return state.logins.credentialsSet();
    }

    /** The firm of a Clearing session, or null for any other ID. */
    public final FirmView firmOf(int sessionId) {
        if (!state.sessions.isClearing(sessionId)) {
            return null;
        }
        ClearingSession row = new ClearingSession(state.clearingSessions);
        int firm = row.find(sessionId) ? row.firm() : sessionId;
        long unheardLoss = state.fixOrigins.firstLostReport(sessionId);
        long recentLoss = state.recoveryNotices.firstLostReport(sessionId);
        return new FirmView(
                firm,
                row.find(firm) ? row.lastReportNumber() : 0,
                lastNumber(Channel.CLEARING, firm),
                LongStream.of(unheardLoss, recentLoss)
                        .filter(first -> first != 0)
                        .min()
                        .orElse(0),
                state.recoveryNotices.told(sessionId));
    }

    public final SessionView session(int id) {
        Logins logins = state.logins;
        if (!session.find(id)) {
            return null;
        }
        logins.check(id);
        return new SessionView(
                id,
                session.kind(),
                session.account(),
                logins.credential(id),
                logins.epoch(id),
                logins.isLoggedIn(id),
                logins.gatewayId(id),
                logins.gatewayIncarnation(id),
                session.nextClientOrderId(),
                session.cancelsOnDisconnect(),
                session.ordersPerSecond(),
                session.burst(),
                session.isDisabled(),
                session.firmBps(),
                session.isReadOnly(),
                logins.keyNonce(id),
                logins.roles(id));
    }

    /** An account's sessions that are API keys, revoked or not, oldest first. */
    public final List<SessionView> apiKeys(int accountId) {
        List<SessionView> keys = new ArrayList<>();
        for (int id = account.find(accountId) ? account.firstSession() : 0;
                id != 0;
                id = state.logins.nextOfAccount(id)) {
            if (state.logins.keyNonce(id) != 0) {
                keys.add(session(id));
            }
        }
        return keys;
    }

    public final boolean hasAccount(int id) {
        return account.find(id);
    }

    /** Is 0 if there is no such account, or it has none. */
    public final int clearingFirmOf(int accountId) {
        return account.find(accountId) ? account.clearingSession() : 0;
    }

    /** In the order in which they were opened. */
    public final int[] sessionIdsOf(int accountId) {
        int firstId = account.find(accountId) ? account.firstSession() : 0;
        return IntStream.iterate(firstId, id -> id != 0, state.logins::nextOfAccount)
                .toArray();
    }

    public final AccountView account(int id) {
        if (!account.find(id)) {
            return null;
        }
        return new AccountView(
                id,
                account.clearingSession(),
                account.firstSession(),
                account.isBlocked(),
                account.areWithdrawalsFrozen(),
                account.openOrders(),
                account.maxOpenOrders(),
                account.maxIcebergs(),
                account.feeTier(),
                account.liquidationCount(),
                margin(id),
                balances(id),
                positions(id));
    }

    /** Null unless it is defined. */
    public final FeeTierView feeTier(int tier) {
        return state.feeTiers.view(tier);
    }

    /** 0 unless it is a sub-account. */
    public final int parentOf(int accountId) {
        return state.subAccounts.parentOf(accountId);
    }

    /** In ascending ID. */
    public final int[] subAccounts(int accountId) {
        return state.subAccounts.of(accountId).sorted().toArray();
    }

    /** Of its cross pool. */
    public final MarginView margin(int accountId) {
        if (!state.accounts.exists(accountId)) {
            return null;
        }
        Totals totals = margin.exact(accountId);
        long free = margin.isUnpriced(accountId) ? Math.min(0, totals.free()) : totals.free();
        return new MarginView(totals.equity(), totals.initial(), totals.maintenance(), free, totals.gross());
    }

    /** In ascending ID, and empty unless the account has chosen anything. */
    public final List<LeverageView> leverages(int accountId) {
        MarginChoices choices = state.choices;
        List<LeverageView> found = new ArrayList<>();
        int highest = choices.hasAny(accountId) ? state.instruments.highestRow() : -1;
        for (int id = MarginChoices.USUAL; id <= highest; id++) {
            int row = choices.rowOf(accountId, id);
            if (row != NONE) {
                MarginView pool = new MarginView(0, 0, 0, 0, 0);
                if (id != MarginChoices.USUAL && choices.isIsolated(row)) {
                    Totals totals = margin.isolated.exact(row);
                    pool = new MarginView(totals.equity(), totals.initial(), totals.maintenance(), 0, totals.gross());
                }
                found.add(new LeverageView(
                        id,
                        choices.isIsolated(row),
                        choices.leverage(row),
                        choices.positionLimit(row),
                        choices.margin(row),
                        choices.own(row),
                        pool));
            }
        }
        return found;
    }

    /** Is null unless the account has an exposure on that perpetual. The terms must be ones that it could be listed with. */
    public final AmendedMarginView amendedMargin(
            int accountId, int instrumentId, int maintenanceBps, long tierQuantity) {
        if (!hasAccount(accountId)) {
            return null;
        }
        state.visits++;
        if (!findPosition(accountId, instrumentId)) {
            return null;
        }
        Instrument perpetual = state.instruments.listed(instrumentId);
        int pool = state.choices.poolOf(accountId, instrumentId);
        long exposure = pool == MarginChoices.CROSS ? position.exposure() : margin.isolated.exposure(position);
        long more = MarginRates.maintenance(perpetual, maintenanceBps, tierQuantity, exposure)
                - MarginRates.maintenance(
                        perpetual, perpetual.maintenanceMarginBps(), perpetual.tierQuantity(), exposure);
        Totals totals = margin.exact(accountId, pool);
        return new AmendedMarginView(
                accountId, position.size(), totals.equity(), totals.maintenance(), totals.maintenance() + more);
    }

    /** In any of its pools. For an account that isolates nothing and has margin to spare, it visits no position. */
    public final boolean belowMaintenance(int accountId) {
        if (!account.find(accountId)) {
            return false;
        }
        return !margin.isHealthy(account)
                || (account.choosesMargin()
                        && leverages(accountId).stream()
                                .anyMatch(choice ->
                                        choice.pool().equity() < choice.pool().maintenance()));
    }

    /** From now on this copy tells of the margins that change, which costs it a few hundredths of its time. */
    public final MarginReader followMargins(MarginVisitor first) {
        return new MarginReader(state, margin, first);
    }

    @SuppressWarnings("ReferenceEquality")
    final boolean isOf(State other) {
        return state == other;
    }

    public final long positionSize(int accountId, int instrumentId) {
        return findPosition(accountId, instrumentId) ? position.size() : 0;
    }

    public final PositionView position(int accountId, int instrumentId) {
        if (!findPosition(accountId, instrumentId)) {
            return null;
        }
        Instrument perpetual = state.instruments.listed(instrumentId);
        return new PositionView(
                instrumentId,
                position.size(),
                position.cost(),
                position.paidFundingIndex(),
                position.buys(),
                position.sells(),
                position.unrealised(perpetual));
    }

    public final AssetView asset(int id) {
        Assets assets = state.assets;
        return assets.exists(id)
                ? new AssetView(
                        id, Symbols.text(assets.symbol(id)), assets.decimals(id), assets.supply(id), assets.fees(id))
                : null;
    }

    public final Transfers.Entry transfer(long reference) {
        return state.transfers.find(reference);
    }

    /** Whether they are for the whole venue. */
    public final boolean withdrawalsFrozen() {
        return state.venue.checked().areWithdrawalsFrozen();
    }

    public final long insuranceFund() {
        return state.venue.checked().insuranceFund();
    }

    /** What the venue could pay towards a bankruptcy beyond those that it has. It visits every account. */
    public final long cover() {
        return audit.cover();
    }

    public final int openOrders() {
        return state.openOrders.count();
    }

    /** The most orders that may be open. */
    public final int capacity() {
        return state.venue.checked().capacity();
    }

    /** How many index prices have ever been refused as suspect. */
    public final long suspectPrices() {
        long[] count = {0};
        state.pricing.forEach(id -> count[0] += state.pricing.suspectPrices(id));
        return count[0];
    }

    public final InstrumentView instrument(int id) {
        Instrument instrument = state.instruments.find(id);
        if (instrument == null) {
            return null;
        }
        return new InstrumentView(
                instrument.listing(state.assets.decimals(state.assets.check(instrument.quoteAsset()))),
                instrument.status(),
                instrument.rules().version(),
                instrument.indexPrice(),
                instrument.markPrice(),
                instrument.referencePrice(),
                instrument.fundingIndex(),
                !instrument.trustsIndex(state.venue.checked().lastTimeNanos()),
                instrument.openInterest(),
                state.pricing.suspectPrices(id),
                feeds(id),
                state.feedPrices.quorum(id),
                instrument.amendments());
    }

    private List<FeedView> feeds(int instrumentId) {
        int fresh = state.feedPrices.fresh(instrumentId, state.venue.lastTimeNanos());
        List<FeedView> feeds = new ArrayList<>();
        for (int place = 0; place < FeedPrices.PLACES; place++) {
            int feed = state.feedPrices.session(instrumentId, place);
            if (feed != 0) {
                feeds.add(new FeedView(feed, (fresh & (1 << place)) != 0));
            }
        }
        return feeds;
    }

    /** Whether a risk replica has looked at a recent state. If none has, perpetuals take only closing orders. */
    public final boolean riskIsCurrent() {
        return state.riskWatch.isCurrent();
    }

    /** 0 unless the instrument is a perpetual. */
    public final long markPrice(int instrumentId) {
        Instrument instrument = state.instruments.find(instrumentId);
        return instrument == null ? 0 : instrument.markPrice();
    }

    /** Visits one side of a book in priority. */
    public final void forEachOrder(int instrumentId, Side side, Consumer<OrderView> visitor) {
        forEachOrder(instrumentId, side, 0, Integer.MAX_VALUE, visitor);
    }

    /**
     * Visits a side piece by piece: whole levels behind a price (0 to start at the best), until it has seen {@code enough}
     * orders. Returns the price to go on from, or 0 if it reached the end.
     */
    public final long forEachOrder(
            int instrumentId, Side side, long behindPrice, int enough, Consumer<OrderView> visitor) {
        Instrument instrument = state.instruments.find(instrumentId);
        if (instrument == null) {
            return 0;
        }
        return state.books.forEachOrder(
                instrument,
                side,
                behindPrice,
                enough,
                order -> visitor.accept(new OrderView(
                        order.id(),
                        order.session(),
                        order.orderRef(),
                        side,
                        order.price(),
                        order.shown(),
                        order.open(),
                        order.joined())));
    }

    /** The best levels of one side of a book, best first. */
    public final List<LevelView> levels(int instrumentId, Side side, int maxLevels) {
        List<LevelView> levels = new ArrayList<>();
        forEachLevel(instrumentId, side, maxLevels, (price, quantity) -> levels.add(new LevelView(price, quantity)));
        return levels;
    }

    /** The same, for a reader of thousands. The visitor is given a price and a quantity. */
    public final void forEachLevel(int instrumentId, Side side, int maxLevels, LongLongConsumer visitor) {
        Instrument instrument = state.instruments.find(instrumentId);
        if (instrument != null) {
            state.books.forEachLevel(instrument.side(side), maxLevels, visitor);
        }
    }

    /** Visits every account, and for the margin asset every position. */
    public final Conservation conservation(int assetId) {
        return state.assets.exists(assetId) ? audit.conservation(assetId) : null;
    }

    /** It costs as much. */
    public final Solvency solvency(int assetId) {
        return state.assets.exists(assetId) ? audit.solvency(assetId) : null;
    }

    private boolean findPosition(int accountId, int instrumentId) {
        boolean inRange =
                accountId > 0 && accountId <= Accounts.MAX_ID && instrumentId > 0 && instrumentId <= MAX_INSTRUMENT_ID;
        return inRange && position.find(accountId, instrumentId).exists();
    }

    private List<BalanceView> balances(int account) {
        List<BalanceView> found = new ArrayList<>();
        for (int asset = state.balances.nextId(account, 0); asset != 0; asset = state.balances.nextId(account, asset)) {
            long balance = state.balances.balance(account, asset);
            long holds = balance - state.balances.unheld(account, asset);
            if (balance != 0 || holds != 0) {
                found.add(new BalanceView(asset, balance, holds));
            }
        }
        return found;
    }

    private List<PositionView> positions(int account) {
        List<PositionView> found = new ArrayList<>();
        for (int id = state.positions.nextId(account, 0); id != 0; id = state.positions.nextId(account, id)) {
            found.add(position(account, id));
        }
        return found;
    }
}
