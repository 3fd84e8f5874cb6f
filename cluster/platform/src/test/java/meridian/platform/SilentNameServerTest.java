package meridian.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM of its own takes its names from a file, and remembers none. When that becomes a pipe, every look-up hangs. */
class SilentNameServerTest {
    @Test
    void aNodesAddressesAreStillToBeHad(@TempDir Path directory) throws IOException, InterruptedException {
        Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.9 venue.test\n");
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djdk.net.hosts.file=" + hosts,
                        "-Dsun.net.inetaddr.ttl=0",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SilentNameServerTest.class.getName(),
                        hosts.toString())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(node.waitFor(60, TimeUnit.SECONDS)).as("it ends").isTrue();
            assertThat(new String(node.getInputStream().readAllBytes())).contains("venue.test/127.0.0.9:1001");
        } finally {
            node.destroyForcibly();
        }
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        NodeConfig peer = new NodeConfig(1, "peer", NodeRole.GATEWAY, "venue.test", 1_000, Path.of("unused"));
        peer.adminAddress();
        Files.delete(Path.of(arguments[0]));
        new ProcessBuilder("mkfifo", arguments[0]).start().waitFor();
        System.out.println(peer.addresses());
    }
}
