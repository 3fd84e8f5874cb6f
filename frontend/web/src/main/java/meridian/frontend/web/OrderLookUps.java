package meridian.frontend.web;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import meridian.client.OrderName;
import meridian.client.query.GuestQueries;
import meridian.client.query.OwnOrder;

/** Finds a key's open orders by name. All that are asked for before the venue's turn comes share one read. For any thread. */
final class OrderLookUps {
    /** For more than these, listing the account's orders is usually quicker. */
    private static final int MOST_ASKED_SINGLY = 8;

    /** Null once its read has begun. */
    private Set<OrderName> names;

    private CompletableFuture<List<OwnOrder>> found;

    /** @param ask puts a question to the venue on another thread */
    synchronized CompletableFuture<Optional<OwnOrder>> find(
            OrderName name, Function<Function<GuestQueries, List<OwnOrder>>, CompletableFuture<List<OwnOrder>>> ask) {
        if (names == null || found.isDone()) {
            Set<OrderName> batch = new HashSet<>();
            names = batch;
            found = ask.apply(venue -> read(batch, venue));
        }
        names.add(name);
        return found.thenApply(orders -> orders.stream()
                .filter(order -> order.openQuantity() > 0
                        && (name.tag().isEmpty()
                                ? order.name().equals(name)
                                : order.tag().equals(name.tag())))
                .findFirst());
    }

    private List<OwnOrder> read(Set<OrderName> batch, GuestQueries venue) {
        synchronized (this) {
            names = null;
        }
        return batch.size() > MOST_ASKED_SINGLY
                ? venue.openOrders(0, 0)
                : batch.stream().flatMap(name -> venue.order(0, name).stream()).toList();
    }
}
