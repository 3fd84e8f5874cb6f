package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import meridian.operator.cluster.Await;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
class StandbysRelaysTest {
    @Test
    void recordsThatOnlyTheyHoldAreNotGivenUpUnaskedAndCanBePutBack(@TempDir Path directory) throws IOException {
        try (TwoSites sites = TwoSites.small(directory)) {
            leaveADepositOnlyAtTheStandby(sites);
            sites.at(WEST).process("west-relay-1").kill();
            sites.start(EAST);
            awaitWords(sites, "east-sequencer-1", "an operator");

            assertThat(override(sites, "east-sequencer-1").output()).containsPattern("add --lost \\S*west-relay-1");

            sites.at(WEST).start("west-relay-1");
            awaitWords(sites, "east-sequencer-3", "west-relay-1 holds records");
            awaitWords(sites, "east-sequencer-1", "west-relay-1 holds records");
            assertThat(override(sites, "east-sequencer-1").output()).contains("meridian put-back east-sequencer-3");

            sites.succeed(EAST, "put-back east-sequencer-3 --reason drill");
            Await.until("a leader", PATIENCE, () -> {
                List.of("east-sequencer-1", "east-sequencer-2", "east-sequencer-3")
                        .forEach(name -> override(sites, name));
                return Await.unless(sites.at(EAST).cluster().leader().isPresent(), "there is none");
            });
            sites.startUntilReady(EAST);
            sites.succeed(EAST, "reference wire");
        }
    }

    private static void leaveADepositOnlyAtTheStandby(TwoSites sites) {
        sites.at(EAST).process("east-sequencer-3").stop();
        long deposit = Long.parseLong(BackupScene.found(
                "sequence (\\d+)",
                Shell.succeedInTime(sites.at(EAST).directory(), "deposit 11 5 USD --reference wire")));
        Await.until(
                "the standby",
                PATIENCE,
                () -> Await.unless(sites.status("west-relay-1").sequence() > deposit, "it is behind"));
        sites.nodesOf(WEST).stream()
                .filter(node -> !node.has(NodeRole.RELAY))
                .forEach(node -> sites.at(WEST).process(node.name()).kill());
        sites.kill(EAST);
        sites.nodesOf(EAST).stream()
                .filter(node -> !node.name().equals("east-sequencer-3"))
                .forEach(node -> sites.at(EAST).wipe(node.name()));
    }

    private static Shell.Result override(TwoSites sites, String sequencer) {
        return Shell.on(sites.at(EAST).directory(), "override " + sequencer + " --reason drill --accept-data-loss");
    }

    private static void awaitWords(TwoSites sites, String name, String words) {
        Await.until(words, PATIENCE, () -> {
            String why = sites.status(name).whyNotReady().orElse("it is ready");
            return Await.unless(why.contains(words), why);
        });
    }
}
