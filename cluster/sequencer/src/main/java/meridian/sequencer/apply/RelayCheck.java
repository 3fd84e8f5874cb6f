package meridian.sequencer.apply;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.links.Feed;
import meridian.sequencer.apply.Sightings.Sighting;
import meridian.sequencer.raft.RaftServer;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.StreamEnds;
import meridian.stream.block.Block;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;
import meridian.stream.net.SightingReporter;
import meridian.stream.net.Source;

/**
 * Asks the relays how far the stream went, while no leader has survived to say so. A relay holds only what was committed, so
 * one that is beyond the best log proves a loss that the sequencers' disks may not show. One that is silent proves nothing. The
 * {@link Sightings} of replicas and backups are held against the log in the same way. The
 * consensus thread reviews; any thread may ask for the finding.
 */
public final class RelayCheck {
    /** An ordinary election, or a restart beside a leader, is over before anything is done. */
    private static final long QUIET_NANOS = 100_000_000;

    /** For a relay that neither answers nor refuses the connection. */
    private static final long PATIENCE_NANOS = 3_000_000_000L;

    /** From the start of the process. Replicas and backups cannot be asked, but they dial several times in this. */
    private static final long LISTENING_NANOS = 400_000_000;

    private static final Comparator<HistoryEnd> BY_SEQUENCE = Comparator.comparingLong(HistoryEnd::sequence);

    private final Node node;
    private final Network network;
    private final Applier applier;
    private final List<NodeConfig> relays;
    private final LostRelays lost;
    private final List<Source> sources = new ArrayList<>();
    private final Set<NodeConfig> answered = new HashSet<>();

    /** A relay that was once seen ahead has proved the loss, even if it then dies. */
    private final Map<NodeConfig, HistoryEnd> ahead = new LinkedHashMap<>();

    private final boolean bothSitesVote;
    /** If both sites vote the best log may be anywhere, and the venue's last records at any of these. */
    private Set<String> votingSites = Set.of();

    private long neededSinceNanos;
    private OptionalLong firstReviewNanos = OptionalLong.empty();
    private volatile Position checked;
    private CompletableFuture<Optional<LogEnd>> numbered;
    private volatile Finding finding;

    /**
     * @param relay the one that is furthest beyond the log, if any is, with {@code relaySequence} its last number
     * @param silent those that have not answered, at either site
     * @param anySilentHere whether one of those is at this site. Only an operator's decision waits for the other site
     * @param unproved the last record of each that has any beyond the log only in {@code stream-damaged}
     * @param anyForgetful whether one may have lost records that it had passed on
     * @param anyGivenUp whether one was passed over as one of the {@link LostRelays}
     * @param sighting the furthest that is beyond both the log and every relay
     * @param movedTo a voter at another site that the log does not know, and that vouched for the furthest relay's last block
     */
    public record Finding(
            LogEnd end,
            Optional<NodeConfig> relay,
            long relaySequence,
            Set<NodeConfig> allAhead,
            List<NodeConfig> silent,
            boolean anySilentHere,
            Map<NodeConfig, Long> unproved,
            boolean anyForgetful,
            boolean anyGivenUp,
            Optional<Sighting> sighting,
            Optional<NodeConfig> movedTo) {
        public StreamEnds ends() {
            Sighting furthest =
                    sighting.orElse(new Sighting(relay.map(NodeConfig::id).orElse(0), relaySequence));
            return new StreamEnds(end.state().sequence(), furthest.senderId(), furthest.sequence());
        }

        public long seenSequence() {
            return sighting.map(Sighting::sequence).orElse(0L);
        }

        public boolean provesALoss() {
            return relay.isPresent() || sighting.isPresent();
        }

        public Optional<String> shortfall(ClusterConfig cluster) {
            return relay.map(ahead -> ahead.name() + " holds records that this sequencer lacks, up to " + relaySequence)
                    .or(() -> sighting.map(
                            seen -> nameOf(cluster, seen.senderId()) + " has seen records up to " + seen.sequence()))
                    .map(lack -> lack + ", and its own log would end at "
                            + end.state().sequence());
        }

        /** Why this site must not go on from its own disks, whatever is put back. */
        public Optional<String> displacement() {
            return movedTo.map(voter -> relay.orElseThrow().name() + " shows that " + voter.name()
                    + " has become a voter since this disk's time, so the venue may be trading at " + voter.site()
                    + ". Let the sites reach each other, or see docs/runbooks/losing-a-site.md");
        }

        public Optional<String> silence() {
            return silent.isEmpty() ? Optional.empty() : Optional.of("it has had no answer from " + namesOf(silent));
        }

        /** Why an operator who has declared these relays lost may not end history yet. */
        public Optional<String> objectionToGoingWithout(Set<NodeConfig> lost, long lastKept) {
            List<NodeConfig> damaged = unproved.keySet().stream()
                    .filter(keeper -> unproved.get(keeper) > lastKept)
                    .toList();
            if (!lost.containsAll(damaged)) {
                return Optional.of("records beyond the best log lie behind damage at " + namesOf(damaged)
                        + ", and clients may have heard of them. `meridian replay --files` prints them from stream-damaged. To go on without them, add --lost "
                        + namesOf(Stream.concat(silent.stream(), damaged.stream())
                                .distinct()
                                .toList()));
            }
            return lost.containsAll(silent)
                    ? Optional.empty()
                    : silence()
                            .map(text -> text + ", and a relay may hold records that clients have heard of."
                                    + " Start each. To go on without whatever they hold, add --lost "
                                    + namesOf(silent));
        }

        private static String namesOf(List<NodeConfig> relays) {
            return relays.stream().map(NodeConfig::name).collect(Collectors.joining(","));
        }
    }

