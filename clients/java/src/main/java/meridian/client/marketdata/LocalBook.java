package meridian.client.marketdata;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.AuctionUpdateDecoder;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.BookOrderReducedDecoder;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.ConflatedLevelsDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.LevelUpdateDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotEndDecoder;
import meridian.protocol.sbe.SnapshotEntryDecoder;
import meridian.protocol.sbe.SnapshotStartDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * One instrument's book, built from any view, from a snapshot or from message 1. The conflated view gives only the best levels. It throws {@link
 * IllegalStateException} if a message does not fit what it has, rather than show a wrong book.
 */
public final class LocalBook {
    public record Level(long price, long quantity) {}

    public record RestingOrder(long orderId, long price, long quantity) {}

    /**
     * What would trade if the auction ended now. The price is 0 if nothing would.
     *
     * @param imbalance how much more is bid than offered at that price
     */
    public record Auction(long price, long volume, long imbalance, long endsAtNanos) {}

    private static final class Queue {
        /** Null until it has an order. */
        Map<Long, Long> quantityByOrder;

        long quantity;

        Map<Long, Long> orders() {
            return quantityByOrder == null ? Map.of() : quantityByOrder;
        }
    }

    /** Most messages change a level that stays, and those do without the tree. */
    private static final class Queues {
        final Long2ObjectHashMap<Queue> byPrice = new Long2ObjectHashMap<>();
        final TreeMap<Long, Queue> bestFirst;

        Queues(Comparator<Long> order) {
            bestFirst = new TreeMap<>(order);
        }

        Queue at(long price) {
            Queue queue = byPrice.get(price);
            if (queue == null) {
                queue = new Queue();
                byPrice.put(price, queue);
                bestFirst.put(price, queue);
            }
            return queue;
        }

        void remove(long price) {
            byPrice.remove(price);
            bestFirst.remove(price);
        }

        void clear() {
            byPrice.clear();
            bestFirst.clear();
        }
    }

    private final Queues bids = new Queues(Comparator.reverseOrder());
    private final Queues asks = new Queues(Comparator.naturalOrder());
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    // These two also read the messages that begin with the same fields.
    private final BookOrderAddedDecoder change = new BookOrderAddedDecoder();
    private final InstrumentUpdateDecoder state = new InstrumentUpdateDecoder();

    private final SnapshotEntryDecoder entry = new SnapshotEntryDecoder();
    private final LevelUpdateDecoder level = new LevelUpdateDecoder();
    private final ConflatedLevelsDecoder conflated = new ConflatedLevelsDecoder();
    private boolean complete;
    private long number;
    private long sequence;
    private InstrumentStatus status;
    private long indexPrice;
    private long markPrice;
    private Auction auction;
    private boolean keepsOrders = true;

    /** One that keeps only the levels, whatever the view. It takes a fraction of the time and the memory, and lists no {@link #orders}. */
    public static LocalBook ofLevels() {
        LocalBook book = new LocalBook();
        book.keepsOrders = false;
        return book;
    }

    public void apply(DirectBuffer message, int offset, int length) {
        int templateId = header.wrap(message, offset).templateId();
        int body = offset + Envelope.HEADER_BYTES;
        change.wrap(message, body, header.blockLength(), header.version());
        state.wrap(message, body, header.blockLength(), header.version());
        switch (templateId) {
            case SnapshotStartDecoder.TEMPLATE_ID -> startSnapshot();
            case SnapshotEntryDecoder.TEMPLATE_ID -> {
                entry.wrapAndApplyHeader(message, offset, header);
                add(entry.side(), entry.price(), entry.orderId(), entry.quantity());
            }
            case SnapshotEndDecoder.TEMPLATE_ID -> complete = true;
            case ConflatedLevelsDecoder.TEMPLATE_ID ->
                replaceLevels(conflated.wrapAndApplyHeader(message, offset, header));
            default -> applyNumbered(templateId, message, offset);
        }
    }

    /** False until a snapshot has ended or message 1 has come. */
    public boolean complete() {
        return complete;
    }

    /** The instrument's last message that the book reflects. */
    public long number() {
        return number;
    }

