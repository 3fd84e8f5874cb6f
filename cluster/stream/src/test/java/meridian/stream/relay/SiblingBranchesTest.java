package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.links.Confirmation;
import meridian.stream.History;
import meridian.stream.RelayTail;
import meridian.stream.StreamCluster;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamLog;
import meridian.stream.log.TimelinesFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One backup was restored twice, so two timelines begin at the same number. One relay of the replica's machine has not yet noticed
 * that its sequencers are gone. The test plays both relays, and the parameter is the number of the one that is out of date.
 */
@Tag("slow")
class SiblingBranchesTest {
    private static final long FORK = 1_000;
    private static final Timelines ABANDONED = History.TIMELINES.then(21, FORK + 1, 10);
    private static final Timelines CHOSEN = History.TIMELINES.then(22, FORK + 1, 10);
    private static final long ABANDONED_END = 5_000;
    private static final long CHOSEN_END = 2_000;

    private final History.Checker applied = new History.Checker(1);

    @TempDir
    Path directory;

    private PlayedRelay stale;
    private PlayedRelay sound;
    private LiveNode replica;
    private Network network;
    private RelayTail tail;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void whileBothClaimToBeCurrentNeitherIsBelieved(int staleRelay) throws IOException {
        start(staleRelay);
        runFor(3_000);

        assertThat(applied.last()).isLessThanOrEqualTo(FORK);
        assertThat(tail.timelines()).isEmpty();

        stale.confirmation = Confirmation.EARLIER;
        expectTheChosenBranch();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aClaimIsNotBelievedJustBecauseItsRivalWasKilled(int staleRelay) throws IOException {
        start(staleRelay);
        runFor(200);
        sound.runs = false;
        runFor(500);
        stale.confirmation = Confirmation.EARLIER;
        runFor(500);

        assertThat(applied.last()).isLessThanOrEqualTo(FORK);

        sound.runs = true;
        expectTheChosenBranch();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void ifNeitherHearsTheSequencersTheReplicaWaits(int staleRelay) throws IOException {
        start(staleRelay);
        stale.confirmation = Confirmation.EARLIER;
        sound.confirmation = Confirmation.EARLIER;
        runFor(500);

        assertThat(applied.last()).isLessThanOrEqualTo(FORK);

        sound.confirmation = Confirmation.CURRENT;
        expectTheChosenBranch();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRelayThatWasOverruledDisturbsNobodyWhenItWakes(int staleRelay) throws IOException {
        start(staleRelay);
        stale.runs = false;
        expectTheChosenBranch();

        stale.runs = true;
        runFor(200);
        History.extend(sound.log, CHOSEN_END + 100, 0, CHOSEN);
        runFor(200);

        assertThat(applied.last()).isEqualTo(CHOSEN_END + 100);
        assertThat(replica.haltReason()).isNotDone();
    }

    private void start(int staleRelay) throws IOException {
        ClusterConfig cluster = StreamCluster.layout(directory, 3, 2).build();
        stale = new PlayedRelay(LiveNode.embedded(cluster, "relay-" + staleRelay), ABANDONED, ABANDONED_END);
        sound = new PlayedRelay(LiveNode.embedded(cluster, "relay-" + (3 - staleRelay)), CHOSEN, CHOSEN_END);
        replica = LiveNode.embedded(cluster, "matching-1");
        network = replica.newNetwork();
        tail = new RelayTail(replica, network);
        tail.seek(1);
    }

    private void expectTheChosenBranch() {
        runUntil(() -> applied.last() >= CHOSEN_END && tail.timelines().isPresent(), 60_000);
        assertThat(applied.last()).isEqualTo(CHOSEN_END);
        assertThat(tail.timelines()).contains(CHOSEN);
        assertThat(tail.head()).isEqualTo(CHOSEN_END);
        assertThat(replica.haltReason()).isNotDone();
    }

    private void runFor(long millis) {
        runUntil(() -> false, millis);
    }

    private void runUntil(BooleanSupplier condition, long millis) {
        long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        while (System.nanoTime() - end < 0 && !replica.haltReason().isDone() && !condition.getAsBoolean()) {
            stale.beat();
            sound.beat();
            tail.poll(applied, 10_000);
            network.poll(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    @AfterEach
    void stop() throws IOException {
        tail.close();
        network.close();
        replica.close();
        stale.stop();
        sound.stop();
    }

    private static final class PlayedRelay {
        private final LiveNode node;
        private final Timelines timelines;
        private final LiveFile live;
        private final StreamLog log;
        private Confirmation confirmation = Confirmation.CURRENT;
        private boolean runs = true;

        PlayedRelay(LiveNode node, Timelines timelines, long lastSequence) throws IOException {
            this.node = node;
            this.timelines = timelines;
            live = LiveFile.create(node.config().directory(), StreamLog.ringBytes(node));
            log = StreamLog.open(node, live.ring());
            new TimelinesFile(node.config().directory(), log).save(timelines);
            History.extend(log, lastSequence, 0, timelines);
            beat();
            live.publish(node.config().directory());
        }

        void beat() {
            if (runs) {
                live.confirm(confirmation, timelines.currentId());
                live.beat(log.lastSequence());
            }
        }

        void stop() throws IOException {
            log.close();
            live.withdraw(node.config().directory());
            node.close();
        }
    }
}
