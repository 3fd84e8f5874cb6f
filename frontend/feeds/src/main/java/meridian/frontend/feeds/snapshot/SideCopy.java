package meridian.frontend.feeds.snapshot;

import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.delivery.topics.BookRange;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.Side;

/** One side of a {@link BookCopy}: ranges of prices, each read from a replica at its own feed number. */
final class SideCopy {
    final Side side;

    private final NavigableMap<Long, Level> levels;

    /** For the worst price of each range, the feed's last number when the range was read. */
    private final NavigableMap<Long, Long> copiedAt;

    private long copiedThroughPrice;
    private long joinedAfter;
    private boolean complete;

    SideCopy(Side side) {
        this.side = side;
        Comparator<Long> bestFirst = side == Side.Buy ? Comparator.reverseOrder() : Comparator.naturalOrder();
        levels = new TreeMap<>(bestFirst);
        copiedAt = new TreeMap<>(bestFirst);
    }

    boolean complete() {
        return complete;
    }

    long copiedThroughPrice() {
        return copiedThroughPrice;
    }

    long joinedAfter() {
        return joinedAfter;
    }

    void add(BookRange.Contents range, long number) {
        long[] entries = range.entries();
        Level filling = null;
        for (int at = 0; at < entries.length; at += 3) {
            if (filling == null || filling.price != entries[at + 1]) {
                filling = levelAt(entries[at + 1]);
            }
            filling.add(entries[at], entries[at + 2]);
        }
        copiedThroughPrice = range.throughPrice();
        joinedAfter = range.joinedAfter();
        complete = copiedThroughPrice == 0 && joinedAfter == 0;
        if (joinedAfter != 0) {
            filling.endPart(number);
        }
        long worstPossible = side == Side.Buy ? 0 : Long.MAX_VALUE;
        copiedAt.putIfAbsent(complete ? worstPossible : copiedThroughPrice, number);
    }

    /** For when the side is complete. A change from before its range was read is in that range already, but not in the earlier parts of a level. */
    void apply(BookOrderAddedDecoder change, boolean added, boolean byOrder) {
        if (change.number() <= copiedAt.ceilingEntry(change.price()).getValue()) {
            Level inParts = added ? null : levels.get(change.price());
            if (inParts != null) {
                inParts.reduceInEarlierPart(change.number(), change.orderId(), change.quantity());
            }
            return;
        }
        Level level = levelAt(change.price());
        if (!byOrder) {
            level.setTotal(change.levelQuantity());
        } else if (added) {
            level.add(change.orderId(), change.quantity());
        } else {
            level.reduce(change.orderId(), change.quantity());
        }
        if (level.total != change.levelQuantity()) {
            throw new IllegalStateException("a copied level disagrees with " + change);
        }
    }

    /** For before the feed is applied. */
    boolean isSound() {
        return levels.entrySet().stream()
                .allMatch(at ->
                        at.getKey() == at.getValue().price && at.getValue().isSound());
    }

    /** Best first. Some may be empty. */
    Collection<Level> levels() {
        return levels.values();
    }

    private Level levelAt(long price) {
        return levels.computeIfAbsent(price, absent -> new Level(side, price));
    }
}
