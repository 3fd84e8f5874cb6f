package meridian.reference.model;

import java.util.ArrayList;
import java.util.List;

final class Account {
    final int id;
    final int clearingSessionId;
    final int maxOpenOrders;
    final Positions perpetuals = new Positions();
    final ById<Funds> fundsByAsset = new ById<>();
    final List<Session> sessions = new ArrayList<>();
    boolean blocked;
    int openOrders;
    long liquidations;

    static final class Funds {
        long balance;
        long holds;
    }

    Account(int id, int clearingSessionId, int maxOpenOrders) {
        this.id = id;
        this.clearingSessionId = clearingSessionId;
        this.maxOpenOrders = maxOpenOrders;
    }

    Session firstSession() {
        return sessions.get(0);
    }

    Funds funds(int assetId) {
        if (!fundsByAsset.containsKey(assetId)) {
            fundsByAsset.put(assetId, new Funds());
        }
        return fundsByAsset.get(assetId);
    }

    Position position(Instrument instrument) {
        return instrument.perpetual ? perpetuals.in(instrument) : instrument.noPosition;
    }

    List<Order> orders() {
        List<Order> orders = new ArrayList<>();
        sessions.forEach(session -> orders.addAll(session.ordersByRef.values()));
        return orders;
    }

    List<Order> orders(Instrument instrument) {
        return orders().stream().filter(order -> order.instrument == instrument).toList();
    }

    long unrealised() {
        return perpetuals.sum(Position::unrealised);
    }

    long equity() {
        return unheld(Numbers.MARGIN_ASSET) + unrealised();
    }

    /** Equity less initial margin. */
    long excess() {
        return unheld(Numbers.MARGIN_ASSET) + perpetuals.unrealisedLessInitialMargin();
    }

    boolean belowMaintenance() {
        return equity() < perpetuals.sum(Position::maintenanceMargin);
    }

    long gross() {
        return perpetuals.sum(position -> position.instrument.value(Math.abs(position.size)));
    }

    long free(int assetId) {
        return assetId == Numbers.MARGIN_ASSET ? Math.min(unheld(assetId), excess()) : unheld(assetId);
    }

    private long unheld(int assetId) {
        Funds funds = funds(assetId);
        return funds.balance - funds.holds;
    }
}