    public long sequence() {
        return sequence;
    }

    public InstrumentStatus status() {
        return status;
    }

    /** Is empty outside an auction, in the conflated view, and after a snapshot until the next update, which comes about twice a second. */
    public Optional<Auction> auction() {
        return Optional.ofNullable(auction);
    }

    public long indexPrice() {
        return indexPrice;
    }

    public long markPrice() {
        return markPrice;
    }

    /** Best first. */
    public List<Level> levels(Side side, int maxLevels) {
        return queues(side).bestFirst.entrySet().stream()
                .limit(maxLevels)
                .map(queue -> new Level(queue.getKey(), queue.getValue().quantity))
                .toList();
    }

    /** In priority. Empty in the views of price levels. */
    public List<RestingOrder> orders(Side side) {
        return queues(side).bestFirst.entrySet().stream()
                .flatMap(queue -> queue.getValue().orders().entrySet().stream()
                        .map(order -> new RestingOrder(order.getKey(), queue.getKey(), order.getValue())))
                .toList();
    }

    private void startSnapshot() {
        bids.clear();
        asks.clear();
        complete = false;
        number = state.number();
        sequence = state.sequence();
        takeState();
    }

    /** Each is whole, and may be the first of a new subscription, so any number will do. */
    private void replaceLevels(ConflatedLevelsDecoder best) {
        startSnapshot();
        for (int rank = 0; rank < ConflatedLevelsDecoder.bidPricesLength(); rank++) {
            add(Side.Buy, best.bidPrices(rank), 0, best.bidQuantities(rank));
            add(Side.Sell, best.askPrices(rank), 0, best.askQuantities(rank));
        }
        complete = true;
    }

    private void applyNumbered(int templateId, DirectBuffer message, int offset) {
        require(change.number() == number + 1, "is out of order");
        number++;
        sequence = change.sequence();
        complete = true;
        switch (templateId) {
            case InstrumentUpdateDecoder.TEMPLATE_ID -> takeState();
            case AuctionUpdateDecoder.TEMPLATE_ID -> {
                var update = new AuctionUpdateDecoder().wrapAndApplyHeader(message, offset, header);
                auction = new Auction(update.price(), update.volume(), update.imbalance(), update.endsAt());
            }
            case BookOrderAddedDecoder.TEMPLATE_ID -> changeOrder(change.quantity());
            case BookOrderReducedDecoder.TEMPLATE_ID, BookTradeDecoder.TEMPLATE_ID -> changeOrder(-change.quantity());
            case LevelUpdateDecoder.TEMPLATE_ID -> {
                level.wrapAndApplyHeader(message, offset, header);
                long before = queues(level.side()).at(level.price()).quantity;
                add(level.side(), level.price(), 0, level.levelQuantity() - before);
            }
            default -> {}
        }
    }

    private void takeState() {
        auction = status == state.status() && complete ? auction : null;
        status = state.status();
        indexPrice = state.indexPrice();
        markPrice = state.markPrice();
    }

    private void changeOrder(long quantity) {
        // Deleveraging trades outside the book.
        if (change.orderId() != 0) {
            long total = add(change.side(), change.price(), change.orderId(), quantity);
            require(total == change.levelQuantity(), "gives another total for its level");
        }
    }

    /** Returns the level's total. */
    private long add(Side side, long price, long orderId, long quantity) {
        Queue queue = queues(side).at(price);
        if (orderId != 0 && keepsOrders) {
            queue.quantityByOrder = queue.quantityByOrder == null ? new LinkedHashMap<>() : queue.quantityByOrder;
            long left = queue.quantityByOrder.merge(orderId, quantity, Long::sum);
            require(left >= 0, "takes more than its order has");
            queue.quantityByOrder.remove(orderId, 0L);
        }
        queue.quantity += quantity;
        if (queue.quantity == 0) {
            queues(side).remove(price);
        }
        return queue.quantity;
    }

    private Queues queues(Side side) {
        return side == Side.Buy ? bids : asks;
    }

    private void require(boolean condition, String complaint) {
        if (!condition) {
            throw new IllegalStateException("at number " + number + ", a message " + complaint);
        }
    }
}
