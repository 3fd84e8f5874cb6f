package meridian.harness.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import meridian.harness.watch.SequenceFiles;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.reference.check.Messages;
import meridian.reference.generate.SequenceGenerator;
import meridian.reference.model.Exchange;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComparisonTest {
    private final SequenceGenerator generator = new SequenceGenerator(1, false, this::onRecord);
    private final ByteArrayOutputStream blocks = new ByteArrayOutputStream();
    private final Exchange venue = new Exchange((channel, key, number, message, offset, length) -> {
        generator.onOutput(channel, key, number, message, offset, length);
        if (Messages.template(Output.copy(message, offset, length)) == OrderAcceptedDecoder.TEMPLATE_ID) {
            this.lastAccepted = this.records;
        }
    });
    private long records;
    private long lastAccepted;
    private Path secondFile;

    @TempDir
    Path directory;

    @BeforeEach
    void keepASequenceInThreeFiles() throws IOException {
        for (int files = 0; files < 3; files++) {
            Path file = new SequenceFiles(directory).startingAt(records + 1);
            secondFile = files == 1 ? file : secondFile;
            generator.generateUpTo(records + 400);
            Files.write(file, blocks.toByteArray());
            blocks.reset();
        }
    }

    @Test
    void theFirstDifferenceIsNamedWithWhatEachSideGave() throws IOException {
        Comparison comparison = new Comparison(Long.MAX_VALUE);
        comparison.core.reject(lastAccepted);

        new SequenceFiles(directory).play(comparison, () -> false);

        assertThat(comparison.result().agree()).isFalse();
        assertThat(comparison.result().description())
                .startsWith("The core and the model first differ at record %,d:".formatted(lastAccepted))
                .containsSubsequence("[NewOrder]", "The model gave", "[OrderAccepted]", "The core gave", "[Rejected]");
    }

    @Test
    void whereTheyAgreeTheRecordThatWasAskedForIsShown() throws IOException {
        assertThat(Comparison.of(directory, lastAccepted).description())
                .containsSubsequence(
                        "agree up to", "The model gave", "[OrderAccepted]", "core gave", "[OrderAccepted]");
        assertThat(Comparison.of(directory, Long.MAX_VALUE))
                .isEqualTo(new Comparison.Result(
                        true, "The core and the model agree on all %,d records.%n".formatted(records)));
    }

    @Test
    void aCopyThatIsNotWholeIsRefused() throws IOException {
        Files.write(secondFile, Arrays.copyOf(Files.readAllBytes(secondFile), 1_000));
        assertThatThrownBy(() -> Comparison.of(directory, records)).hasMessageContaining("is damaged at byte");

        Files.delete(secondFile);
        assertThatThrownBy(() -> Comparison.of(directory, records)).hasMessageContaining("the files lack record");

        assertThatThrownBy(() -> Comparison.of(secondFile, records)).hasMessageContaining("is not the sequence");
    }

    private void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        records = sequence;
        Block block = new BlockBuilder()
                .begin(sequence, 0)
                .add(kind, writerId, payload, offset, length)
                .finish(timeNanos, 0);
        blocks.write(block.buffer().byteArray(), block.offset(), block.length());
        venue.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
    }
}
