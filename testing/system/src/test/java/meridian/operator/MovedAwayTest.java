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
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The venue has moved to west. East is cut off, and its only sequencer with a disk was down during the move. */
@Timeout(900)
class MovedAwayTest {
    private static final List<String> COMMANDS = List.of(
            "put-back east-sequencer-3 --reason drill --lost west-relay-1",
            "override east-sequencer-1 --reason drill --accept-data-loss --give-up-to 1000000 --lost west-relay-1");

    private static final String MOVED = "the venue may be trading at west";

    private static TwoSites sites;
    private static String advice;

    @BeforeAll
    @Timeout(900)
    static void moveAndLoseTwoDisks(@TempDir Path directory) throws IOException {
        sites = TwoSites.small(directory);
        sites.at(EAST).process("east-sequencer-3").stop();
        sites.succeed(WEST, "move west");
        long moved = sites.at(WEST).venue().presentSequence();
        Await.until(
                "east",
                PATIENCE,
                () -> Await.unless(sites.status("east-matching-1").number("certified") > moved, "it is behind"));
        sites.link.cut();
        for (String name : List.of("east-sequencer-1", "east-sequencer-2")) {
            sites.at(EAST).process(name).kill();
            sites.at(EAST).wipe(name);
        }
        sites.start(EAST);
        awaitAdvice();
    }

    private static void awaitAdvice() {
        for (String name : List.of("east-sequencer-1", "east-sequencer-2", "east-sequencer-3")) {
            Await.until(name, PATIENCE, () -> {
                advice = sites.status(name).whyNotReady().orElse("it is ready");
                return Await.unless(advice.contains("records beyond the best log") || advice.contains(MOVED), advice);
            });
        }
    }

    @AfterAll
    static void stopEverything() {
        CloseHelper.close(sites);
    }

    @Test
    void noCommandGivesEastALeader() {
        assertRefusals("leads at the other site");

        sites.kill(WEST);

        assertRefusals("the venue is at the other site");

        sites.kill(EAST); // No process remembers the move now.
        sites.nodesOf(EAST).stream()
                .filter(node -> node.has(NodeRole.SEQUENCER) || node.has(NodeRole.RELAY))
                .forEach(node -> sites.at(EAST).start(node.name()));
        awaitAdvice();

        assertRefusals(MOVED);

        sites.start(EAST);
        sites.succeed(EAST, "promote east --reason drill --old-site-is-stopped");
    }

    @Test
    void itsSequencersAdviseNoPutBack() {
        assertThat(advice).contains(MOVED).doesNotContain("put-back");
    }

    private static void assertRefusals(String why) {
        for (String command : COMMANDS) {
            assertThat(Shell.on(sites.at(EAST).directory(), command).output()).contains(why);
        }
    }
}
