package meridian.replica.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import meridian.protocol.Channel;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class OverflowTest {
    /** The ring holds between 3,000 and 4,000 of these messages, and its overflow four times as many. */
    private final OutputRing ring = new OutputRing(Set.of(Channel.RESPONSE), 1 << 18, 1 << 20, 0);

    private final RecentOutput role = new RecentOutput(ring);
    private long applied;
    private long written;
    private long read;

    @Test
    void aRoleThatIsLateEveryTimeLosesNothing() {
        for (int burst = 0; burst < 20; burst++) {
            apply(1_000, 15);
            catchUpTo(applied);
        }

        assertThat(read).isEqualTo(written);
        assertThat(ring.lostThrough()).isZero();
    }

    @Test
    void norDoesOneThatStaysBehind() {
        apply(1_000, 7);
        for (int burst = 0; burst < 100; burst++) {
            apply(300, 7);
            catchUpTo(applied - 1_000);
            assertThat(ring.overflows()).isTrue();
        }
        catchUpTo(applied);

        assertThat(read).isEqualTo(written);
    }

    @Test
    void whatWaitsForAStuckRoleIsBounded() {
        apply(17_000, 1);
        assertThat(ring.lostThrough()).isZero();

        apply(2_000, 1);
        assertThat(ring.lostThrough()).isGreaterThan(17_000);
    }

    @Test
    void aRecordThatCanNeverFitIsNotWaitedFor() {
        apply(10, 1);
        apply(1, 5_000);
        catchUpTo(10);

        assertThat(ring.lostThrough()).isEqualTo(11);
        assertThat(ring.overflows()).isFalse();
    }

    private void apply(int records, int messagesEach) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[40]);
        for (int record = 0; record < records; record++) {
            message.putLong(8, ++applied);
            for (int count = 0; count < messagesEach; count++) {
                ring.onOutput(Channel.RESPONSE, 1, ++written, message, 0, message.capacity());
            }
            ring.publish();
        }
    }

    private void catchUpTo(long sequence) {
        for (int cycle = 0; cycle < 50; cycle++) {
            role.release(
                    Math.min(sequence, ring.wholeThrough()),
                    Integer.MAX_VALUE,
                    (channel, key, number, message, offset, length) ->
                            assertThat(number).isEqualTo(++read));
            if (ring.overflows()) {
                ring.refill();
            }
        }
    }
}