    public RelayCheck(Node node, Network network, Applier applier) {
        this.node = node;
        this.network = network;
        this.applier = applier;
        relays = node.cluster().nodes(NodeRole.RELAY);
        lost = new LostRelays(node);
        bothSitesVote = node.cluster().bothSitesVote();
    }

    /** Of a relay, or of the sender of a sighting. */
    public static String nameOf(ClusterConfig cluster, int id) {
        return cluster.node(id).map(NodeConfig::name).orElse(id == SightingReporter.BACKUP ? "a backup" : "node " + id);
    }

    public LostRelays lost() {
        return lost;
    }

    /** Empty until every relay has answered or had its time, and again whenever the log's end moves. */
    public Optional<Finding> findingFor(Position last) {
        return Optional.ofNullable(finding)
                .filter(found -> found.end().position().equals(last));
    }

    /** See {@link Finding#displacement}. */
    public Optional<String> displacement(Position last) {
        return findingFor(last).flatMap(Finding::displacement);
    }

    /** @param committed the newest timelines that this member or a peer of the same history has applied */
    public void review(RaftServer log, boolean needed, Timelines committed, long nowNanos) {
        lost.forgetThoseThatRejoin(network, committed, nowNanos);
        if (firstReviewNanos.isEmpty()) {
            firstReviewNanos = OptionalLong.of(nowNanos);
        }
        if (!needed) {
            applier.sightings().forget();
        }
        Position last = needed ? log.last() : null;
        if (last == null || !last.equals(checked)) {
            startOver(last, nowNanos);
        } else if (nowNanos - neededSinceNanos >= QUIET_NANOS) {
            votingSites = log.membership().everybody().stream()
                    .flatMap(id -> node.cluster().node(id).stream())
                    .map(NodeConfig::site)
                    .collect(Collectors.toSet());
            number(log, last).ifPresent(end -> compare(end, committed, nowNanos));
        }
    }

    private void startOver(Position last, long nowNanos) {
        checked = last;
        neededSinceNanos = nowNanos;
        numbered = null;
        finding = null;
        sources.forEach(Source::close);
        sources.clear();
        answered.clear();
        ahead.clear();
    }

    private Optional<LogEnd> number(RaftServer log, Position last) {
        if (numbered == null || (numbered.isDone() && numbered.join().isEmpty())) {
            numbered = CompletableFuture.supplyAsync(
                    () -> LogEnd.of(log, last, applier.checkpoints().newest(), () -> last.equals(checked)),
                    node.background());
        }
        return numbered.getNow(Optional.empty());
    }

