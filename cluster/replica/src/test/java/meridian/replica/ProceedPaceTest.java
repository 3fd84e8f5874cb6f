package meridian.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProceedPaceTest {
    private static final long MILLISECOND = 1_000_000;

    private final ProceedPace pace = new ProceedPace();

    @Test
    void aWitnessWaitsForItsLastRequestButNotForEver() {
        assertThat(pace.asks(1_000 * MILLISECOND, 10, 0)).isTrue();
        assertThat(pace.asks(1_002 * MILLISECOND, 20, 0)).isFalse();
        assertThat(pace.asks(1_004 * MILLISECOND, 30, 25)).isTrue();
        assertThat(pace.asks(1_053 * MILLISECOND, 40, 25)).isFalse();
        assertThat(pace.asks(1_054 * MILLISECOND, 40, 25)).isTrue();
    }

    @Test
    void nothingPilesUpWhileTheSequenceStandsStill() {
        assertThat(pace.asks(1_000 * MILLISECOND, 10, 0)).isTrue();
        assertThat(pace.asks(9_000 * MILLISECOND, 10, 0)).isFalse();
    }
}
