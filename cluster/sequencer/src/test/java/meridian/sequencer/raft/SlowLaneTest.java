package meridian.sequencer.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class SlowLaneTest {
    @Test
    void anErrorInOneTaskIsReportedAndDoesNotEndTheLane() {
        SlowLane lane = new SlowLane(Runnable::run);
        List<String> done = new ArrayList<>();

        lane.add(
                () -> {
                    throw new NoClassDefFoundError();
                },
                cause -> done.add("failure"));
        lane.add(() -> done.add("next"), cause -> {});

        assertThat(done).containsExactly("failure", "next");
    }

    @Test
    void aTaskThatNeverEndsIsFoundButAPauseOfTheProcessIsNot() {
        SlowLane lane = new SlowLane(task -> new Thread(task).start());
        Semaphore begun = new Semaphore(0);
        Semaphore end = new Semaphore(0);
        lane.add(
                () -> {
                    begun.release();
                    end.acquireUninterruptibly();
                },
                cause -> {});
        begun.acquireUninterruptibly();
        try {
            assertThat(lane.whereStuck(SECONDS.toNanos(600))).isEmpty();
            for (int second = 601; second < 660; second++) {
                lane.whereStuck(SECONDS.toNanos(second));
            }
            assertThat(lane.whereStuck(SECONDS.toNanos(660))).get().asString().contains("SlowLaneTest");
        } finally {
            end.release();
        }
    }
}
