package meridian.replica.poison;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RecentLivesTest {
    private static final long POISONED = 100;

    private final UnsafeBuffer memory = new UnsafeBuffer(ByteBuffer.allocateDirect(RecentLives.BYTES));

    @Test
    void aLifeThatAppliedTheRecordCountsEvenIfItNeverAnnouncedItself() {
        live(1, POISONED - 1);
        assertThat(live(2, 0).stayedBefore(POISONED, Set.of(1, 2))).isTrue();

        live(3, POISONED);
        assertThat(live(4, 0).stayedBefore(POISONED, Set.of(1, 2, 4))).isFalse();
    }

    @Test
    void soDoesOneThatRanElsewhere() {
        live(1, POISONED - 1);

        assertThat(live(3, 0).stayedBefore(POISONED, Set.of(1, 2, 3))).isFalse();
    }

    @Test
    void aRebuiltCoreDoesNotHideWhatTheOneBeforeApplied() {
        live(1, POISONED).onApplied(1);

        assertThat(live(2, 0).stayedBefore(POISONED, Set.of(1, 2))).isFalse();
    }

    @Test
    @ExpectedToFail(value = "X24: nothing durable records an attestation", withExceptions = AssertionError.class)
    void theyAreKnownAfterAReboot() {
        live(1, POISONED - 1);
        memory.setMemory(0, memory.capacity(), (byte) 0);

        assertThat(live(2, 0).stayedBefore(POISONED, Set.of(1, 2))).isTrue();
    }

    private RecentLives live(int incarnation, long lastApplied) {
        RecentLives lives = new RecentLives(memory, incarnation);
        lives.onApplied(lastApplied);
        return lives;
    }
}
