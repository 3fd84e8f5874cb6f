package meridian.reference.model;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import meridian.protocol.sbe.CancelReason;

/** The way that is made for one stop or reduce-only order (sections 7 and 12). The others count as gone, until it is known whether they must go. */
final class Way {
    int lookedAt;

    private final Order order;
    private final Set<Order> displaced = new LinkedHashSet<>();
    private Order partner;
    /** It counts for less, where the others count for nothing. */
    private Order reduced;

    private long openBeforeReduction;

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
        List<Order> first = order.account.firstOrdersOn(order.instrument, order.side);
        first.stream()
                .filter(other -> other.side == order.side && other.isPlainAndActive())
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

    void clearOfFirstReduceOnly(long versionChangedAt) {
        order.account.reduceOnlyFurthestFirst(order.instrument, order.side, versionChangedAt).stream()
                .limit(1)
                .forEach(this::displace);
    }

    /** Returns whether that took plain orders which were not looked at. */
    boolean clearOfExcess(long quantity, long versionChangedAt) {
        Position position = order.position;
        List<Order> first =
                position.plain(order.side) > 0 ? order.account.firstOrdersOn(order.instrument, order.side) : List.of();
        lookedAt += first.size();
        List<Order> plain = first.stream()
                .filter(other -> other.side == order.side && other.isPlainAndActive() && !displaced.contains(other))
                .toList();
        boolean someUnseen = plain.stream().mapToLong(other -> other.open).sum() < position.plain(order.side);
        Stream<Order> reduceOnly = order.account.reduceOnlyOrders(order.instrument, order.side).stream()
                .filter(other -> !displaced.contains(other));
        boolean reachedStopLosses = false;
        for (Order other : Account.ranked(Stream.concat(reduceOnly, plain.stream()), versionChangedAt)) {
            if (excess(quantity) > 0) {
                reachedStopLosses |= other.isStopLossReleasedAfter(versionChangedAt);
                lower(other, other.leftAfter(excess(quantity)));
            }
        }
        return someUnseen && (reachedStopLosses || excess(quantity) > 0);
    }

    private long excess(long quantity) {
        return order.position.open(order.side) + quantity - order.position.opposite(order.side);
    }

    private void lower(Order other, long left) {
        if (left == 0) {
            displace(other);
        } else {
            reduced = other;
            openBeforeReduction = other.open;
            other.lowerTo(left);
        }
    }

    boolean isEmpty() {
        return displaced.isEmpty() && reduced == null;
    }

    void finish(boolean orderHasPassed, Cancelling cancelling) {
        displaced.forEach(Order::reserve);
        long left = reduced == null ? 0 : reduced.open;
        if (reduced != null) {
            reduced.lowerTo(openBeforeReduction);
        }
        if (orderHasPassed) {
            if (displaced.remove(partner)) {
                cancelling.cancelPartnerOf(order);
            }
            cancelling.cancelEach(List.copyOf(displaced), CancelReason.ReduceOnly);
            if (reduced != null) {
                cancelling.giveWay(reduced, left, CancelReason.ReduceOnly);
            }
        }
    }

    private void displace(Order other) {
        if (displaced.add(other)) {
            other.release();
        }
    }
}
