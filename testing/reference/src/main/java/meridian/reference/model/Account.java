package meridian.reference.model;

import static meridian.reference.model.Numbers.between;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;

final class Account {
    final int id;
    final int clearingSessionId;
    final Venue venue;

    final Positions perpetuals;
    final Pool cross = new Pool(this, null);
    final Leverages leverages;
    private final Memory memory;
    final ById<Funds> fundsByAsset = new ById<>();
    /** The funds in the margin asset. */
    final Funds collateral = funds(Numbers.MARGIN_ASSET);
    /** In the order in which they were opened. */
    final List<Session> sessions = new ArrayList<>();

    int maxOpenOrders;
    int maxIcebergs;
    int feeTier;
    /** Null unless it is a sub-account. */
    Account parent;

    /** The newest first. */
    final List<Account> subAccounts = new ArrayList<>();
    /** Null while it is off. */
    Protections.Protection protection;

    boolean blocked;
    boolean blockedWithParent;
    boolean withdrawalsFrozen;
    int openOrders;
    int icebergs;
    boolean hasChosen;
    boolean usuallyIsolates;
    long dueNanos;
    long sparedUntilNanos;
    /** The tenth of a second in which its orders were last cancelled as many, and how many were. */
    long cancelsTenth;

    int cancelsInTenth;

    static final class Funds {
        long balance;
        long holds;
        /** The margins of the isolated pools. */
        long isolated;

        boolean countedAsHolding;

        long unheld() {
            return balance - holds - isolated;
        }
    }

    Account(int id, int clearingSessionId, int maxOpenOrders, int maxIcebergs, Venue venue) {
        perpetuals = new Positions(this, venue.priceLog);
        leverages = venue.leverages;
        this.memory = venue.memory;
        this.venue = venue;
        this.id = id;
        this.clearingSessionId = clearingSessionId;
        this.maxOpenOrders = maxOpenOrders;
        this.maxIcebergs = maxIcebergs;
    }

    static boolean areInRange(int maxOpenOrders, int maxIcebergs) {
        return between(maxOpenOrders, 1, 1_000_000) && between(maxIcebergs, 0, 20_000);
    }

    List<Session> listening() {
        return sessions.stream()
                .filter(session -> !session.disabled && !session.ordersOnly)
                .toList();
    }

    /** Those that get responses about the account, the main session first. */
    List<Session> audience() {
        List<Session> listening = listening();
        return listening.isEmpty() ? sessions.stream().limit(1).toList() : listening;
    }

    Funds funds(int assetId) {
        if (!fundsByAsset.containsKey(assetId)) {
            fundsByAsset.put(assetId, new Funds());
        }
        return fundsByAsset.get(assetId);
    }

    void change(int assetId, long balance, long holds) {
        Funds funds = funds(assetId);
        funds.balance += balance;
        funds.holds += holds;
        memory.recount(assetId, funds);
    }

    Position position(Instrument instrument) {
        return instrument.perpetual ? perpetuals.in(instrument) : instrument.noPosition;
    }

    List<Order> reduceOnlyFurthestFirst(Instrument instrument, Side side, long versionChangedAt) {
        return ranked(reduceOnlyOrders(instrument, side).stream(), versionChangedAt);
    }

    static List<Order> ranked(Stream<Order> orders, long versionChangedAt) {
        return orders.sorted(Comparator.comparing((Order order) -> order.isStopLossReleasedAfter(versionChangedAt))
                        .thenComparingLong(order -> order.buys() ? order.price : -order.price)
                        .thenComparing(Order.BY_ID.reversed()))
                .toList();
    }

    /** Those that the venue looks at for plain ones. */
    List<Order> firstOrdersOn(Instrument instrument, Side side) {
        boolean onlyThatSide = venue.version >= 7 && openOrders > Cancelling.MAX_PER_RECORD;
        venue.countIf(onlyThatSide, Case.OTHER_SIDE_PASSED_OVER);
        return sessions.stream()
                .flatMap(session -> session.ordersOn(instrument.id).sorted(Order.BY_ID))
                .filter(order -> !onlyThatSide || order.side == side)
                .limit(Cancelling.MAX_PER_RECORD)
                .toList();
    }

    /** By ascending order ID. */
    List<Order> reduceOnlyOrders(Instrument instrument, Side side) {
        return sessions.stream()
                .flatMap(session -> session.ordersByRef.values().stream())
                .filter(order -> order.stage == Order.Stage.ACTIVE)
                .filter(order -> order.reduceOnly && order.instrument == instrument && order.side == side)
                .sorted(Order.BY_ID)
                .toList();
    }

    /** In the order of "Cancelling many". */
    List<Order> quotes() {
        return sessions.stream().flatMap(Session::quotes).toList();
    }

    boolean protectionHasTripped() {
        return protection != null && protection.tripped;
    }

    /** Like the other figures here, it is that of the cross pool. */
    long equity() {
        return collateral.unheld() + perpetuals.unrealised();
    }

    long initial() {
        return perpetuals.initialMargin();
    }

    long maintenance() {
        return perpetuals.maintenanceMargin();
    }

    /** The cross pool first. */
    List<Pool> pools() {
        if (!hasChosen) {
            return List.of(cross);
        }
        Stream<Position> isolated = perpetuals.byInstrument.values().stream().filter(Position::isIsolated);
        return Stream.concat(Stream.of(cross), isolated.map(Position::pool)).toList();
    }

    /** @param instrument may be null */
    Pool poolOf(Instrument instrument) {
        return instrument != null && instrument.perpetual ? position(instrument).pool() : cross;
    }

    long available() {
        return Math.max(0, cross.free());
    }

    boolean isUnpriced(Venue venue) {
        return !venue.trustsEveryIndex()
                && perpetuals.any(position -> position.instrument.status != InstrumentStatus.Delisted
                        && !position.instrument.indexIsTrusted(venue.nowNanos)
                        && position.exposure() > 0);
    }

    boolean isHealthy() {
        return equity() >= maintenance();
    }

    long free(int assetId) {
        long unheld = funds(assetId).unheld();
        return assetId == Numbers.MARGIN_ASSET ? Math.min(unheld, equity() - initial()) : unheld;
    }

    /** As if no leverage had been chosen. */
    long freeAtListedRates(int assetId) {
        long unheld = funds(assetId).unheld();
        return assetId == Numbers.MARGIN_ASSET ? Math.min(unheld, equity() - cross.listed()) : unheld;
    }

    Account head() {
        return parent == null ? this : parent;
    }

    boolean isSpared() {
        return venue.nowNanos < sparedUntilNanos;
    }
}
