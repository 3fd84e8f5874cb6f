package meridian.frontend.web;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The topics that have subscribers on one of the server's threads. */
final class Streams {
    private static final long PUBLISH_MILLIS = 20;

    /** An order and its answer each wait for up to one such slice of the writes to subscribers (journal/443). */
    private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    /** A spot book and a perpetual can go by one symbol. */
    private record Name(String category, String text) {
        static Name of(Topic topic) {
            return new Name(topic.market.category(), topic.name);
        }
    }

    private final Endpoints venue;
    private final ScheduledExecutorService eventLoop;
    private final Queue<Topic> unpublished = new ArrayDeque<>();
    private final Queue<Subscriber> unflushed = new ArrayDeque<>();
    private final Map<Name, Topic> topics = new HashMap<>();
    private boolean isPublishing;

    Streams(Endpoints venue, ScheduledExecutorService eventLoop) {
        this.venue = venue;
        this.eventLoop = eventLoop;
    }

    Topic find(String name, String category) {
        Topic known = topics.get(new Name(category, name));
        return known != null ? known : Topic.named(name, category, venue);
    }

    void join(Topic topic, Subscriber subscriber) {
        topics.put(Name.of(topic), topic);
        topic.subscribers.add(subscriber);
        if (!isPublishing) {
            publishAfter(PUBLISH_MILLIS);
        }
    }

    /**
     * Goes on while there is any topic, in rounds: each topic's news, then one write to each subscriber, and then a pause. The loop reads its sockets before a
     * task that is scheduled for now, which it does not before one that is merely queued.
     */
    private void publish() {
        try {
            if (roundIsOver()) {
                unpublished.addAll(topics.values());
            }
            for (long startNanos = System.nanoTime();
                    !roundIsOver() && System.nanoTime() - startNanos < SLICE_NANOS; ) {
                Topic topic = unpublished.poll();
                if (topic == null) {
                    unflushed.remove().flush();
                } else if (topic.subscribers.isEmpty() || !gatherNews(topic)) {
                    topics.remove(Name.of(topic));
                }
            }
        } finally {
            isPublishing = false;
            if (!topics.isEmpty() || !roundIsOver()) {
                publishAfter(roundIsOver() ? PUBLISH_MILLIS : 0);
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void publishAfter(long millis) {
        isPublishing = true;
        eventLoop.schedule(this::publish, millis, TimeUnit.MILLISECONDS);
    }

    private boolean roundIsOver() {
        return unpublished.isEmpty() && unflushed.isEmpty();
    }

    /** Returns false if the topic has ended. */
    private boolean gatherNews(Topic topic) {
        try {
            if (venue.markets().hasRelisted(topic.market)) {
                throw Refusal.unavailable("the symbol has been listed again");
            }
            String news = topic.news();
            if (!venue.books().forStream(topic.market).equals(topic.book)) {
                throw Refusal.unavailable("market data has had a gap");
            }
            if (news != null) {
                ByteBuf message = Conversation.encode(news);
                for (Subscriber subscriber : topic.subscribers) {
                    if (subscriber.hold(message)) {
                        unflushed.add(subscriber);
                    }
                }
            }
            return true;
        } catch (RuntimeException interrupted) {
            String reason = Refusal.of(interrupted).getMessage();
            List.copyOf(topic.subscribers).forEach(subscriber -> subscriber.close(reason));
            return false;
        }
    }
}
