package meridian.frontend.web;

import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.client.query.GuestQueries;
import meridian.client.query.OwnOrder;
import meridian.protocol.sbe.OrderStatus;

/** Whether a request is about orders without a trigger, about stops, or about both. */
record OrderFilter(boolean plain, boolean stops) {
    static final OrderFilter ALL = new OrderFilter(true, true);

    private static final OrderFilter PLAIN = new OrderFilter(true, false);
    private static final OrderFilter STOPS = new OrderFilter(false, true);
    private static final Map<String, OrderFilter> NAMED =
            Map.of("Order", PLAIN, "StopOrder", STOPS, "tpslOrder", STOPS, "All", ALL);

    static OrderFilter of(Query request) {
        return request.choice("orderFilter", NAMED, ALL);
    }

    /** As at Bybit, a program that clears its orders on spot keeps its stops, unless it names them. */
    static OrderFilter ofCancelAll(Query request) {
        return request.choice("orderFilter", NAMED, request.category().equals("spot") ? PLAIN : ALL);
    }

    List<OwnOrder> openOrders(GuestQueries venue, Set<Integer> bookIds) {
        return venue.openOrders(0, bookIds.size() == 1 ? bookIds.iterator().next() : 0).stream()
                .filter(order -> bookIds.contains(order.instrumentId()) && admits(order))
                .toList();
    }

    /** A stop that has been released is an order like any other. */
    private boolean admits(OwnOrder order) {
        return order.status() == OrderStatus.Waiting ? stops : plain;
    }
}
