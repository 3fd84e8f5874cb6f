package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM of its own takes its names from a file, which lacks one peer's. When that becomes a pipe, every look-up hangs. */
class UnknownNameTest {
    @Test
    void diallingAPeerThatHasNoAddressDoesNotWaitForTheNameServer(@TempDir Path directory)
            throws IOException, InterruptedException {
        Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n");
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-Djdk.net.hosts.file=" + hosts,
                        "-Djava.security.properties="
                                + Files.writeString(directory.resolve("ttl"), "networkaddress.cache.negative.ttl=0"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        UnknownNameTest.class.getName(),
                        hosts.toString())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(node.waitFor(60, TimeUnit.SECONDS)).as("it ends").isTrue();
            assertThat(new String(node.getInputStream().readAllBytes())).contains("every attempt has ended");
        } finally {
            node.destroyForcibly();
        }
    }

    /** Links with TLS are made as those of {@link Transport#NIO} are. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        InetSocketAddress peer = HostNames.OF_THIS_PROCESS.address("retired.test", 1_000);
        List<NettyNetwork> networks = List.of(open(Transport.best()), open(Transport.NIO));
        Files.delete(Path.of(arguments[0]));
        new ProcessBuilder("mkfifo", arguments[0]).start().waitFor();
        for (NettyNetwork network : networks) {
            Recorder attempt = new Recorder();
            network.connect(peer, Wire.PEER, attempt);
            while (!attempt.heard.contains("close")) {
                network.poll(TimeUnit.MILLISECONDS.toNanos(1));
            }
            network.close();
        }
        System.out.println("every attempt has ended");
    }

    private static NettyNetwork open(Transport transport) {
        return new NettyNetwork(transport, Tls.NONE, () -> false, address -> address, any -> false);
    }
}
