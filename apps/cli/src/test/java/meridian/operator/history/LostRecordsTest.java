package meridian.operator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.RecordKind;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamImport;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostRecordsTest {
    @TempDir
    private Path copies;

    @Test
    void everyLossIsFoundOnceInItsLongestCopy() throws IOException {
        Timelines venue = Timelines.NONE.then(7, 1, 0).then(-8, 11, 0).then(-9, 31, 0);
        abandon("east-relay", 7, 11, 13);
        abandon("east-sequencer", 7, 11, 15);
        abandon("west-sequencer", -8, 31, 32);

        assertThat(LostRecords.among(List.of(copies), venue))
                .extracting(LostRecords::first, LostRecords::last)
                .containsExactly(tuple(11L, 15L), tuple(31L, 32L));
    }

    private void abandon(String node, long timelineId, long first, long last) throws IOException {
        Path directory = Files.createDirectories(copies.resolve(node).resolve(Timelines.nameOf(timelineId)));
        try (StreamImport files = new StreamImport(directory, 1 << 20)) {
            long digest = first;
            for (long sequence = first; sequence <= last; sequence++) {
                Block tick = new BlockBuilder()
                        .inTimeline(timelineId)
                        .begin(sequence, digest)
                        .add(RecordKind.TICK, 0, new UnsafeBuffer(), 0, 0)
                        .finish(sequence, 1);
                files.append(tick);
                digest = tick.digest();
            }
        }
    }
}
