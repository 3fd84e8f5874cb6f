package meridian.backup.take;

import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.links.Feed;
import meridian.stream.block.HistoryEnd;
import meridian.stream.net.Source;

/**
 * Asks the sequencers and relays of both sites how far the venue has come. No relay can say, since any may lag or be of a site that was
 * abandoned. But a client hears only of what a majority of the voters has, so every other majority has it too.
 */
final class RollCall {
    /** How long a silent node is waited for, in case it knows of a promotion. */
    private static final long FOR_EACH_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long FOR_A_MAJORITY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** @param isCertain whether it is known to include all that was confirmed before the call. If not, it is the furthest relay's */
    record Head(HistoryEnd end, boolean isCertain) {}

    /** The word of a sequencer, or of a relay that the sequencers have vouched for. */
    record Word(int nodeId, boolean ofRelay, HistoryEnd end, List<Integer> voters, boolean leads) {
        private int promotions() {
            return end.timelines().promotions();
        }
    }

    private RollCall() {}

    /** The links are new, so that nothing that was said before the call can count. */
    static Head take(Sources sources) throws IOException {
        List<NodeConfig> sequencers = sources.nodes(NodeRole.SEQUENCER);
        Map<NodeConfig, Source> links = new HashMap<>();
        Stream.concat(sequencers.stream(), sources.nodes(NodeRole.RELAY).stream())
                .forEach(node -> links.put(node, new Source(Clock.SYSTEM, sources.network, node.peerAddress())));
        Map<NodeConfig, Word> heard = new HashMap<>();
        try {
            for (long startNanos = System.nanoTime(); ; sources.poll(Sources.POLL_NANOS)) {
                long nowNanos = System.nanoTime();
                links.forEach((node, link) -> {
                    link.follow(Feed.STATUS, 1, nowNanos);
                    wordOf(node, link, nowNanos).ifPresent(word -> heard.put(node, word));
                });
                boolean allHaveSpoken = nowNanos - startNanos > FOR_EACH_NANOS
                        || links.values().stream().allMatch(link -> link.isAlive(nowNanos) || link.wasTurnedAway());
                Optional<Head> head = headBy(heard.values(), heard.keySet().containsAll(sequencers));
                if (nowNanos - startNanos > FOR_A_MAJORITY_NANOS
                        || (allHaveSpoken && head.filter(Head::isCertain).isPresent())) {
                    return head.orElseThrow(
                            () -> new IOException("no relay answers that the sequencers have vouched for"));
                }
            }
        } finally {
            links.values().forEach(Source::close);
        }
    }

    /** A sequencer may name a promotion that was given up, so its timelines count only as far as its records go. */
    private static Optional<Word> wordOf(NodeConfig node, Source link, long nowNanos) {
        boolean isRelay = !node.has(NodeRole.SEQUENCER);
        if (!link.isAlive(nowNanos) || (isRelay && !link.isConfirmed())) {
            return Optional.empty();
        }
        long last = link.lastSequence();
        return Optional.of(new Word(
                node.id(),
                isRelay,
                isRelay ? link.end() : new HistoryEnd(link.timelines().upTo(last), last),
                IntStream.of(link.voters()).boxed().toList(),
                link.leads()));
    }

    /** Voters without a leader may have been removed and not know it, unless there is nobody else who could have taken over. */
    static Optional<Head> headBy(Collection<Word> words, boolean ofEverySequencer) {
        int promotions = words.stream().mapToInt(Word::promotions).max().orElse(0);
        List<Word> present =
                words.stream().filter(word -> word.promotions() == promotions).toList();
        Optional<Word> agreed = present.stream()
                .filter(word -> (word.leads || ofEverySequencer) && hasAMajority(word, present))
                .findAny();
        return present.stream()
                .filter(word -> agreed.map(voter -> voter.end.timelineId() == word.end.timelineId())
                        .orElse(word.ofRelay))
                .map(Word::end)
                .max(Comparator.comparingInt(
                                (HistoryEnd end) -> end.timelines().all().size())
                        .thenComparingLong(HistoryEnd::sequence))
                .map(end -> new Head(end, agreed.isPresent()));
    }

    private static boolean hasAMajority(Word word, List<Word> words) {
        long alike = words.stream()
                .filter(other -> word.voters.contains(other.nodeId)
                        && other.voters.equals(word.voters)
                        && other.end.timelineId() == word.end.timelineId())
                .count();
        return 2 * alike > word.voters.size();
    }
}
