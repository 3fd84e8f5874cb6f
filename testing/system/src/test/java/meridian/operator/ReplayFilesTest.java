package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import meridian.protocol.RecordKind;
import meridian.stream.block.BlockBuilder;
import meridian.stream.log.StreamImport;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No core runs over stream files, so a listing of them must not pass for one in which nothing was filled, or nothing differs. */
class ReplayFilesTest {
    @ParameterizedTest
    @CsvSource({"--outputs", "--order=7", "--diff=7"})
    void whatNeedsACoreIsRefused(String option, @TempDir Path stream) {
        Shell.Result replay = Shell.run("replay", "--files", stream.toString(), option);

        assertThat(replay.output()).contains("--files shows only the records");
        assertThat(replay.status()).isOne();
    }

    @Test
    void aGapIsNamedWithTheRecordThatFollowsIt(@TempDir Path stream) throws IOException {
        try (StreamImport files = new StreamImport(stream, 1)) {
            for (long first : new long[] {1, 5}) {
                files.append(new BlockBuilder()
                        .begin(first, 0)
                        .add(RecordKind.TICK, 0, new UnsafeBuffer(), 0, 0)
                        .finish(0, 0));
            }
        }

        Shell.Result replay = Shell.run("replay", "--files", stream.toString());

        assertThat(replay.output())
                .contains("is damaged at 2, and can be read again from 5")
                .doesNotContain("Exception");
        assertThat(replay.status()).isOne();
    }
}