    private void compare(LogEnd end, Timelines committed, long nowNanos) {
        if (sources.size() < relays.size()) {
            neededSinceNanos = nowNanos - QUIET_NANOS;
            relays.forEach(relay -> sources.add(new Source(node.clock(), network, relay.peerAddress())));
        }
        boolean anyAwaited = nowNanos - firstReviewNanos.orElseThrow() < LISTENING_NANOS;
        boolean anyForgetful = false;
        boolean anyGivenUp = false;
        Map<NodeConfig, Long> damaged = new LinkedHashMap<>();
        for (int i = 0; i < sources.size(); i++) {
            Comparison comparison = compare(sources.get(i), end, nowNanos);
            anyAwaited |= comparison == Comparison.AWAITED;
            anyForgetful |= sources.get(i).mayHaveForgotten() && isHere(relays.get(i));
            if (comparison == Comparison.AHEAD) {
                ahead.merge(relays.get(i), sources.get(i).end(), BinaryOperator.maxBy(BY_SEQUENCE));
            }
            if (comparison == Comparison.AHEAD || comparison == Comparison.NOTHING_MORE) {
                answered.add(relays.get(i));
            }
            Source source = sources.get(i);
            if (answered.contains(relays.get(i)) && lost.isLeftBehind(relays.get(i), source.timelines(), committed)) {
                anyGivenUp = true;
            } else if (source.unprovedSequence() > Math.max(end.state().sequence(), source.lastSequence())
                    && !committed.hasGivenUp(new HistoryEnd(source.timelines(), source.unprovedSequence()))) {
                damaged.put(relays.get(i), source.unprovedSequence());
            }
        }
        ahead.entrySet().removeIf(relay -> isGivenUp(relay.getKey(), relay.getValue(), committed));
        if (finding != null || !anyAwaited || nowNanos - neededSinceNanos > PATIENCE_NANOS) {
            Optional<NodeConfig> furthest = ahead.keySet().stream().max(Comparator.comparing(ahead::get, BY_SEQUENCE));
            long relaySequence =
                    furthest.map(relay -> ahead.get(relay).sequence()).orElse(0L);
            finding = new Finding(
                    end,
                    furthest,
                    relaySequence,
                    Set.copyOf(ahead.keySet()),
                    relays.stream().filter(relay -> !answered.contains(relay)).toList(),
                    relays.stream().anyMatch(relay -> isHere(relay) && !answered.contains(relay)),
                    damaged,
                    !damaged.isEmpty() || anyForgetful,
                    anyGivenUp,
                    applier.sightings()
                            .furthest(seen ->
                                    !end.holds(seen) && !committed.hasGivenUp(seen) && seen.sequence() > relaySequence),
                    furthest.flatMap(relay -> unknownVoterElsewhere(sources.get(relays.indexOf(relay)), end)));
        }
    }

    /** A relay's list can be one change behind, so a single such voter is enough. */
    private Optional<NodeConfig> unknownVoterElsewhere(Source relay, LogEnd end) {
        return Arrays.stream(relay.voters())
                .filter(id -> !end.membership().contains(id))
                .mapToObj(node.cluster()::node)
                .flatMap(Optional::stream)
                .filter(voter -> !voter.sharesASiteWith(node.config()))
                .findFirst();
    }

    private boolean isHere(NodeConfig relay) {
        return relay.sharesASiteWith(node.config()) || (bothSitesVote && votingSites.contains(relay.site()));
    }

    /** Whether the venue is known to have gone on without the relay's last records. */
    public boolean isGivenUp(NodeConfig relay, HistoryEnd end, Timelines committed) {
        return committed.hasGivenUp(end)
                || (!relay.sharesASiteWith(node.config()) && end.timelines().promotions() < committed.promotions())
                || lost.isLeftBehind(relay, end.timelines(), committed);
    }

    private enum Comparison {
        AWAITED,
        DOWN,
        NOTHING_MORE,
        AHEAD
    }

    private Comparison compare(Source relay, LogEnd end, long nowNanos) {
        long sequence = relay.lastSequence();
        boolean alive = relay.isAlive(nowNanos);
        // The log may end with entries that were never committed, under numbers that others then took.
        boolean needsDigest = alive && sequence <= end.state().sequence() && !end.settles(sequence);
        relay.follow(needsDigest ? Feed.HEADERS : Feed.STATUS, Math.max(1, sequence), nowNanos);
        if (!alive) {
            return relay.wasTurnedAway() ? Comparison.DOWN : Comparison.AWAITED;
        } else if (!end.holds(relay.end())) {
            return Comparison.AHEAD;
        } else if (!needsDigest) {
            return end.settles(sequence) ? Comparison.NOTHING_MORE : Comparison.AHEAD;
        }
        Block last = relay.advanceTo(sequence);
        if (last == null) {
            return Comparison.AWAITED;
        }
        return end.gives(last) ? Comparison.NOTHING_MORE : Comparison.AHEAD;
    }
}
