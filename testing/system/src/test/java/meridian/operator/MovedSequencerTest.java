package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** docs/runbooks/replacing-a-machine.md, where it is hardest: neither of the other two sequencers may restart. */
class MovedSequencerTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Launch LAUNCH = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");

    @Test
    void aSequencerComesBackEmptyAtAnotherAddressAndLeads(@TempDir Path directory) throws IOException {
        ClusterLayout layout =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).withKeys();
        List.of(NodeRole.RELAY, NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.ORDERS)
                .forEach(role -> layout.nodes(role, 1));
        try (LocalCluster before = LocalCluster.create(layout, node -> LAUNCH)) {
            before.form(Set.of());
            before.awaitReady(PATIENCE);
            Shell.succeed(directory, "open-account 7");
            before.wipe("sequencer-3");

            Path file = before.clusterFile();
            String original = Files.readString(file);
            Files.writeString(
                    file, original.replaceFirst("(?s)(?<before>\"sequencer-3\".*?)127.0.0.1", "${before}127.0.0.2"));
            assertThat(Shell.succeed(directory, "keys")).contains("Made 1 keys");
            Path operatorsCopy = Files.copy(file, directory.resolve("copy.toml"));
            Files.writeString(file, original);
            assertThat(Shell.on(operatorsCopy, "readdress --down sequencer-3").output())
                    .contains("copy yours", "6 have not");
            Files.writeString(file, Files.readString(operatorsCopy));
            assertThat(Shell.succeed(directory, "readdress --down sequencer-3")).contains("6 nodes have taken");

            try (LocalCluster after = LocalCluster.attach(directory, node -> LAUNCH)) {
                after.start("sequencer-3");
                after.awaitReady(PATIENCE);
                Shell.succeed(directory, "transfer sequencer-3");
                before.process("sequencer-1").kill();

                Shell.succeed(directory, "open-account 8");
                assertThat(Shell.on(directory, "open-account 7").status()).isOne();
                before.process("relay-1").stop();
            }
        }
    }
}
