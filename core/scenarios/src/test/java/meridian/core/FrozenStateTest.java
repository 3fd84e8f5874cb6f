package meridian.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import meridian.core.fixture.Cores;
import meridian.core.snapshot.FrozenState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshotter's core stands still only to be copied. All encoding is done while it trades on. */
class FrozenStateTest {
    private static final int RECORDS = 20_000;
    private static final int STEP = 2_000;

    private final Core core = new Core(Cores.DEAF);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aCopyGivesTheSnapshotOfItsMomentHoweverTheCoreHasGoneOn(long seed) throws IOException {
        var player = Cores.generate(seed, RECORDS).player();
        for (int played = 0; played < RECORDS; played += STEP) {
            byte[] expected = Cores.snapshot(core);
            try (FrozenState frozen = core.freeze()) {
                player.play(STEP, core);

                ByteArrayOutputStream written = new ByteArrayOutputStream();
                frozen.writeSnapshot(written);
                assertThat(written.toByteArray()).isEqualTo(expected);
            }
        }
    }

    @Test
    void aDamagedStateIsNotCopied() {
        Cores.generate(1, STEP).player().play(STEP, core);
        core.corrupt("balance", 1);

        assertThatThrownBy(core::freeze).isInstanceOf(DamagedStateException.class);
    }
}
