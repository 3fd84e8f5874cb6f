package meridian.reference.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotStartDecoder;
import meridian.reference.model.RestingOrder;
import org.agrona.DirectBuffer;

/** A book as a subscriber would build it, from nothing but the messages received. */
final class RebuiltBook {
    private final TreeMap<Long, Level> bids = new TreeMap<>(Comparator.reverseOrder());
    private final TreeMap<Long, Level> asks = new TreeMap<>();
    private boolean open = true;

    private static final class Level {
        final Map<Long, Long> quantityByOrder = new LinkedHashMap<>();
        long quantity;
    }

    /** Adding this up over a feed gives the fingerprint of its book, without building the book. */
    static long fingerprintChange(DirectBuffer message) {
        BookOrderAddedDecoder change = change(message);
        if (change == null) {
            return 0;
        }
        long weight = change.quantity() * Stamp.mix(change.orderId(), change.sideRaw(), change.price());
        return Messages.template(message) == BookOrderAddedDecoder.TEMPLATE_ID ? weight : -weight;
    }

    static long fingerprint(Function<Side, List<RestingOrder>> book) {
        long sum = 0;
        for (Side side : List.of(Side.Buy, Side.Sell)) {
            for (RestingOrder order : book.apply(side)) {
                sum += order.shownQuantity() * Stamp.mix(order.orderId(), side.value(), order.price());
            }
        }
        return sum;
    }

    /** Returns what is wrong with the message, or null if it fits the book. */
    String apply(DirectBuffer message) {
        noteStatus(message);
        BookOrderAddedDecoder change = change(message);
        if (change == null) {
            return crossing();
        }
        String problem = switch (Messages.template(message)) {
            case BookOrderAddedDecoder.TEMPLATE_ID ->
                add(change.orderId(), change.side(), change.price(), change.quantity());
            case BookTradeDecoder.TEMPLATE_ID -> isFirstInPriority(change) ? reduce(change) : "a trade out of priority";
            default -> reduce(change);
        };
        Level level = levels(change.side()).get(change.price());
        boolean addsUp = (level == null ? 0 : level.quantity) == change.levelQuantity();
        return problem != null || addsUp ? problem : "a level that does not add up";
    }

    String add(long orderId, Side side, long price, long quantity) {
        Level level = levels(side).computeIfAbsent(price, unused -> new Level());
        level.quantity += quantity;
        if (level.quantityByOrder.put(orderId, quantity) != null) {
            return "an order added twice";
        }
        return crossing();
    }

    /** Takes any message of the feed or of a snapshot. */
    void noteStatus(DirectBuffer message) {
        int template = Messages.template(message);
        if (template == InstrumentUpdateDecoder.TEMPLATE_ID || template == SnapshotStartDecoder.TEMPLATE_ID) {
            open = Messages.read(new InstrumentUpdateDecoder(), message).status() == InstrumentStatus.Open;
        }
    }

    /** An auction lets a book cross, and it may be halted like that. */
    private String crossing() {
        return open && !bids.isEmpty() && !asks.isEmpty() && bids.firstKey() >= asks.firstKey()
                ? "a crossed book"
                : null;
    }

    List<RestingOrder> orders(Side side) {
        List<RestingOrder> orders = new ArrayList<>();
        levels(side)
                .forEach((price, level) -> level.quantityByOrder.forEach(
                        (id, quantity) -> orders.add(new RestingOrder(id, price, quantity))));
        return orders;
    }

    private boolean isFirstInPriority(BookOrderAddedDecoder trade) {
        Map.Entry<Long, Level> best = levels(trade.side()).firstEntry();
        return best != null
                && best.getValue().quantityByOrder.keySet().iterator().next() == trade.orderId();
    }

    private String reduce(BookOrderAddedDecoder change) {
        Level level = levels(change.side()).get(change.price());
        long shown = level == null ? 0 : level.quantityByOrder.getOrDefault(change.orderId(), 0L);
        if (change.quantity() < 1 || change.quantity() > shown) {
            return "more taken off than the book holds";
        }
        level.quantity -= change.quantity();
        level.quantityByOrder.compute(
                change.orderId(), (id, old) -> old == change.quantity() ? null : old - change.quantity());
        if (level.quantityByOrder.isEmpty()) {
            levels(change.side()).remove(change.price());
        }
        return null;
    }

    private TreeMap<Long, Level> levels(Side side) {
        return side == Side.Buy ? bids : asks;
    }

    /**
     * The three messages that change a book start with the same fields. Null for any other, and for a trade of what the
     * book never showed: an iceberg's reserve, or deleveraging.
     */
    static BookOrderAddedDecoder change(DirectBuffer message) {
        int template = Messages.template(message);
        if (template < BookOrderAddedDecoder.TEMPLATE_ID || template > BookTradeDecoder.TEMPLATE_ID) {
            return null;
        }
        BookOrderAddedDecoder change = Messages.read(new BookOrderAddedDecoder(), message);
        boolean unshown =
                template == BookTradeDecoder.TEMPLATE_ID && change.orderId() == 0 && change.levelQuantity() == 0;
        return unshown ? null : change;
    }
}
