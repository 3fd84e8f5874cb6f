package meridian.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import meridian.core.fixture.Cores;
import meridian.protocol.RecordKind;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * History must mean for ever what it meant when it was traded. If this fails, do not record again: make the change a
 * new version of the rules. See {@link HistoryRecorder} for the format.
 */
class RecordedHistoryTest {
    /** One for each version of the rules, and one for each later cluster version that has been released. */
    static Stream<String> recordings() {
        String[] all =
                new File("src/test/resources/meridian/core").list((directory, name) -> name.startsWith("history-"));
        return Stream.concat(
                        IntStream.rangeClosed(1, Core.newestRules()).mapToObj(HistoryRecorder::fileName),
                        Stream.of(all))
                .distinct();
    }

    @ParameterizedTest
    @MethodSource("recordings")
    void aRecordedSequenceGivesTheRecordedHashes(String name) throws IOException {
        Core core = new Core(Cores.DEAF);
        InputStream file = Objects.requireNonNull(getClass().getResourceAsStream(name), "no history is recorded");
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(new GZIPInputStream(file)))) {
            for (int sequence = 1; sequence <= HistoryRecorder.RECORDS; sequence++) {
                long timeNanos = core.timeNanos() + in.readLong();
                RecordKind kind = RecordKind.of(in.readByte());
                int writerId = in.readInt();
                byte[] payload = in.readNBytes(in.readUnsignedShort());
                core.onRecord(sequence, timeNanos, kind, writerId, new UnsafeBuffer(payload), 0, payload.length);
                if (sequence % HistoryRecorder.RECORDS_PER_HASH == 0) {
                    assertThat(core.stateHash())
                            .as("the state hash at %d", sequence)
                            .isEqualTo(in.readLong());
                    assertThat(core.chain()).as("the chain at %d", sequence).isEqualTo(in.readLong());
                }
            }
            Core saved = Core.readSnapshot(in, Cores.DEAF);
            assertThat(saved.chain()).isEqualTo(core.chain());
            assertThat(Cores.dump(saved)).isEqualTo(Cores.dump(core));
        }
    }
}
