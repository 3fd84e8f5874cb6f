package meridian.operator.cli.nodes;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import meridian.operator.cluster.NodeStatus;

/** What {@code status} says of how far back the venue remembers tags. */
final class TagMemoryNote {
    private static final String ALL = "tag_memory_seconds";
    private static final String TRADED = "traded_tag_memory_seconds";
    private static final Duration PROMISED = Duration.ofMinutes(5);

    private TagMemoryNote() {}

    /** Empty while the venue has forgotten none. */
    static Optional<String> of(List<NodeStatus> statuses) {
        return statuses.stream()
                .filter(status -> status.ready() && status.json().has(ALL) && status.number(ALL) >= 0)
                .min(Comparator.comparingLong(status -> status.number(ALL)))
                .map(status -> text(status.number(ALL), status.number(TRADED)));
    }

    static String text(long seconds, long tradedSeconds) {
        String reach = "every session's tags are remembered for the last " + span(seconds)
                + (tradedSeconds < 0
                        ? ", and none of an order that traded has been forgotten."
                        : ", and those of orders that traded for " + span(tradedSeconds) + ".");
        return seconds < PROMISED.toSeconds()
                ? "Warning: the memory of tags is short: " + reach + System.lineSeparator()
                        + "A later resend can make a second order. See docs/runbooks/short-tag-memory.md."
                : "Note: " + reach;
    }

    private static String span(long seconds) {
        Duration span = Duration.ofSeconds(seconds);
        return span.toMinutes() < 10
                ? seconds + " s"
                : span.toHours() < 10 ? span.toMinutes() + " min" : span.toHours() + " h";
    }
}
