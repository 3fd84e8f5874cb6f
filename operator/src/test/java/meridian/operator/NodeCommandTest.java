package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Following docs/deploying.md with a step left out. */
class NodeCommandTest {
    @TempDir
    Path directory;

    @Test
    void aNodeRefusesToStartUntilItsSetupIsSafe() throws IOException {
        Path file = Files.copy(Path.of("../deploy/cluster.toml"), directory.resolve("cluster.toml"));
        assertThat(refusal(file)).contains("'operator_credential' is empty; 'meridian credential' makes one");

        String credential =
                Shell.run("credential", "--cluster", file.toString()).output();
        Files.writeString(file, Files.readString(file).replace("operator_credential = \"\"", credential));
        assertThat(refusal(file)).contains("make it with 'meridian keys'");

        Files.writeString(file, Files.readString(file).replace("keys = \"keys\"", ""));
        assertThat(refusal(file)).contains("would listen on 10.0.0.1 without TLS", "--insecure");
    }

    private static String refusal(Path file) {
        Shell.Result result = Shell.run("node", "gateway-a", "--cluster", file.toString());
        assertThat(result.status()).isEqualTo(1);
        return result.output();
    }
}
