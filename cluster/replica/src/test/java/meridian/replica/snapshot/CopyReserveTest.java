package meridian.replica.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.store.CopyMemory;
import org.junit.jupiter.api.Test;

class CopyReserveTest {
    private static final long STATE_BYTES = 8 << 20;

    private final CopyMemory memory = new CopyMemory();
    private final CopyReserve reserve =
            new CopyReserve(memory, new SnapshotSchedule(10_000_000, SECONDS.toNanos(600)), Runnable::run);
    private long sequence;
    private long second;

    @Test
    void onlyABusyVenueHoldsMemoryForItsNextSnapshot() {
        trade(5_000, 120);
        assertThat(memory.heldBytes()).isZero();

        trade(60_000, 10);
        assertThat(memory.heldBytes()).isBetween(STATE_BYTES * 3 / 4, STATE_BYTES);

        trade(5_000, 70);
        assertThat(memory.heldBytes()).isZero();
    }

    private void trade(int perSecond, int seconds) {
        for (int left = seconds; left > 0; left--) {
            sequence += perSecond;
            reserve.poll(sequence, SECONDS.toNanos(++second), STATE_BYTES);
        }
    }
}
