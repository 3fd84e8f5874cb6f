package meridian.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import meridian.core.Core;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.replica.lineage.Stamp;
import meridian.replica.snapshot.SavedState;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A live replica is no longer certified. The witnesses are named only if they are the cause. */
class ReplicaStatusTest {
    private static final short WITNESS = 1;

    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[128]);
    private LiveNode node;
    private final Ticks ticks = new Ticks();
    private Follower follower;
    private Progress progress;
    private ReplicaStatus status;
    private long nowNanos;
    private long head = 1;

    @BeforeEach
    void goLive(@TempDir Path directory) {
        node = LiveNode.embedded(
                new ClusterLayout(directory).nodes(NodeRole.SNAPSHOTTER, 1).build(), "snapshotter-1");
        Core core = new Core(OutputHandler.NOBODY);
        Envelope.begin(new GenesisEncoder(), new MessageHeaderEncoder(), payload, 0)
                .rules((short) 1)
                .witnesses(0, WITNESS);
        core.onRecord(1, 0, RecordKind.SERVICE, 1, payload, 0, Envelope.HEADER_BYTES + GenesisEncoder.BLOCK_LENGTH);
        follower = new Follower(new SavedState(core, Stamp.EMPTY), 1, ticks, CoreOutput.toNobody(), proposer -> false);
        progress = new Progress(nowNanos, follower);
        status = new ReplicaStatus(node);
        status.enter(ReplicaState.LIVE);
        run(1_000, this::keepUp);
        assertThat(node.admin().reasonsNotReady()).isEmpty();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void witnessesThatFallSilentAreNamedUntilTheySpeak() {
        run(3_000, this::applyANewRecord);
        expect("no majority of witnesses agrees beyond 1001", 1);

        run(3_000, () -> {});
        expect("no majority of witnesses agrees beyond 1001", 1);

        run(1, this::keepUp);
        assertThat(node.admin().reasonsNotReady()).isEmpty();
    }

    /** As when the relays stop on a full disk: the witnesses' word comes through them too. */
    @Test
    void aStreamThatStopsBetweenARecordAndItsAttestationIsNotTheirFault() {
        run(1, this::applyANewRecord);
        run(3_000, () -> {});

        expect("the sequence has stopped reaching it at 1002", 0);
    }

    @Test
    void aSnapshotterThatWaitsForItsDiskDoesNotBlameTheStream() {
        status.onHeldBack(true);
        run(3_000, () -> head++);

        expect("its archive can take no output after 1001", 0);
    }

    /** It cannot keep all that they say, so it goes for long stretches without an attestation to compare with. */
    @Test
    void aReplicaThatIsFarBehindThemSaysSo() {
        head += 5_000_000;
        follower.certifier().onAttestation(WITNESS, head, 0);
        run(3_000, this::applyANewRecord);

        expect("catching up: 5000000 behind", 0);
    }

    /** It is certified all the time, but only on what the others did seconds ago. */
    @Test
    void aReplicaThatKeepsFallingBehindIsNotReadyUntilItHasCaughtUp() {
        run(2_000, () -> {
            keepUp();
            head += 9;
        });
        expect("catching up: 18000 behind", 0);

        run(1_800, () -> {
            for (int record = 0; record < 10; record++) {
                keepUp();
                head--;
            }
        });
        assertThat(node.admin().reasonsNotReady()).isEmpty();
    }

    private void expect(String reason, long uncertified) {
        assertThat(node.admin().reasonsNotReady()).containsExactly(reason);
        assertThat(node.admin().status()).containsEntry("uncertified", uncertified);
    }

    private void applyANewRecord() {
        head++;
        ticks.applyOne(follower, nowNanos);
    }

    private void keepUp() {
        applyANewRecord();
        follower.certifier()
                .onAttestation(WITNESS, follower.applied(), follower.chains().at(follower.applied()));
    }

    private void run(int millis, Runnable eachMilli) {
        for (int step = 0; step < millis; step++) {
            nowNanos += MILLISECONDS.toNanos(1);
            eachMilli.run();
            follower.certifier().advance();
            progress.update(nowNanos, follower, head);
            follower.decide(nowNanos);
            follower.publishing().publish();
            status.update(nowNanos, follower, progress, head);
        }
    }
}
