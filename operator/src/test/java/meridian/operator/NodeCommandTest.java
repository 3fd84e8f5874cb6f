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

        Shell.run("keys", "--cluster", file.toString());
        Files.writeString(directory.resolve("keys/nodes/gateway-a.key"), "cut short");
        assertThat(refusal(file)).contains("gateway-a.key", "copy it to this machine again");

        Files.writeString(file, Files.readString(file).replace("keys = \"keys\"", ""));
        assertThat(refusal(file)).contains("would listen on 10.0.0.1 without TLS", "--insecure");

        Files.writeString(file, Files.readString(file).replace("gateway-a", "gateway-z"));
        assertThat(refusal(file)).contains("no node 'gateway-a'");

        Files.writeString(file, Files.readString(file).replace("election_timeout_ms", "election_timeout"));
        assertThat(refusal(file)).contains("election_timeout");
    }

    /** Systemd must not start it again and again. */
    private static String refusal(Path file) throws IOException {
        Shell.Result result = Shell.run("node", "gateway-a", "--cluster", file.toString());
        assertThat(Files.readAllLines(Path.of("../deploy/systemd/meridian@.service")))
                .contains("RestartPreventExitStatus=" + result.status());
        return result.output();
    }
}
