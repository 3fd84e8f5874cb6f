package meridian.frontend.web;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The topics that have subscribers on one of the server's threads. */
final class Streams {
    static final long PUBLISH_MILLIS = 20;

    private final Endpoints venue;
    private final Map<String, Topic> topics = new HashMap<>();

    Streams(Endpoints venue) {
        this.venue = venue;
    }

    Topic find(String name, String category) {
        Topic known = topics.get(name);
        return known != null && known.market.category().equals(category) ? known : Topic.named(name, category, venue);
    }

    void join(Topic topic, Subscriber subscriber) {
        topics.put(topic.name, topic);
        topic.subscribers.add(subscriber);
    }

    void publish() {
        topics.values().removeIf(topic -> topic.subscribers.isEmpty() || !publish(topic));
    }

    /** Returns false if the topic has ended. */
    private boolean publish(Topic topic) {
        try {
            if (venue.markets().hasRelisted(topic.market)) {
                throw Refusal.unavailable("the symbol has been listed again");
            }
            if (!venue.books().of(topic.market).equals(topic.book)) {
                throw Refusal.unavailable("market data has had a gap");
            }
            String news = topic.news();
            if (news != null) {
                List.copyOf(topic.subscribers).forEach(subscriber -> subscriber.send(news));
            }
            return true;
        } catch (Refusal interrupted) {
            List.copyOf(topic.subscribers).forEach(subscriber -> subscriber.close(interrupted.getMessage()));
            return false;
        }
    }
}
