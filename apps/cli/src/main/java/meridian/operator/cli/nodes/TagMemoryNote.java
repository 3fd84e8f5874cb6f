package meridian.operator.cli.nodes;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import meridian.operator.cluster.NodeStatus;

/** What {@code status} says of the memory of tags. */
final class TagMemoryNote {
    private static final String ALL = "tag_memory_seconds";
    private static final String TRADED = "traded_tag_memory_seconds";
    private static final String PLACES = "tag_places_percent";

    /** Nobody is refused below 100. */
    private static final int NEARLY_FULL_PERCENT = 80;

    private TagMemoryNote() {}

    /** Empty while the venue has forgotten none, and has places to spare. */
    static Optional<String> of(List<NodeStatus> statuses) {
        return statuses.stream()
                .filter(status -> status.ready() && status.json().has(ALL))
                .max(Comparator.comparingLong(NodeStatus::sequence))
                .flatMap(status -> text(status.number(PLACES), status.number(ALL), status.number(TRADED)));
    }

    static Optional<String> text(long percent, long seconds, long tradedSeconds) {
        if (percent >= NEARLY_FULL_PERCENT) {
            return Optional.of(
                    "Warning: the tags of the last five minutes take " + percent + "% of their places."
                            + System.lineSeparator()
                            + "From 100%, the busiest accounts can have tagged orders refused. See docs/runbooks/short-tag-memory.md.");
        }
        return seconds < 0
                ? Optional.empty()
                : Optional.of("Note: every session's tags are remembered for the last " + span(seconds)
                        + (tradedSeconds < 0
                                ? ", and none of an order that traded has been forgotten."
                                : ", and those of orders that traded for " + span(tradedSeconds) + "."));
    }

    private static String span(long seconds) {
        Duration span = Duration.ofSeconds(seconds);
        return span.toMinutes() < 10
                ? seconds + " s"
                : span.toHours() < 10 ? span.toMinutes() + " min" : span.toHours() + " h";
    }
}
