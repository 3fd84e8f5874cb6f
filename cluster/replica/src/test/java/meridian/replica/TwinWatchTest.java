package meridian.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import meridian.core.view.NodeView;
import org.junit.jupiter.api.Test;

class TwinWatchTest {
    private static final int OWN = 1;
    private static final int OTHER = 2;
    private static final long SECOND = 1_000_000_000;

    private final TwinWatch watch = new TwinWatch(OWN);

    @Test
    void aProcessThatKeepsAnnouncingItselfIsReportedOnceAMinute() {
        sees(OWN, 0);
        assertThat(LongStream.rangeClosed(1, 100).filter(second -> sees(OTHER, second)))
                .containsExactly(3L, 63L);
    }

    @Test
    void aDeadPredecessorIsNoTwin() {
        assertThat(LongStream.rangeClosed(1, 10).filter(second -> sees(OTHER, 1)))
                .isEmpty();
        assertThat(LongStream.rangeClosed(11, 20).filter(second -> sees(second == 12 ? OTHER : OWN, second)))
                .isEmpty();
    }

    private boolean sees(int incarnation, long aliveSeconds) {
        return watch.findsTwin(announcement(incarnation, aliveSeconds));
    }

    private static NodeView announcement(int incarnation, long aliveSeconds) {
        return new NodeView(7, incarnation, aliveSeconds * SECOND, 1, 1, true);
    }
}
