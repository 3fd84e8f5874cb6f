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
        final Map<Long, Long> quantityByOrder = new LinkedHashMap<>();
        long quantity;
    }

    private final TreeMap<Long, Queue> bids = new TreeMap<>(Comparator.reverseOrder());
    private final TreeMap<Long, Queue> asks = new TreeMap<>();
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
        return queues(side).entrySet().stream()
                .limit(maxLevels)
                .map(queue -> new Level(queue.getKey(), queue.getValue().quantity))
                .toList();
    }

    /** In priority. Empty in the views of price levels. */
    public List<RestingOrder> orders(Side side) {
        return queues(side).entrySet().stream()
                .flatMap(queue -> queue.getValue().quantityByOrder.entrySet().stream()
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
                queues(level.side()).remove(level.price());
                add(level.side(), level.price(), 0, level.levelQuantity());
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
        Queue queue = queues(side).computeIfAbsent(price, absent -> new Queue());
        if (orderId != 0) {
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

    private TreeMap<Long, Queue> queues(Side side) {
        return side == Side.Buy ? bids : asks;
    }

    private void require(boolean condition, String complaint) {
        if (!condition) {
            throw new IllegalStateException("at number " + number + ", a message " + complaint);
        }
    }
}
