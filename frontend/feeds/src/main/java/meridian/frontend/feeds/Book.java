package meridian.frontend.feeds;

import java.util.ArrayList;
import java.util.List;
import meridian.delivery.ReplicaPair;
import meridian.delivery.topics.FeedHistory;
import meridian.frontend.common.SharedStream;
import meridian.protocol.StreamHistory;
import meridian.protocol.sbe.BookView;
import meridian.protocol.soup.Packets;
import org.agrona.DirectBuffer;

/**
 * One instrument's feed in the two views that leave nothing out. The newest orders are kept even if nobody follows them, for the
 * subscribers of a front end that fails. Levels are made from those, and only while somebody follows them.
 */
final class Book {
    private final SharedStream orders;
    private final List<Subscription> toOrders = new ArrayList<>();
    private final List<Subscription> toLevels = new ArrayList<>();
    private SharedStream levels;
    private long levelsFollowedAt;
    private boolean hasNews;
    private boolean askedForHistory;
    private StreamHistory history;

    Book(int instrumentId, SharedStream.Reserve reserve) {
        orders = new SharedStream(instrumentId, Packets::write, reserve);
    }

    boolean isKnownToBeListed() {
        return orders.lastNumber() > 0;
    }

    /** Negative while it is unknown. */
    long lastNumber() {
        return orders.lastNumber();
    }

    /** Null until a replica has answered. It holds for as long as the timeline does, and so for this object's life. */
    StreamHistory history(int instrumentId, ReplicaPair replicas) {
        if (!askedForHistory) {
            askedForHistory = true;
            replicas.ask(
                    FeedHistory.TOPIC,
                    FeedHistory.question(instrumentId),
                    (answer, offset, length) -> history = StreamHistory.decode(answer, offset));
        }
        return history;
    }

    void onSkip() {
        orders.forget();
        if (levels != null) {
            levels.forget();
        }
        publish(toOrders);
        publish(toLevels);
    }

    void review(long venueNanos) {
        orders.review(venueNanos);
        if (levels != null) {
            levels.review(venueNanos);
        }
    }

    void hasReached(long number) {
        orders.hasReached(number);
        if (levels != null) {
            levels.hasReached(number);
        }
    }

    /** Returns whether this is the first news for its subscribers since they were last told. */
    boolean onFeed(long number, DirectBuffer message, int offset, int length) {
        orders.append(number, message, offset, length);
        if (!toLevels.isEmpty()) {
            levelsFollowedAt = number;
        } else if (levels != null && !orders.holds(levelsFollowedAt + 1)) {
            levels.forget();
            levels = null; // No sooner, or coming and going would have the same messages encoded over and over.
        }
        if (levels != null) {
            levels.append(number, message, offset, length);
        }
        boolean first = !hasNews && !(toOrders.isEmpty() && toLevels.isEmpty());
        hasNews |= first;
        return first;
    }

    /** Returns how many more connections now have something to send. */
    int publish() {
        hasNews = false;
        return publish(toOrders) + publish(toLevels);
    }

    SharedStream join(BookView view, Subscription subscription) {
        if (view == BookView.Orders) {
            toOrders.add(subscription);
            return orders;
        }
        toLevels.add(subscription);
        levelsFollowedAt = orders.lastNumber();
        if (levels == null) {
            levels = orders.in(new LevelEncoding(), Packets.PREFIX_BYTES);
        }
        return levels;
    }

    void leave(BookView view, Subscription subscription) {
        (view == BookView.Orders ? toOrders : toLevels).remove(subscription);
    }

    private static int publish(List<Subscription> subscriptions) {
        int connections = 0;
        for (int index = 0; index < subscriptions.size(); index++) {
            connections += subscriptions.get(index).onNews() ? 1 : 0;
        }
        return connections;
    }
}
