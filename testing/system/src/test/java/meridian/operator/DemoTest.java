package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("quick")
class DemoTest {
    @Test
    void theDemoLosesNothingAndLeavesNothingBehind(@TempDir Path directory) {
        Shell.Result demo =
                Shell.run("demo", "--data", directory.resolve("demo").toString());

        assertThat(demo.output()).contains("kill -9 the leader", "Nothing was lost or doubled.");
        assertThat(demo.status()).isZero();
        assertThat(directory).isEmptyDirectory();
        assertThat(ProcessHandle.current().children()).isEmpty();
    }
}
