package meridian.sequencer.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ComplaintsTest {
    private final Complaints complaints = new Complaints();
    private long nowMillis;
    private boolean believed;

    @Test
    void aSteadyLeaderBelievesThemAtOnce() {
        run(1_000, false);
        run(25, true);

        assertThat(believed).isTrue();
    }

    @Test
    void thoseThatEndAfterEachPauseAreAboutThePause() {
        for (int pauses = 0; pauses < 100; pauses++) {
            nowMillis += 400;
            run(300, true);
            run(100, false);
        }

        assertThat(believed).isFalse();
    }

    @Test
    void aLeaderThatKeepsStallingBelievesThoseThatNeverEnd() {
        for (int pauses = 0; pauses < 3; pauses++) {
            nowMillis += 200;
            run(400, true);
        }

        assertThat(believed).isTrue();
    }

    private void run(long millis, boolean anyComplaint) {
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis += 25) {
            believed |= complaints.areBelieved(1, anyComplaint, MILLISECONDS.toNanos(nowMillis));
        }
    }
}
