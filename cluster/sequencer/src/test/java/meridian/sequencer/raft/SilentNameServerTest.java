package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM of its own takes its names from a file. When that becomes a pipe, every look-up hangs. */
class SilentNameServerTest {
    private static final String OPENED = "the log is open";

    @Test
    void aNewcomerOpensItsLogAtACheckpointThatDoesNotNameIt(@TempDir Path directory) throws Exception {
        Path hosts = Files.writeString(directory.resolve("hosts"), "");
        Path output = directory.resolve("output");
        Process newcomer = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                        "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
                        "-Djdk.net.hosts.file=" + hosts,
                        "-cp",
                        System.getProperty("java.class.path"),
                        SilentNameServerTest.class.getName(),
                        hosts.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            newcomer.waitFor(60, TimeUnit.SECONDS);
            assertThat(Files.readString(output)).contains(OPENED);
        } finally {
            newcomer.destroyForcibly().waitFor();
        }
    }

    public static void main(String[] arguments) throws Exception {
        Path hosts = Path.of(arguments[0]);
        ClusterConfig cluster = new ClusterLayout(hosts.getParent())
                .nodes(NodeRole.SEQUENCER, 1)
                .build();
        LiveNode node = LiveNode.embedded(cluster, "sequencer-1");
        var checkpoint = new OneMember.Base(new Position(1, 100), Membership.of(List.of(7, 8, 9)));
        OneMember newcomer = OneMember.on(node, new RejoinGuard(false), checkpoint);

        Files.delete(hosts);
        new ProcessBuilder("mkfifo", hosts.toString()).start().waitFor();

        newcomer.open();
        System.out.println(OPENED);
        System.exit(0);
    }
}
