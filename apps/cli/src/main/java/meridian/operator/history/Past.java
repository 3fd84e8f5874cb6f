package meridian.operator.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.history.Rerun;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.platform.net.Tls;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.links.Feed;
import meridian.protocol.version.KnownVersions;
import meridian.replica.peer.PeerClient;
import meridian.replica.poison.Votes;
import meridian.replica.snapshot.SavedState;
import meridian.replica.snapshot.SnapshotStore;
import meridian.stream.block.Timelines;
import meridian.stream.net.Source;
import meridian.stream.net.StreamReader;

/** A running cluster's history, read from its relays and snapshotters. Nothing here publishes anything. */
public final class Past implements Rerun.Records, AutoCloseable {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final String VOUCHED_FOR =
            "that the sequencers have vouched for; without a quorum, use replay --files";

    private record Snapshot(long sequence, NodeConfig holder) {}

    private final Cluster cluster;
    private List<InetSocketAddress> relays;
    private final Network network;
    private final PeerClient peers;

    public Past(Cluster cluster) {
        this.cluster = cluster;
        network = new NettyNetwork(nodeIdentity(cluster.config()));
        peers = new PeerClient(network, Clock.SYSTEM);
    }

    /** History shows every account's orders, so it is for those who hold a replica's key. */
    public static Tls nodeIdentity(ClusterConfig config) {
        return config.replicas().stream()
                .filter(node -> config.keys()
                        .map(keys -> Files.isReadable(keys.node(node.name()).privateKey()))
                        .orElse(true))
                .findFirst()
                .map(node -> ClusterTls.forToolAs(config, node))
                .orElseThrow(() ->
                        new OperatorException("run this on one of the cluster's machines: it needs a replica's key"));
    }

    public long head() {
        return highestAtRelays(NodeStatus::sequence);
    }

    @Override
    public Timelines timelines() {
        return timelinesAt(relays().get(0));
    }

    private Timelines timelinesAt(InetSocketAddress address) {
        Source relay = new Source(Clock.SYSTEM, network, address);
        for (long startNanos = System.nanoTime(); relay.timelines().isEmpty(); network.poll(POLL_NANOS)) {
            if (System.nanoTime() - startNanos > PATIENCE_NANOS) {
                throw new OperatorException("the relay at " + address + " does not answer");
            }
            relay.follow(Feed.STATUS, 1, System.nanoTime());
        }
        relay.close();
        return relay.timelines();
    }

    /** The oldest record that every trusted relay has. */
    public long oldest() {
        return highestAtRelays(status -> status.number("stream_oldest"));
    }

    private long highestAtRelays(ToLongFunction<NodeStatus> figure) {
        return trustedRelays().stream().mapToLong(figure).max().orElseThrow();
    }

    /** A relay's disk may be an old one, and the records of one that hears no sequencers may have been given up since. */
    private List<NodeStatus> trustedRelays() {
        List<NodeStatus> answers = cluster.statuses(cluster.config().nodes(NodeRole.RELAY)).stream()
                .filter(NodeStatus::answered)
                .toList();
        if (answers.isEmpty()) {
            throw new OperatorException("no relay answers");
        }
        answers.forEach(relay -> requireFinalVersion(relay.number("format_version")));
        List<NodeStatus> candidates = withoutSuperseded(answers);
        return Stream.of("timeline_current", "stream_trusted")
                .map(gauge -> candidates.stream()
                        .filter(status -> status.number(gauge) == 1)
                        .toList())
                .filter(relays -> !relays.isEmpty())
                .findFirst()
                .orElseThrow(() -> new OperatorException("no relay answers " + VOUCHED_FOR));
    }

    /** A site that has not heard of a promotion goes on calling itself current. */
    private List<NodeStatus> withoutSuperseded(List<NodeStatus> answers) {
        List<NodeStatus> trusted = answers.stream()
                .filter(relay -> relay.number("stream_trusted") == 1)
                .toList();
        if (trusted.stream().map(relay -> relay.text("timeline")).distinct().count() <= 1) {
            return answers;
        }
        Map<Integer, List<NodeStatus>> byPromotions = trusted.stream()
                .collect(Collectors.groupingBy(
                        relay -> timelinesAt(relay.node().peerAddress()).promotions()));
        return byPromotions.get(Collections.max(byPromotions.keySet()));
    }

