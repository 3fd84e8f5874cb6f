package meridian.reference.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;

/** Every margin figure is summed afresh each time it is asked for. */
final class Account {
    final int id;
    final int clearingSessionId;
    final int maxOpenOrders;
    final List<Position> perpetuals = new ArrayList<>();
    int firstSessionId;
    boolean blocked;
    int openOrders;
    long liquidations;

    private final Funds marginFunds = new Funds();
    private final Int2ObjectHashMap<Funds> fundsByAsset = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Position> positionsByInstrument = new Int2ObjectHashMap<>();

    static final class Funds {
        long balance;
        long holds;
    }

    Account(int id, int clearingSessionId, int maxOpenOrders) {
        this.id = id;
        this.clearingSessionId = clearingSessionId;
        this.maxOpenOrders = maxOpenOrders;
        fundsByAsset.put(Numbers.MARGIN_ASSET, marginFunds);
    }

    Funds funds(int assetId) {
        return assetId == Numbers.MARGIN_ASSET
                ? marginFunds
                : fundsByAsset.computeIfAbsent(assetId, unused -> new Funds());
    }

    Map<Integer, Funds> allFunds() {
        return fundsByAsset;
    }

    Position position(Instrument instrument) {
        Position position = positionsByInstrument.get(instrument.id);
        if (position == null) {
            position = new Position(instrument);
            positionsByInstrument.put(instrument.id, position);
            if (instrument.perpetual) {
                perpetuals.add(position);
            }
        }
        return position;
    }

    List<Order> orders() {
        List<Order> orders = new ArrayList<>();
        positionsByInstrument.values().forEach(position -> orders.addAll(position.orders));
        return orders;
    }

    long unrealised() {
        return sum(Position::unrealised);
    }

    long equity() {
        return unheld(Numbers.MARGIN_ASSET) + unrealised();
    }

    /** Equity less initial margin. */
    long excess() {
        long excess = unheld(Numbers.MARGIN_ASSET);
        for (Position position : perpetuals) {
            excess += position.unrealised() - position.initialMargin();
        }
        return excess;
    }

    boolean belowMaintenance() {
        return equity() < sum(Position::maintenanceMargin);
    }

    long gross() {
        return sum(position -> position.instrument.value(Math.abs(position.size)));
    }

    long free(int assetId) {
        return assetId == Numbers.MARGIN_ASSET ? Math.min(unheld(assetId), excess()) : unheld(assetId);
    }

    private long unheld(int assetId) {
        Funds funds = funds(assetId);
        return funds.balance - funds.holds;
    }

    private long sum(ToLongFunction<Position> figure) {
        long sum = 0;
        for (Position position : perpetuals) {
            sum += figure.applyAsLong(position);
        }
        return sum;
    }
}
