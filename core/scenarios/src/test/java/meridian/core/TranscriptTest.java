package meridian.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Tape;
import meridian.core.wire.Transcript;
import org.junit.jupiter.api.Test;

class TranscriptTest {
    private static final int FRAME_BYTES = 16;

    private final Tape tape = Cores.generate(3, 20_000);

    @Test
    void publishingLateAndInBatchesOfAnySizeGivesTheSameChain() {
        Core atOnce = new Core(Cores.DEAF);
        tape.player().play(Integer.MAX_VALUE, atOnce);
        Core late = new Core(Cores.DEAF);
        List<Transcript> waiting = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(1);

        for (Tape.Player player = tape.player(); player.hasMore(); ) {
            player.play(random.nextInt(1 << random.nextInt(12)), late::decide);
            waiting.add(new Transcript());
            late.handOver(waiting.get(waiting.size() - 1));
        }
        waiting.forEach(transcript -> late.publisher().publish(transcript, ChainListener.NOBODY));

        assertThat(late.chain()).isEqualTo(atOnce.chain());
    }

    /** A replica makes room in its rings by this figure, before the messages exist. */
    @Test
    void noRecordsMessagesTakeMoreThanTheCoreHasCountedForIt() {
        long[] published = {0};
        Core core = new Core((channel, key, number, message, offset, length) -> published[0] += FRAME_BYTES + length);

        for (Tape.Player player = tape.player(); player.hasMore(); ) {
            long before = core.transcribedBytes();
            published[0] = 0;
            player.play(1, core);

            assertThat(core.transcribedBytes() - before).isGreaterThanOrEqualTo(published[0]);
        }
    }
}