    /** A relay's link would be refused, which would look as if it lacked the records. */
    public static void requireFinalVersion(long version) {
        if (version > KnownVersions.ALL.newest()) {
            throw new OperatorException("cluster version " + version
                    + " is final, and this release lacks it; use the release that the nodes run");
        }
    }

    @Override
    public void read(long from, long to, RecordHandler handler) {
        readWhile(from, to, () -> true, handler);
    }

    public void readWhile(long from, long to, BooleanSupplier wanted, RecordHandler handler) {
        RecordHandler bounded = (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            if (sequence <= to && wanted.getAsBoolean()) {
                handler.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            }
        };
        try (StreamReader reader = StreamReader.ofRecords(Clock.SYSTEM, network, relays(), from, bounded)) {
            if (!readThrough(to, reader, wanted)) {
                throw new OperatorException(
                        "record " + reader.nextSequence() + " is no longer online; the oldest is " + reader.oldest());
            }
        }
    }

    /** False if the next record is no longer online. */
    private boolean readThrough(long to, StreamReader reader, BooleanSupplier wanted) {
        long progressNanos = System.nanoTime();
        while (reader.nextSequence() <= to && wanted.getAsBoolean()) {
            long nowNanos = System.nanoTime();
            boolean progressed = reader.doWork(nowNanos) > 0;
            progressNanos = progressed ? nowNanos : progressNanos;
            if (reader.gone()) {
                return false;
            }
            if (nowNanos - progressNanos > PATIENCE_NANOS) {
                throw new OperatorException(
                        "no relay has record " + reader.nextSequence() + ", of those " + VOUCHED_FOR);
            }
            network.poll(progressed ? 0 : POLL_NANOS);
        }
        return true;
    }

    private List<InetSocketAddress> relays() {
        if (relays == null) {
            relays = trustedRelays().stream()
                    .map(status -> status.node().peerAddress())
                    .toList();
        }
        return relays;
    }

    /** A holder checks its files only at its start. The stream may begin just after a snapshot, and then the next block tells. */
    public boolean isOfThisHistory(long last, long digest) {
        List<Long> digests = new ArrayList<>();
        for (long from = last; from <= last + 1 && digests.isEmpty(); from++) {
            try (StreamReader reader = new StreamReader(
                    Clock.SYSTEM,
                    network,
                    relays(),
                    from,
                    block -> digests.add(block.contains(last) ? block.digest() : block.previousDigest()))) {
                readThrough(from, reader, () -> true);
            }
        }
        return !digests.isEmpty() && digests.get(0) == digest;
    }

    /** The exchange as it was after a record. The handler gets the output of later records only. */
    public Core coreAt(long sequence, OutputHandler laterOutput) {
        OutputHandler outputs = (channel, key, number, message, offset, length) -> {
            if (Envelope.sequence(message, offset) > sequence) {
                laterOutput.onOutput(channel, key, number, message, offset, length);
            }
        };
        Core core = cluster.config().nodes(NodeRole.SNAPSHOTTER).stream()
                .flatMap(holder -> LongStream.of(snapshotsOf(holder)).mapToObj(held -> new Snapshot(held, holder)))
                .filter(snapshot -> snapshot.sequence() <= sequence)
                .sorted(Comparator.comparingLong(Snapshot::sequence).reversed())
                .flatMap(snapshot -> load(snapshot, outputs).stream())
                .filter(state ->
                        isOfThisHistory(state.stamp().sequence(), state.stamp().digest()))
                .map(SavedState::core)
                .findFirst()
                .orElseGet(() -> new Core(outputs));
        rejectedRecords(core.sequence()).forEach(core::reject);
        read(core.sequence() + 1, sequence, core);
        return core;
    }

