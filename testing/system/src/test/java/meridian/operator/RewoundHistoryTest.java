package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.migration.FileTrees;
import meridian.operator.cluster.Await;
import meridian.operator.local.Directories;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;

/** The embedded database, on a venue that is restored from a copy of its disks. */
class RewoundHistoryTest extends HistoryScene {
    @Test
    void fillsThatTheVenueHasGivenUpAreShownToNobodyAndAreKeptAside() throws IOException, SQLException {
        create(layout());
        form();
        Shell.succeedInTime(cluster.directory(), "order buy 0.01 BTC-USD");
        List<NodeConfig> venue = cluster.config().nodes().stream()
                .filter(node -> !node.has(NodeRole.HISTORY))
                .toList();
        venue.forEach(node -> cluster.process(node.name()).stop());
        for (NodeConfig node : venue) {
            FileTrees.copy(node.directory(), home.resolve(node.name()));
        }
        start(venue);
        Shell.succeedInTime(cluster.directory(), "order buy 0.02 BTC-USD");
        awaitHistory();
        assertThat(succeed("fills 11")).contains("0.01000000", "0.02000000");

        venue.forEach(node -> cluster.process(node.name()).stop());
        for (NodeConfig node : venue) {
            Directories.delete(node.directory());
            FileTrees.copy(home.resolve(node.name()), node.directory());
        }
        start(venue);
        reopen();
        Shell.succeedInTime(cluster.directory(), "order buy 0.03 BTC-USD");
        awaitComplaint("given up");
        Await.until(
                "a refusal",
                PATIENCE,
                () -> Await.unless(
                        Shell.on(cluster.directory(), "fills 11").output().contains("rewind-history"), "none"));

        assertThat(succeed("rewind-history")).containsPattern("abandoned_fills +2\n");
        cluster.awaitReady(PATIENCE);
        awaitHistory();
        assertThat(succeed("fills 11")).contains("0.01000000", "0.03000000").doesNotContain("0.02000000");
        assertThat(succeed("reconcile")).contains("no difference");

        Matcher page = Pattern.compile("--page \\S+").matcher(succeed("fills 11 --limit 1"));
        assertThat(page.find()).isTrue();
        assertThat(succeed("fills 11 " + page.group())).contains("0.01000000").doesNotContain("0.03000000");
    }

    private void start(List<NodeConfig> nodes) {
        nodes.forEach(node -> cluster.start(node.name()));
        cluster.awaitReady(nodes, PATIENCE);
    }
}
