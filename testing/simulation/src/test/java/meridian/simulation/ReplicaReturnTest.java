package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.SetWitnessEncoder;
import meridian.replica.snapshot.SnapshotStore;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica of the compact layout comes back by itself, promptly and without a false alarm. */
@Tag("slow")
class ReplicaReturnTest {
    private Venue venue;
    private Simulation simulation;
    private List<Machine> witnesses;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 4);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWitnessNeedsNoRoomOnItsDisk(long seed) throws IOException {
        open(seed, Map.of(Setting.RETAIN_MESSAGES, 0L));
        Machine relay = venue.machines(node -> node.is(NodeRole.RELAY)).get(0);
        await("history to be dropped", () -> relay.admin().number("stream_oldest") > 1);
        Machine witness = witnesses.get(2);

        witness.process().kill();
        Path snapshots = witness.config().directory().resolve("snapshots");
        Disks.wipe(snapshots);
        Files.createFile(snapshots); // So that nothing can be written there.
        witness.start();

        simulation.settle();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSnapshotterGetsPastRulesThatItLacksByALaterSnapshot(long seed) {
        open(seed, Map.of(Setting.RETAIN_MESSAGES, Long.MAX_VALUE));
        List<Machine> pair = venue.machines(node -> node.is(NodeRole.SNAPSHOTTER));
        Machine older = pair.get(0);
        await(
                "an archive",
                () -> older.admin().number("archived") > 0 && older.admin().number("snapshot") > 0);
        older.process().kill();
        long missed = venue.oracle.sequence() + 10;
        await("a later snapshot", () -> pair.get(1).admin().number("snapshot") > missed);

        older.lackRulesAt(missed);
        older.start();

        simulation.settle();
        await("its archive to be whole", () -> older.admin().number("archived_after") < missed);
    }

    @Test
    void whatBothSnapshottersSkipInThatWayIsMadeAgainOnceOneHasTheRules() throws IOException {
        open(1, Map.of(Setting.RETAIN_MESSAGES, Long.MAX_VALUE));
        List<Machine> pair = venue.machines(node -> node.is(NodeRole.SNAPSHOTTER));
        await("an archive", () -> pair.get(0).admin().number("archived") > 0);
        pair.get(0).process().kill();
        long missed = venue.oracle.sequence() + 10;
        await("a later snapshot", () -> pair.get(1).admin().number("snapshot") > missed);
        pair.get(1).process().kill();
        Disks.wipe(pair.get(1).config().directory().resolve("output")); // As if it had yet to archive any of it.
        for (Machine older : pair) {
            older.lackRulesAt(missed);
            older.start();
        }
        runFor(30_000);
        simulation.awaitEveryNode();
        assertThat(venue.trace.events()).contains("rebuild");
        for (Machine older : pair) {
            assertThat(older.admin().number("archived_after")).isGreaterThan(missed);
            await("history to be kept for the gap", () -> older.admin().number("archive_replayable_gaps") > 0);
        }

        pair.get(0).process().kill();
        pair.get(0).limitReplay(100_000); // In place of the lack of rules.
        pair.get(0).start();

        for (Machine each : pair) {
            await("its archive to be whole", () -> each.admin().number("archived_after") < missed);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soDoesAWitnessThatStartsFromItsReserveLongBeforeTheSnapshotters(long seed) throws IOException {
        open(seed, Map.of(Setting.RETAIN_MESSAGES, Long.MAX_VALUE));
        List<Machine> pair = venue.machines(node -> node.is(NodeRole.SNAPSHOTTER));
        Machine older = witnesses.get(2);
        await("a snapshot", () -> pair.get(0).admin().number("snapshot") > 0);
        older.process().kill();
        long reserve = pair.get(0).admin().number("snapshot");
        Disks.write(snapshotFile(older, reserve), Files.readAllBytes(snapshotFile(pair.get(0), reserve)));
        long missed = venue.oracle.sequence() + 10;
        await("a later snapshot", () -> pair.get(1).admin().number("snapshot") > missed);
        venue.clients.stopTrading();
        simulation.await(venue.clients::whatTheyAwait);
        List<Machine> away = venue.machines(node -> node.config().isReplica() && node != older);
        away.forEach(replica -> replica.process().kill());

        older.lackRulesAt(missed);
        older.start();
        runFor(20_000);
        away.forEach(Machine::start);

        simulation.awaitEveryNode();
    }

    private static Path snapshotFile(Machine replica, long sequence) {
        return new SnapshotStore(replica.config().directory().resolve("snapshots")).file(sequence);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWitnessDoesNotWaitForASnapshotThatOnlyItCouldCertify(long seed) {
        open(seed, Map.of(Setting.SNAPSHOT_EVERY_MESSAGES, 1_000L));
        await("a snapshot", () -> venue.oracle.control().lastMarker() > 0);
        long marker = venue.oracle.control().lastMarker();
        await("it to be old", () -> venue.oracle.sequence() > marker + 400);
        List<Machine> others = witnesses.subList(1, witnesses.size());
        Machine needed = witnesses.get(2);

        others.forEach(other -> other.process().kill());
        needed.start();
        runFor(1_000);

        assertThat(needed.admin().value("state")).isNotEqualTo("loading");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aReplicaThatRebuildsDoesNotTakeItsEarlierLifeForATwin(long seed) {
        open(seed, Map.of(Setting.SNAPSHOT_EVERY_MESSAGES, 1_000_000L));
        Machine witness = witnesses.get(2);
        runFor(5_000);
        witness.process().kill();
        witness.limitReplay(1_000);
        witness.start();
        simulation.awaitEveryNode();
        runFor(2_000);

        witness.corrupt("misread", Map.of());
        await("the fence", () -> witness.admin().number("times_fenced") == 1);
        simulation.settle();

        assertThat(venue.trace.events()).doesNotContain("twin");
    }

    /** The relays keep only the newest attestations, so those for what it replays are gone. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aReplicaThatWasPausedCatchesUpWithoutLosingOutput(long seed) {
        open(seed, Map.of(Setting.RECENT_OUTPUT_MB, 16L, Setting.RETAIN_MESSAGES, Long.MAX_VALUE));

        Runnable resume = witnesses.get(2).process().pause();
        // Far more than the ring holds, and fewer than the chain values that a witness keeps.
        for (long until = venue.oracle.sequence() + 2_500; venue.oracle.sequence() < until; ) {
            simulation.advance();
        }
        resume.run();
        simulation.settle();

        assertThat(venue.trace.story()).noneMatch(line -> line.contains("stopped_serving"));
    }

    /** Nobody can vouch for its output any more, so it opens its roles anew. Its peers serve meanwhile. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aPauseBeyondTheChainValuesThatWitnessesKeepDisturbsNoClient(long seed) {
        open(seed, Map.of(Setting.RECENT_OUTPUT_MB, 16L, Setting.RETAIN_MESSAGES, Long.MAX_VALUE));
        venue.clients.demandPromptOutcomes();
        long before = simulation.interruptions();

        Runnable resume = witnesses.get(2).process().pause();
        for (long until = venue.oracle.sequence() + 5_000; venue.oracle.sequence() < until; ) {
            simulation.advance();
        }
        resume.run();
        simulation.awaitEveryNode();
        simulation.settle();

        assertThat(simulation.interruptions()).isEqualTo(before);
    }

    @Test
    @ExpectedToFail(
            value = "C5: output waits until a second witness has caught up",
            withExceptions = AssertionError.class)
    void outputGoesOnWhileTwoWitnessesReplay() {
        open(1, Map.of(Setting.SNAPSHOT_EVERY_MESSAGES, 1_000_000L));
        await("some history", () -> venue.oracle.sequence() > 1_000);

        for (Machine witness : witnesses.subList(1, witnesses.size())) {
            witness.process().kill();
            witness.limitReplay(200);
            witness.start();
        }
        long stoppedAt = venue.oracle.sequence();
        runFor(2_000);

        assertThat(witnesses.get(0).admin().number("certified")).isGreaterThan(stoppedAt);
    }

    /** The remedy for C5 needs no further core in the compact layout: the risk replicas have one already. */
    @ParameterizedTest
    @MethodSource("seeds")
    void withTheRiskReplicasAsWitnessesOutputGoesOnWhileTwoReplay(long seed) {
        open(seed, Map.of(Setting.SNAPSHOT_EVERY_MESSAGES, 1_000_000L), ReplicaReturnTest::withMatchingIfRisk);
        for (Machine risk : venue.machines(node -> node.is(NodeRole.RISK))) {
            int before = venue.oracle.control().witnesses().length;
            await("a further witness", () -> {
                venue.clients.operate(Messages.of(
                        new SetWitnessEncoder(),
                        change -> change.nodeId((short) risk.config().id())
                                .witness(Flag.Yes)
                                .expectedCount((short) 0)));
                return venue.oracle.control().witnesses().length > before;
            });
            simulation.awaitEveryNode();
        }
        // How long this takes is up to the traders, of whom some seeds draw few and slow ones.
        while (venue.oracle.sequence() <= 1_000) {
            long before = venue.oracle.sequence();
            runFor(500);
            assertThat(venue.oracle.sequence()).isGreaterThan(before);
        }

        for (Machine witness : witnesses.subList(1, 3)) {
            witness.process().kill();
            witness.limitReplay(200);
            witness.start();
        }
        long stoppedAt = venue.oracle.sequence();
        runFor(2_000);

        assertThat(witnesses.get(0).admin().number("certified")).isGreaterThan(stoppedAt);
    }

    private static NodeConfig withMatchingIfRisk(NodeConfig node) {
        Set<NodeRole> roles = EnumSet.copyOf(node.roles());
        if (node.has(NodeRole.RISK)) {
            roles.add(NodeRole.MATCHING);
        }
        return new NodeConfig(node.id(), node.name(), roles, node.host(), node.port(), node.directory());
    }

    private void open(long seed, Map<Setting, Long> changed) {
        open(seed, changed, UnaryOperator.identity());
    }

    private void open(long seed, Map<Setting, Long> changed, UnaryOperator<NodeConfig> changeNode) {
        venue = new Venue(seed, Layout.COMPACT, Fabric.Tap.NONE, drawn -> {
            Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
            settings.putAll(changed);
            return new ClusterConfig(
                    drawn.name(),
                    drawn.operatorCredential(),
                    drawn.nodes().stream().map(changeNode).toList(),
                    settings);
        });
        simulation = new Simulation(venue);
        witnesses = venue.machines(node -> node.is(NodeRole.MATCHING));
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        simulation.awaitEveryNode();
    }

    private void await(String what, BooleanSupplier condition) {
        simulation.await(() -> condition.getAsBoolean() ? Optional.empty() : Optional.of("waiting for " + what));
    }

    private void runFor(long millis) {
        for (long end = venue.scheduler.nanoTime() + MILLISECONDS.toNanos(millis); venue.scheduler.nanoTime() < end; ) {
            simulation.advance();
        }
    }

    @AfterEach
    void close() {
        venue.close();
    }
}