    @Override
    public Core earliestCore(OutputHandler laterOutput) {
        return coreAt(earliestState(), laterOutput);
    }

    /** The first record after which the state can be had, and the stream goes on. */
    public long earliestState() {
        long oldest = oldest();
        return oldest <= 1
                ? 0
                : cluster.config().nodes(NodeRole.SNAPSHOTTER).stream()
                        .flatMapToLong(holder -> LongStream.of(snapshotsOf(holder)))
                        .filter(snapshot -> snapshot + 1 >= oldest)
                        .min()
                        .orElseThrow(() ->
                                new OperatorException("no snapshotter that answers has a snapshot to start from"));
    }

    /** By node ID, from the matching replicas that reach a new record in time. They soon forget it. */
    public Map<Integer, Long> chainsAt(long sequence) {
        List<NodeConfig> replicas = cluster.config().nodes(NodeRole.MATCHING);
        Map<Integer, Long> chains = new HashMap<>();
        Map<NodeConfig, CompletableFuture<?>> questions = new HashMap<>();
        long startNanos = System.nanoTime();
        while (chains.size() < replicas.size() && System.nanoTime() - startNanos < PATIENCE_NANOS) {
            questions.values().removeIf(CompletableFuture::isDone);
            replicas.stream()
                    .filter(replica -> !chains.containsKey(replica.id()) && !questions.containsKey(replica))
                    .forEach(replica -> questions.put(
                            replica,
                            peers.chains(replica, sequence, sequence)
                                    .thenAccept(answer ->
                                            LongStream.of(answer).forEach(chain -> chains.put(replica.id(), chain)))));
            network.poll(POLL_NANOS);
            peers.expire(System.nanoTime());
        }
        return Map.copyOf(chains);
    }

    /** The votes that reject a record come after it, so a replay goes by what the replicas have found. */
    private List<Long> rejectedRecords(long afterSequence) {
        List<NodeStatus> replicas = cluster.statuses(cluster.config().replicas());
        List<Long> known = replicas.stream()
                .flatMap(status -> status.texts("rejected_records").stream())
                .map(Long::valueOf)
                .toList();
        if (replicas.stream().noneMatch(status -> status.ready() || status.number("halted_at") > 0)) {
            read(afterSequence + 1, head(), (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
                long subject = kind == RecordKind.SERVICE ? Votes.subjectOf(payload, offset, length) : Votes.NONE;
                if (subject > afterSequence && !known.contains(subject)) {
                    throw new OperatorException(
                            "record " + subject + " may have been rejected, and no replica is ready to say");
                }
            });
        }
        return known;
    }

    /** History is wanted most when a machine has been lost, and any one holder will do. */
    private long[] snapshotsOf(NodeConfig holder) {
        return await(peers.snapshots(holder).exceptionally(outOfReach -> new long[0]));
    }

    /** Empty if it is damaged or stops coming, since another snapshot gives the same state after a longer replay. */
    private Optional<SavedState> load(Snapshot snapshot, OutputHandler outputs) {
        try {
            Path file = Files.createTempFile("meridian", ".snapshot");
            try {
                byte[] part;
                do {
                    part = await(peers.snapshotPart(snapshot.holder(), snapshot.sequence(), Files.size(file)));
                    Files.write(file, part, StandardOpenOption.APPEND);
                } while (part.length > 0);
                return Optional.of(SnapshotStore.load(file, outputs));
            } finally {
                Files.delete(file);
            }
        } catch (CompletionException | UncheckedIOException unusable) {
            return Optional.empty();
        } catch (IOException e) {
            throw new OperatorException("cannot keep a snapshot in a temporary file: " + e, e);
        }
    }

    private <T> T await(CompletableFuture<T> answer) {
        while (!answer.isDone()) {
            network.poll(POLL_NANOS);
            peers.expire(System.nanoTime());
        }
        return answer.join();
    }

    @Override
    public void close() {
        network.close();
    }
}
