package meridian.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import meridian.protocol.RecordKind;
import org.junit.jupiter.api.Test;

class TopWriterTest {
    @Test
    void aFewLargeRequestsOutweighManySmallOnesInACrowd() {
        TopWriter writers = new TopWriter();
        Random random = new Random(1);
        for (long sequence = 1; sequence <= 6_001_000; sequence++) {
            int draw = random.nextInt(100);
            int session = draw == 0 ? 7 : draw <= 5 ? 8 : 100 + random.nextInt(100_000);
            writers.onRecord(sequence, sequence * 10_000, RecordKind.REQUEST, session, session == 7 ? 1_000 : 50);
        }

        assertThat(writers.top().sessionId()).isEqualTo(7);
        assertThat(writers.top().bytesPerSecond()).isBetween(800_000L, 1_200_000L);
    }
}
