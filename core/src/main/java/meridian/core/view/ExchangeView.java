package meridian.core.view;

import static meridian.core.store.Table.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.core.state.Accounts;
import meridian.core.state.Assets;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.Logins;
import meridian.core.state.Orders;
import meridian.core.state.Positions;
import meridian.core.state.Sessions;
import meridian.core.state.State;
import meridian.core.state.Symbols;
import meridian.core.trading.Margin;
import meridian.protocol.Channel;
import meridian.protocol.sbe.Side;

/**
 * Questions that change nothing. Each checks the records it reads and throws {@link meridian.core.DamagedStateException}
 * rather than answer from a damaged one. What does not exist is null. Ask between records, not from an output handler.
 */
public abstract class ExchangeView {
    public static final int MAX_ASSET_ID = Assets.MAX_ID;
    public static final int MAX_INSTRUMENT_ID = Instruments.MAX_ID;

    private final State state;
    private final Margin margin;
    private final ControlView control;

    protected ExchangeView(State state, Margin margin) {
        this.state = state;
        this.margin = margin;
        this.control = new ControlView(state);
    }

    public final ControlView control() {
        return control;
    }

    public final int highestSessionId() {
        return state.sessions.highestRow();
    }

    public final int highestAccountId() {
        return state.accounts.highestRow();
    }

    /** The number of the stream's latest message, or 0. */
    public final long lastNumber(Channel channel, int key) {
        return switch (channel) {
            case RESPONSE -> state.sessions.exists(key) ? state.sessions.lastResponseNumber(key) : 0;
            case FEED ->
                state.instruments.exists(key) ? state.instruments.listed(key).lastFeedNumber() : 0;
            case CLEARING -> state.logins.exists(key) ? state.logins.lastReportNumber(key) : 0;
        };
    }

    /** Grows whenever this copy of the core sets a credential. It means nothing to any other copy. */
    public final long credentialsSet() {
        return state.logins.credentialsSet();
    }

    public final SessionView session(int id) {
        Sessions sessions = state.sessions;
        Logins logins = state.logins;
        if (!sessions.exists(id)) {
            return null;
        }
        logins.check(id);
        return new SessionView(
                id,
                sessions.kind(id),
                sessions.account(id),
                logins.credential(id),
                logins.epoch(id),
                logins.isLoggedIn(id),
                logins.gatewayId(id),
                logins.gatewayIncarnation(id),
                sessions.nextClientOrderId(id),
                sessions.cancelsOnDisconnect(id),
                sessions.ordersPerSecond(id),
                sessions.burst(id));
    }

    public final AccountView account(int id) {
        Accounts accounts = state.accounts;
        if (!accounts.exists(id)) {
            return null;
        }
        return new AccountView(
                id,
                accounts.clearingSession(id),
                accounts.firstSession(id),
                accounts.isBlocked(id),
                accounts.openOrders(id),
                accounts.maxOpenOrders(id),
                accounts.liquidationCount(id),
                margin(id),
                balances(id),
                positions(id));
    }

    public final MarginView margin(int accountId) {
        if (!state.accounts.exists(accountId)) {
            return null;
        }
        Margin.Totals totals = margin.exact(accountId);
        return new MarginView(totals.equity(), totals.initial(), totals.maintenance(), totals.free(), totals.gross());
    }

    /** Allocates nothing, and for an account with margin to spare visits no position. */
    public final boolean belowMaintenance(int accountId) {
        return state.accounts.exists(accountId) && margin.isBelowMaintenance(accountId);
    }

    public final long positionSize(int accountId, int instrumentId) {
        return state.positions.size(findPosition(accountId, instrumentId));
    }

    public final PositionView position(int accountId, int instrumentId) {
        int position = findPosition(accountId, instrumentId);
        if (position == NONE) {
            return null;
        }
        Positions positions = state.positions;
        Instrument perpetual = state.instruments.listed(instrumentId);
        return new PositionView(
                instrumentId,
                positions.size(position),
                positions.cost(position),
                positions.paidFundingIndex(position),
                positions.buys(position),
                positions.sells(position),
                positions.unrealised(position, perpetual));
    }

    public final AssetView asset(int id) {
        Assets assets = state.assets;
        return assets.exists(id)
                ? new AssetView(
                        id, Symbols.text(assets.symbol(id)), assets.decimals(id), assets.supply(id), assets.fees(id))
                : null;
    }

    public final long insuranceFund() {
        return state.venue.checked().insuranceFund();
    }

    public final InstrumentView instrument(int id) {
        Instrument instrument = state.instruments.find(id);
        if (instrument == null) {
            return null;
        }
        return new InstrumentView(
                instrument.listing(),
                instrument.status(),
                instrument.rules().version(),
                instrument.indexPrice(),
                instrument.markPrice(),
                instrument.referencePrice(),
                instrument.fundingIndex(),
                instrument.hasStaleIndex(state.venue.checked().lastTimeNanos()));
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
        Orders orders = state.orders;
        return state.books.forEachOrder(
                instrument,
                side,
                behindPrice,
                enough,
                order -> visitor.accept(new OrderView(
                        orders.id(order),
                        orders.session(order),
                        orders.orderRef(order),
                        side,
                        orders.price(order),
                        orders.shown(order),
                        orders.open(order))));
    }

    /** The best levels of one side of a book, best first. */
    public final List<LevelView> levels(int instrumentId, Side side, int maxLevels) {
        Instrument instrument = state.instruments.find(instrumentId);
        List<LevelView> levels = new ArrayList<>();
        int order = instrument == null ? NONE : state.books.first(instrument, side);
        for (; order != NONE && levels.size() < maxLevels; order = state.books.firstBehindLevelOf(order)) {
            levels.add(new LevelView(state.orders.price(order), state.books.levelQuantity(order)));
        }
        return levels;
    }

    /** Visits every account, and for the margin asset every position. */
    public final Conservation conservation(int assetId) {
        if (!state.assets.exists(assetId)) {
            return null;
        }
        boolean marginAsset = assetId == Assets.MARGIN_ASSET;
        long balances = 0;
        long unrealised = 0;
        for (int account = 1; account <= highestAccountId(); account++) {
            balances += state.balances.balance(account, assetId);
            unrealised += marginAsset ? margin.exact(account).equity() - state.balances.unheld(account, assetId) : 0;
        }
        return new Conservation(
                state.assets.supply(assetId),
                balances,
                state.assets.fees(assetId),
                marginAsset ? insuranceFund() : 0,
                unrealised);
    }

    private int findPosition(int accountId, int instrumentId) {
        boolean inRange =
                accountId > 0 && accountId <= Accounts.MAX_ID && instrumentId > 0 && instrumentId <= MAX_INSTRUMENT_ID;
        return inRange ? state.positions.find(accountId, instrumentId) : NONE;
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
