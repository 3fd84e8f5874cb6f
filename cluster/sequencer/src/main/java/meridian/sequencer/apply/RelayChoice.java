package meridian.sequencer.apply;

import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.links.Feed;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;
import meridian.stream.net.Source;

/** The relay whose records are to be put back: that which has the most, if no other disk contradicts it. */
public record RelayChoice(NodeConfig relay, long lastSequence) {
    /** For a relay that neither answers nor refuses the connection. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long POLL_NANOS = 1_000_000;

    /**
     * Blocks. Any one relay may be alone in knowing that a branch was given up, so all have to answer.
     *
     * @param ahead the relays that were found to hold what the log would not give
     * @param lost the relays whose disks an operator has declared gone
     * @param givenUp recognises a relay whose last records the venue has gone on without
     * @param sequencers where the history of each ends, by name
     */
    public static RelayChoice make(
            Node node,
            Set<NodeConfig> ahead,
            Set<NodeConfig> lost,
            BiPredicate<NodeConfig, HistoryEnd> givenUp,
            Map<String, HistoryEnd> sequencers)
            throws IOException {
        Map<NodeConfig, Source> answers = ask(node, node.cluster().nodes(NodeRole.RELAY));
        for (NodeConfig relay : node.cluster().nodes(NodeRole.RELAY)) {
            if (answers.containsKey(relay) && lost.contains(relay)) {
                throw new IOException(
                        relay.name() + " answers, so it is not lost. If its history is a wrong one, stop it");
            } else if (!answers.containsKey(relay) && !lost.contains(relay)) {
                throw new IOException(
                        relay.name()
                                + " does not answer, and may hold later records than any other. Start it, or if its disk is gone, name it with --lost");
            }
        }
        answers.entrySet()
                .removeIf(answer ->
                        givenUp.test(answer.getKey(), answer.getValue().end()));
        Map<String, HistoryEnd> ends = new LinkedHashMap<>(sequencers);
        answers.forEach((relay, answer) -> ends.put(relay.name(), answer.end()));
        NodeConfig chosen = answers.keySet().stream()
                .filter(ahead::contains)
                .max(Comparator.comparingLong(relay -> answers.get(relay).lastSequence()))
                .orElseThrow(() -> new IOException("no relay that answers holds records that this sequencer lacks"));
        int promotions = answers.get(chosen).timelines().promotions();
        List<Timelines> known = sequencers.values().stream()
                .map(HistoryEnd::timelines)
                .filter(own -> !own.isEmpty())
                .toList();
        if (!chosen.sharesASiteWith(node.config())
                && !known.isEmpty()
                && known.stream().allMatch(own -> own.promotions() < promotions)) {
            throw new IOException(
                    chosen.name() + " shows that its site has been promoted, so this one is not the venue");
        }
        requireNoFork(chosen, ends);
        return new RelayChoice(chosen, answers.get(chosen).lastSequence());
    }

    /** Blocks. Of this site's relays that answer, the one that has the most. */
    public static RelayChoice furthest(Node node) throws IOException {
        Map<NodeConfig, Source> answers = ask(node, node.site().nodes(NodeRole.RELAY));
        NodeConfig chosen = answers.keySet().stream()
                .max(Comparator.comparingLong(relay -> answers.get(relay).lastSequence()))
                .orElseThrow(() -> new IOException("no relay of its site answers"));
        Map<String, HistoryEnd> ends = new LinkedHashMap<>();
        answers.forEach((relay, answer) -> ends.put(relay.name(), answer.end()));
        requireNoFork(chosen, ends);
        return new RelayChoice(chosen, answers.get(chosen).lastSequence());
    }

    /** The nodes that keep the stream. */
    public static List<NodeConfig> keepersOf(ClusterConfig cluster) {
        return Stream.concat(cluster.nodes(NodeRole.RELAY).stream(), cluster.nodes(NodeRole.SEQUENCER).stream())
                .toList();
    }

    /** Blocks. Where the stream of each keeper that answers ends, at any place. A promotion that has yet to begin is no part of it. */
    public static Map<NodeConfig, StreamEnd> askEveryKeeper(Node node) {
        Map<NodeConfig, StreamEnd> ends = new LinkedHashMap<>();
        ask(node, keepersOf(node.cluster()))
                .forEach((keeper, answer) -> ends.put(keeper, StreamEnd.of(answer.timelines(), answer.lastSequence())));
        return ends;
    }

    /**
     * Of all keepers, the one that has the most of the history which this site's relays have. An order may have been confirmed on the word
     * of any of them, and never have reached those relays.
     */
    public static RelayChoice furthestKeeper(ClusterConfig site, Map<NodeConfig, StreamEnd> ends) throws IOException {
        Comparator<NodeConfig> byLength =
                Comparator.comparingLong(keeper -> ends.get(keeper).lastSequence());
        List<NodeConfig> ownRelays =
                site.nodes(NodeRole.RELAY).stream().filter(ends::containsKey).toList();
        NodeConfig ownRelay =
                ownRelays.stream().max(byLength).orElseThrow(() -> new IOException("no relay of its site answers"));
        Map<String, HistoryEnd> named = new LinkedHashMap<>();
        ownRelays.forEach(relay -> named.put(relay.name(), ends.get(relay).history()));
        requireNoFork(ownRelay, named);

        StreamEnd here = ends.get(ownRelay);
        List<NodeConfig> continuing = ends.keySet().stream()
                .filter(keeper -> ends.get(keeper).continues(here))
                .toList();
        NodeConfig chosen = continuing.stream()
                .filter(keeper -> continuing.stream()
                        .noneMatch(other -> ends.get(other)
                                .timelines()
                                .hasGivenUp(ends.get(keeper).history())))
                .max(byLength.thenComparing(ownRelay::equals))
                .orElse(ownRelay);
        return new RelayChoice(chosen, ends.get(chosen).lastSequence());
    }

    private static void requireNoFork(NodeConfig chosen, Map<String, HistoryEnd> ends) throws IOException {
        HistoryEnd end = ends.get(chosen.name());
        for (Map.Entry<String, HistoryEnd> other : ends.entrySet()) {
            if (end.forksFrom(other.getValue())) {
                throw new IOException(chosen.name() + " holds another history than " + other.getKey()
                        + ": the first goes " + end + ", and the second " + other.getValue()
                        + ". Find out which is wrong, as the runbook for a lost quorum says");
            }
        }
    }

    /** The sources are closed, and keep what they last heard. */
    private static Map<NodeConfig, Source> ask(Node node, List<NodeConfig> keepers) {
        Map<NodeConfig, Source> answers = new TreeMap<>(Comparator.comparingInt(NodeConfig::id));
        try (Network network = node.newNetwork()) {
            Map<NodeConfig, Source> awaited = new LinkedHashMap<>();
            keepers.forEach(relay -> awaited.put(relay, new Source(node.clock(), network, relay.peerAddress())));
            long endNanos = node.clock().nanoTime() + PATIENCE_NANOS;
            while (!awaited.isEmpty() && node.clock().nanoTime() - endNanos < 0) {
                network.poll(POLL_NANOS);
                long nowNanos = node.clock().nanoTime();
                awaited.forEach((relay, source) -> {
                    source.follow(Feed.STATUS, 1, nowNanos);
                    if (source.isAlive(nowNanos)) {
                        answers.put(relay, source);
                    }
                });
                awaited.entrySet()
                        .removeIf(asked -> answers.containsKey(asked.getKey())
                                || asked.getValue().wasTurnedAway());
            }
        }
        return answers;
    }
}
