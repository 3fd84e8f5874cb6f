package meridian.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.TimeUnit;
import meridian.protocol.Channel;
import meridian.replica.output.OutputRing;
import meridian.replica.output.RecentOutput;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class GraceForRoleTest {
    /** The ring holds between 3,000 and 4,000 of these records' messages. */
    private static final int MORE_THAN_A_RINGFUL = 10_000;

    private static final long STEP_NANOS = GraceForRole.NANOS / 10;

    private final OutputRing ring = new OutputRing(Set.of(Channel.RESPONSE), 1 << 18, 0);
    private final RecentOutput role = new RecentOutput(ring);
    private final GraceForRole grace = new GraceForRole(ring, GraceForRole.NANOS);
    private long applied;
    private long nowNanos;

    @Test
    void aRoleThatIsLateEveryTimeLosesNothing() {
        for (int burst = 0; burst < 20; burst++) {
            applyUntilHeldBack();
            nowNanos += GraceForRole.NANOS - 1;
            assertThat(grace.holdsCoreBack(nowNanos)).isTrue();
            role.skip(applied);
        }

        assertThat(ring.lostThrough()).isZero();
    }

    /** As late as a thread can be on a busy machine, where the role's other replica gets the same burst. */
    @Test
    void aRoleThatIsAFifthOfASecondLateLosesNothing() {
        expectNoLossIfLateBy(200);
    }

    @Test
    @ExpectedToFail(
            value = "K31: a witness closes a role that is later than its grace",
            withExceptions = AssertionError.class)
    void aRoleThatIsASecondLateLosesNothing() {
        expectNoLossIfLateBy(1_000);
    }

    @Test
    @ExpectedToFail(
            value = "K31: the grace is longer than the 50 ms that are promised",
            withExceptions = AssertionError.class)
    void aStuckRoleHoldsTheCoreBackForNoMoreThanFiftyMilliseconds() {
        applyUntilHeldBack();

        assertThat(grace.holdsCoreBack(nowNanos + TimeUnit.MILLISECONDS.toNanos(51)))
                .isFalse();
    }

    private void expectNoLossIfLateBy(long millis) {
        applyUntilHeldBack();
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        applyUntilHeldBack();

        assertThat(ring.lostThrough()).isZero();
    }

    @Test
    void aStuckRoleHoldsTheCoreBackOnce() {
        applyUntilHeldBack();
        nowNanos += GraceForRole.NANOS;

        assertThat(applyUntilHeldBack()).isEqualTo(MORE_THAN_A_RINGFUL);
        assertThat(ring.lostThrough()).isEqualTo(applied);
    }

    @Test
    void aRoleThatIsAlwaysTooSlowDoesNotSetTheCoresPace() {
        for (long taken = 100; applyUntilHeldBack() < MORE_THAN_A_RINGFUL; taken += 100) {
            assertThat(nowNanos).isLessThan(GraceForRole.NANOS);
            nowNanos += STEP_NANOS;
            role.skip(taken);
        }

        assertThat(nowNanos).isEqualTo(GraceForRole.NANOS);
    }

    /** Returns the number of records applied. */
    private int applyUntilHeldBack() {
        UnsafeBuffer message = new UnsafeBuffer(new byte[40]);
        int records = 0;
        for (; records < MORE_THAN_A_RINGFUL && !grace.holdsCoreBack(nowNanos); records++) {
            message.putLong(8, ++applied);
            ring.onOutput(Channel.RESPONSE, 1, applied, message, 0, message.capacity());
            ring.publish();
        }
        return records;
    }
}
