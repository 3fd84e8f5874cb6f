package meridian.frontend.web;

import java.util.List;
import java.util.Map;
import java.util.Set;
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

    /** The book whose list has all the orders on these, or 0 for that of all books. */
    static int listFor(Set<Integer> bookIds) {
        return bookIds.size() == 1 ? bookIds.iterator().next() : 0;
    }

    List<OwnOrder> among(List<OwnOrder> orders, Set<Integer> bookIds) {
        return orders.stream()
                .filter(order -> bookIds.contains(order.instrumentId()) && admits(order))
                .toList();
    }

    /** A stop that has been released is an order like any other. */
    private boolean admits(OwnOrder order) {
        return order.status() == OrderStatus.Waiting ? stops : plain;
    }
}
