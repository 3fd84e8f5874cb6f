package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.OutputHandler;
import meridian.replica.snapshot.SnapshotStore;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replicas lose their disks after history has been dropped, so that the stream alone cannot bring them back. */
@Tag("slow")
class LostDisksTest {
    private static final Map<String, String> REASON = Map.of("reason", "all other disks are lost");

    private Venue venue;
    private Simulation simulation;

    static Stream<Arguments> seeds() {
        return Stream.of(Layout.values())
                .flatMap(layout -> LongStream.rangeClosed(1, 4).mapToObj(seed -> Arguments.of(seed, layout)));
    }

    static Stream<Arguments> twoSeeds() {
        return seeds().filter(run -> (long) run.get()[0] <= 2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void bothSnapshottersComeBackEmpty(long seed, Layout layout) {
        openAndDropHistory(seed, layout);

        replace(machine -> machine.is(NodeRole.SNAPSHOTTER));

        expectRecovery();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theDiskOfAnyOneWitnessIsEnoughAfterAPowerCut(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = machines(NodeRole.MATCHING).get((int) (seed % 3));

        survivor.process().kill();
        replace(machine -> machine.config().isReplica() && machine != survivor);
        survivor.start();

        expectRecovery();
        assertThat(venue.trace.events()).doesNotContain("snapshot_uncertified");
    }

    @ParameterizedTest
    @MethodSource("twoSeeds")
    void aReplicaThatIsNoWitnessIsEnoughWithNoOperator(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = lastReplicaThatIsNoWitness();

        replace(machine -> machine.config().isReplica() && machine != survivor);

        expectRecovery();
    }

    /** The others' disks may go at any moment, and so also just as history is dropped. */
    @ParameterizedTest
    @MethodSource("seeds")
    void theStreamLeavesNoReplicasOwnSnapshotBehind(long seed, Layout layout) {
        open(seed, layout);

        for (long end = venue.scheduler.nanoTime() + SECONDS.toNanos(20); venue.scheduler.nanoTime() < end; ) {
            simulation.advance();
            venue.machines(machine -> machine.config().isReplica()).forEach(this::assertHoldsAStart);
        }

        assertThat(oldestRecord()).isGreaterThan(1);
    }

    @ParameterizedTest
    @MethodSource("twoSeeds")
    void aReplicaThatHasOnlyJustComeBackEmptyIsEnough(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = machines(NodeRole.GATEWAY).get(0);
        replace(survivor::equals);
        while (survivor.admin().number("sequence") == 0) {
            venue.scheduler.runFor(MILLISECONDS.toNanos(1));
        }

        replace(machine -> machine.config().isReplica() && machine != survivor);

        runFor(15);
        simulation.awaitEveryNode();
    }

    /** It may be short of room, or stuck, and the stream's disks must not fill for its sake. */
    @ParameterizedTest
    @MethodSource("twoSeeds")
    void aReplicaThatCannotRenewItsSnapshotDoesNotKeepHistoryForEver(long seed, Layout layout) {
        open(seed, layout);
        Machine stuck = machines(NodeRole.GATEWAY).get(1);
        stuck.process().kill();
        stuck.limitReplay(1);
        stuck.start();

        runFor(20);

        simulation.await(() -> Optional.of("history stays").filter(why -> oldestRecord() <= 1));
    }

    @ParameterizedTest
    @MethodSource("twoSeeds")
    void aStateThatIsDamagedWhileItAwaitsTheOperatorIsSavedAgain(long seed, Layout layout) {
        Machine survivor = loseAllButOneCore(seed, layout);

        Disks.damage(survivor.config().directory().resolve("snapshots"), venue.scheduler);
        runFor(40);
        survivor.admin().begin("accept-state", REASON);

        runFor(15);
        simulation.awaitEveryNode();
        assertThat(venue.trace.events()).contains("snapshot_uncertified");
    }

    /** With its process gone it cannot be saved again, and a read may fail for a reason that passes. */
    @ParameterizedTest
    @MethodSource("twoSeeds")
    void theOnlyStateIsNotGivenUpBecauseItCouldNotBeReadForAWhile(long seed, Layout layout) {
        Machine survivor = loseAllButOneCore(seed, layout);
        venue.clients.process().kill();
        survivor.process().kill();
        List<Path> files = uncertifiedStates(survivor);

        files.forEach(Disks::flipABit);
        survivor.start();
        runFor(15);
        assertThat(uncertifiedStates(survivor)).isNotEmpty();
        assertThat(survivor.admin().whyNotReady("last state").orElseThrow()).contains("cannot be read");
        uncertifiedStates(survivor).forEach(Disks::flipABit);

        awaitCallForAnOperator(survivor);
        survivor.admin().begin("accept-state", REASON);
        runFor(15);
        simulation.awaitEveryNode();
        assertThat(venue.trace.events()).contains("snapshot_uncertified");
    }

    @ParameterizedTest
    @MethodSource("twoSeeds")
    void norBecauseAPeerHasAFileWithALaterName(long seed, Layout layout) {
        Machine survivor = loseAllButOneCore(seed, layout);
        venue.clients.process().kill();
        survivor.process().kill();
        survivor.start();
        awaitCallForAnOperator(survivor);
        List<Path> saved = uncertifiedStates(survivor);

        for (Machine peer : machines(NodeRole.SNAPSHOTTER)) {
            SnapshotStore store = new SnapshotStore(peer.config().directory().resolve("snapshots"));
            Disks.write(store.file(venue.oracle.sequence()), new byte[100]);
        }
        runFor(15);

        assertThat(uncertifiedStates(survivor)).isEqualTo(saved);
    }

    @ParameterizedTest
    @MethodSource("twoSeeds")
    void norIsTheLastCertifiedSnapshot(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = machines(NodeRole.MATCHING).get(0);
        venue.clients.process().kill();
        survivor.process().kill();
        Path snapshots = survivor.config().directory().resolve("snapshots");

        filesIn(snapshots).forEach(Disks::flipABit);
        replace(machine -> machine.config().isReplica() && machine != survivor);
        survivor.start();
        runFor(30);
        assertThat(venue.trace.events()).contains("snapshot_damaged");
        filesIn(snapshots).forEach(Disks::flipABit);

        runFor(15);
        simulation.awaitEveryNode();
    }

    @ParameterizedTest
    @MethodSource("twoSeeds")
    void aSnapshotThatStaysUnreadableGoesWhenItHasBeenReplaced(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Path snapshots = machines(NodeRole.MATCHING).get(0).config().directory().resolve("snapshots");
        Path suspect = snapshots.resolve("%019d.suspect".formatted(0));

        Disks.write(suspect, new byte[100]);
        runFor(15);

        assertThat(suspect).doesNotExist();
    }

    /** The survivor's last round found every replica empty. */
    @ParameterizedTest
    @MethodSource("twoSeeds")
    void noStateIsAcceptedJustAfterADiskHasBeenPutBack(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = machines(NodeRole.GATEWAY).get(0);
        Machine recovered = machines(NodeRole.SNAPSHOTTER).get(0);
        Runnable putBack = Disks.backUp(recovered.config().directory());
        loseAllButTheCoreOf(survivor);

        recovered.process().kill();
        putBack.run();
        recovered.start();
        survivor.admin().begin("accept-state", REASON);

        runFor(15);
        simulation.awaitEveryNode();
        assertThat(venue.trace.events()).doesNotContain("snapshot_uncertified");
    }

    /** After another loss of disks it would be offered to the operator, although it is known to be wrong. */
    @ParameterizedTest
    @MethodSource("twoSeeds")
    void aStateThatTheWitnessesHaveOutvotedIsNotKeptOnOffer(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = machines(NodeRole.GATEWAY).get(0);
        Machine away = machines(NodeRole.SNAPSHOTTER).get(0);
        saveAWrongLastState(survivor, away);

        away.start();
        awaitFence(survivor);

        assertThat(uncertifiedStates(survivor)).isEmpty();
    }

    /** Two witnesses that differ outvote nobody. Each replays, and one finds that it was wrong. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void norIsOneThatItsOwnReplayHasShownToBeWrong(long seed) {
        openAndDropHistory(seed, Layout.COMPACT);
        Machine survivor = machines(NodeRole.MATCHING).get(0);
        Machine away = machines(NodeRole.SNAPSHOTTER).get(0);
        saveAWrongLastState(survivor, away);
        machines(NodeRole.MATCHING).get(2).process().kill();

        away.start();
        awaitFence(survivor);

        assertThat(survivor.admin().value("fences").toString()).contains("its own replay disagreed");
        assertThat(uncertifiedStates(survivor)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "R1: with its own snapshot lost too, nothing can show that the survivor's state is right",
            withExceptions = AssertionError.class)
    void theMemoryOfOneReplicaIsEnoughWithNoOperator() {
        Machine survivor = loseAllButOneCore(1, Layout.COMPACT);

        runFor(15);

        assertThat(survivor.admin().whyNotReady()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theMemoryOfOneReplicaIsEnoughOnceAnOperatorAcceptsIt(long seed, Layout layout) {
        Machine survivor = loseAllButOneCore(seed, layout);
        long accepted = uncertifiedStates(survivor).stream()
                .mapToLong(file -> Long.parseLong(file.getFileName().toString().split("\\.")[0]))
                .min()
                .orElseThrow();

        survivor.admin().begin("accept-state", REASON);

        // What was put out before the survivor's state cannot be made again. A firm's logon is enough to leave a gap.
        venue.oracle.onOutputLostThrough(() -> accepted);
        venue.clients.acceptThatReportsAreGone();
        expectRecovery();
        assertThat(venue.trace.events()).contains("snapshot_uncertified");
    }

    @Test
    void ofTwoStatesThatAreAcceptedAtOnceOneIsRefused() {
        openAndDropHistory(1, Layout.COMPACT);
        List<Machine> survivors = machines(NodeRole.RISK);
        survivors.forEach(each -> Disks.wipe(each.config().directory().resolve("snapshots")));
        replace(machine -> machine.config().isReplica() && !survivors.contains(machine));
        runFor(15);
        survivors.forEach(this::awaitCallForAnOperator);

        survivors.forEach(each -> each.admin().begin("accept-state", REASON));
        runFor(1);

        assertThat(venue.trace.story())
                .filteredOn(line -> line.contains("snapshot_uncertified"))
                .hasSize(1);
    }

    /** The operator may take a while, and until then there is no other copy. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aStateThatAwaitsTheOperatorOutlivesItsProcess(long seed, Layout layout) {
        Machine survivor = loseAllButOneCore(seed, layout);

        venue.clients.process().kill(); // What the survivor had put out for them ends with its process.
        survivor.process().kill();
        survivor.start();
        awaitCallForAnOperator(survivor);
        survivor.admin().begin("accept-state", REASON);

        runFor(15);
        simulation.awaitEveryNode();
        assertThat(venue.trace.events()).contains("snapshot_uncertified");
    }

    /** Witnesses that started from it would all agree with it. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aSurvivorThatHasGoneWrongDoesNotBecomeTheMajority(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = machines(NodeRole.GATEWAY).get(0);
        List<Machine> others = venue.machines(machine -> machine.config().isReplica() && machine != survivor);

        survivor.corrupt("misread", Map.of());
        others.forEach(machine -> machine.process().kill());
        venue.clients.sendOneOrderEach();
        runFor(1);
        Disks.wipe(survivor.config().directory().resolve("snapshots"));
        replace(others::contains);

        runFor(40); // The simulation holds every certified chain value against the true one.
        assertThat(survivor.admin().whyNotReady("last state"))
                .hasValueSatisfying(why -> assertThat(why).contains("accept-state"));
    }

    /** The replica that is away may hold a certified snapshot, which is worth more than the word of one. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aStateThatNobodyCanCheckIsNotHandedOutWhileAReplicaIsAway(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = machines(NodeRole.MATCHING).get(0);
        Machine away = machines(NodeRole.SNAPSHOTTER).get(0);

        away.process().kill();
        Disks.wipe(survivor.config().directory().resolve("snapshots"));
        replace(machine -> machine.config().isReplica() && machine != survivor && machine != away);
        runFor(30);
        assertThatThrownBy(() -> survivor.admin().perform("accept-state", REASON))
                .hasMessageContaining(away.config().name());
        away.start();

        expectRecovery();
        assertThat(venue.trace.events()).doesNotContain("snapshot_uncertified");
    }

    /** All other replicas lose their disks, but for one that stays down. */
    private void saveAWrongLastState(Machine survivor, Machine away) {
        List<Machine> others = venue.machines(machine -> machine.config().isReplica() && machine != survivor);
        survivor.corrupt("misread", Map.of());
        others.forEach(machine -> machine.process().kill());
        venue.clients.sendOneOrderEach();
        runFor(1);
        Disks.wipe(survivor.config().directory().resolve("snapshots"));
        replace(machine -> others.contains(machine) && machine != away);
        runFor(30);

        assertThat(uncertifiedStates(survivor)).hasSize(1);
        Core saved = SnapshotStore.read(uncertifiedStates(survivor).get(0), OutputHandler.NOBODY);
        assertThat(saved.chain()).isNotEqualTo(venue.oracle.chainAt(saved.sequence()));
    }

    private void awaitFence(Machine replica) {
        simulation.await(
                () -> Optional.of("no fence").filter(why -> replica.admin().number("times_fenced") == 0));
        venue.scheduler.runFor(MILLISECONDS.toNanos(200));
    }

    private Machine lastReplicaThatIsNoWitness() {
        List<Machine> gateways =
                venue.machines(machine -> machine.is(NodeRole.GATEWAY) && !machine.is(NodeRole.MATCHING));
        return gateways.isEmpty() ? machines(NodeRole.RISK).get(1) : gateways.get(gateways.size() - 1);
    }

    private static List<Path> uncertifiedStates(Machine replica) {
        return filesIn(replica.config().directory().resolve("snapshots")).stream()
                .filter(file -> file.toString().endsWith(".uncertified"))
                .toList();
    }

    private static List<Path> filesIn(Path directory) {
        File[] files = directory.toFile().listFiles();
        return files == null ? List.of() : Stream.of(files).map(File::toPath).toList();
    }

    private void assertHoldsAStart(Machine replica) {
        long[] held = new SnapshotStore(replica.config().directory().resolve("snapshots")).list();
        assertThat(LongStream.of(held).max().orElse(0) + 1)
                .as("the first record that %s needs", replica.config().name())
                .isGreaterThanOrEqualTo(oldestRecord());
    }

    private Machine loseAllButOneCore(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = machines(NodeRole.GATEWAY).get(0);
        loseAllButTheCoreOf(survivor);
        return survivor;
    }

    private void loseAllButTheCoreOf(Machine survivor) {
        Disks.wipe(survivor.config().directory().resolve("snapshots"));
        replace(machine -> machine.config().isReplica() && machine != survivor);
        runFor(15);
        awaitCallForAnOperator(survivor);
    }

    private void awaitCallForAnOperator(Machine survivor) {
        simulation.await(() -> Optional.of("no call for an operator")
                .filter(why ->
                        !survivor.admin().whyNotReady("last state").orElse("").contains("accept-state")));
    }

    private void open(long seed, Layout layout) {
        venue = new Venue(seed, layout, Fabric.Tap.NONE, drawn -> {
            Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
            settings.put(Setting.RETAIN_MESSAGES, 0L);
            return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
        });
        simulation = new Simulation(venue);
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
    }

    private void openAndDropHistory(long seed, Layout layout) {
        open(seed, layout);
        simulation.await(() -> Optional.of("history stays").filter(why -> oldestRecord() <= 1));
        // Every client has its answers by then, for those that only the lost disks held are gone with them.
        venue.clients.stopTrading();
        simulation.await(venue.clients::whatTheyAwait);
        runFor(5);
    }

    private void replace(Predicate<Machine> lost) {
        List<Machine> replaced = venue.machines(lost);
        replaced.forEach(machine -> machine.process().kill());
        replaced.forEach(Machine::wipe);
        replaced.forEach(Machine::start);
    }

    private void expectRecovery() {
        runFor(15);
        simulation.awaitEveryNode();
        simulation.settle();
    }

    private long oldestRecord() {
        return machines(NodeRole.RELAY).stream()
                .mapToLong(relay -> relay.admin().number("stream_oldest"))
                .min()
                .orElseThrow();
    }

    private List<Machine> machines(NodeRole role) {
        return venue.machines(machine -> machine.is(role));
    }

    private void runFor(int seconds) {
        for (long end = venue.scheduler.nanoTime() + SECONDS.toNanos(seconds); venue.scheduler.nanoTime() < end; ) {
            simulation.advance();
        }
    }

    @AfterEach
    void close() {
        venue.close();
    }
}
