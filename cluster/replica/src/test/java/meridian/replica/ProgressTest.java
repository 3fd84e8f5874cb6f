package meridian.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.Core;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.replica.lineage.Stamp;
import meridian.replica.snapshot.SavedState;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The venue makes two records a millisecond, and one witness agrees with whatever the replica has applied. */
class ProgressTest {
    private static final short WITNESS = 1;

    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[128]);
    private final Ticks ticks = new Ticks();
    private Follower follower;
    private Progress progress;
    private long nowNanos;
    private long head = 20_000;

    @BeforeEach
    void startTenSecondsBehind() {
        Core core = new Core(OutputHandler.NOBODY);
        Envelope.begin(new GenesisEncoder(), new MessageHeaderEncoder(), payload, 0)
                .rules((short) 1)
                .witnesses(0, WITNESS);
        core.onRecord(1, 0, RecordKind.SERVICE, 1, payload, 0, Envelope.HEADER_BYTES + GenesisEncoder.BLOCK_LENGTH);
        follower = new Follower(new SavedState(core, Stamp.EMPTY), 1, ticks, CoreOutput.toNobody(), proposer -> false);
        progress = new Progress(nowNanos, follower);
    }

    @Test
    void secondsBehindIsNotCaughtUpHoweverFewRecordsThatIs() {
        run(1_000, 12);
        assertThat(progress.reachedHead()).isFalse();
        assertThat(progress.current(nowNanos)).isFalse();

        run(1_000, 12);
        assertThat(progress.reachedHead()).isTrue();
        assertThat(progress.current(nowNanos)).isTrue();
    }

    @Test
    void aSteadyLagOfATenthOfASecondIsCaughtUpAndOneOfASecondIsNot() {
        run(2_000, 12);
        run(200, 1);
        for (int millis = 0; millis < 1_000; millis++) {
            run(1, 2);
            assertThat(progress.current(nowNanos)).isTrue();
        }

        run(1_800, 1);
        for (int millis = 0; millis < 1_000; millis++) {
            run(1, 2);
            assertThat(progress.current(nowNanos)).isFalse();
        }
    }

    private void run(int millis, int appliedEachMilli) {
        for (int step = 0; step < millis; step++) {
            nowNanos += MILLISECONDS.toNanos(1);
            head += 2;
            for (int count = 0; count < appliedEachMilli && follower.applied() < head; count++) {
                ticks.applyOne(follower, nowNanos);
            }
            follower.certifier()
                    .onAttestation(
                            WITNESS, follower.applied(), follower.chains().at(follower.applied()));
            follower.certifier().advance();
            progress.update(nowNanos, follower, head);
        }
    }
}
