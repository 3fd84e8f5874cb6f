package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
}
