package meridian.reference.model;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.sbe.CancelReason;

/** The way that is made for one stop or reduce-only order (sections 7 and 12). The others count as gone, until it is known whether they must go. */
final class Way {
    int lookedAt;

    private final Order order;
    private final Set<Order> displaced = new LinkedHashSet<>();
    private Order partner;

    Way(Order order) {
        this.order = order;
    }

    void clearOfPartner() {
        if (order.partner != null) {
            partner = order.partner;
            displace(partner);
        }
    }

    void clearOfPlainOrders(boolean stopLosses, long versionChangedAt) {
        List<Order> first = order.account.sessions.stream()
                .flatMap(session -> session.ordersOn(order.instrument.id).sorted(Order.BY_ID))
                .limit(Cancelling.MAX_PER_RECORD)
                .toList();
        first.stream()
                .filter(other -> other.side == order.side && other.stage == Order.Stage.ACTIVE && !other.reduceOnly)
                .filter(other -> other.isStopLossReleasedAfter(versionChangedAt) == stopLosses)
                .forEach(this::displace);
        lookedAt += first.size();
    }

    void clearOfReduceOnlyBeyond(long most, long versionChangedAt) {
        for (Order other : order.account.reduceOnlyFurthestFirst(order.instrument, order.side, versionChangedAt)) {
            if (order.position.reducing(order.side) + order.open > most) {
                displace(other);
            }
        }
    }

    boolean isEmpty() {
        return displaced.isEmpty();
    }

    void finish(boolean orderHasPassed, Cancelling cancelling) {
        displaced.forEach(Order::reserve);
        if (orderHasPassed) {
            if (displaced.remove(partner)) {
                cancelling.cancelPartnerOf(order);
            }
            cancelling.cancelEach(List.copyOf(displaced), CancelReason.ReduceOnly);
        }
    }

    private void displace(Order other) {
        if (displaced.add(other)) {
            other.release();
        }
    }
}
