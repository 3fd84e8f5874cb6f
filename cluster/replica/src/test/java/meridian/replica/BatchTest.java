package meridian.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongFunction;
import meridian.replica.lineage.Stamp;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 100, 1_000})
    void eachRecordHasTheStampOfItsOwnBlock(int recordsPerBlock) {
        LongFunction<Stamp> stamps = sequence -> new Stamp(sequence, sequence / recordsPerBlock, sequence / 150);
        Batch batch = new Batch();
        batch.last = stamps.apply(10 + HandOver.RECORDS_PER_SLOT);

        batch.addStamps(10, new SilentTail() {
            @Override
            public long digestAt(long sequence) {
                return stamps.apply(sequence).digest();
            }

            @Override
            public long timelineAt(long sequence) {
                return stamps.apply(sequence).timelineId();
            }
        });

        for (long sequence = 11; sequence <= batch.last.sequence(); sequence++) {
            assertThat(batch.stampAt(sequence)).isEqualTo(stamps.apply(sequence));
        }
    }
}
