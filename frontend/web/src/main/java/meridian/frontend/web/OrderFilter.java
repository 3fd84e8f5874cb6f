package meridian.frontend.web;

import java.util.Map;
import meridian.client.query.OwnOrder;
import meridian.protocol.sbe.OrderStatus;

/** Whether a request is about orders without a trigger, about stops, or about both. */
record OrderFilter(boolean plain, boolean stops) {
    static final OrderFilter ALL = new OrderFilter(true, true);

    private static final OrderFilter STOPS = new OrderFilter(false, true);
    private static final Map<String, OrderFilter> NAMED =
            Map.of("Order", new OrderFilter(true, false), "StopOrder", STOPS, "tpslOrder", STOPS);

    static OrderFilter of(Query request) {
        return request.choice("orderFilter", NAMED, ALL);
    }

    /** A stop that has been released is an order like any other. */
    boolean admits(OwnOrder order) {
        return order.status() == OrderStatus.Waiting ? stops : plain;
    }
}
