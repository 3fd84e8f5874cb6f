package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import meridian.client.TraderClient;
import meridian.history.sql.Sql;
import meridian.migration.FileTrees;
import meridian.operator.local.Directories;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;

/** The venue gives up records while the history's node is down, so that nothing has marked the database. */
class UnmarkedHistoryTest extends HistoryScene {
    private static final String PRUNE = "prune-orders --before 2200-01-01";

    @Test
    void noCommandShowsItsRowsOrPrunesByThem() throws IOException, SQLException {
        create(layout());
        form();
        Shell.succeedInTime(cluster.directory(), "order buy 0.01 BTC-USD 59000");
        List<NodeConfig> venue = cluster.config().nodes().stream()
                .filter(node -> !node.has(NodeRole.HISTORY))
                .toList();
        restart(venue, node -> FileTrees.copy(node.directory(), home.resolve(node.name())));
        try (TraderClient alice = cluster.venue().as(ExampleVenue.ALICE).trader(response -> {})) {
            alice.massCancel(0).join();
        }
        awaitHistory();
        cluster.process(HISTORY).kill();
        restart(venue, node -> {
            Directories.delete(node.directory());
            FileTrees.copy(home.resolve(node.name()), node.directory());
        });

        for (String command : List.of(PRUNE, "statement 11")) {
            Shell.Result result = Shell.on(cluster.directory(), command);
            assertThat(result.output()).as(command).contains("which the venue has given up");
            assertThat(result.status()).isOne();
        }
        venue.forEach(node -> cluster.process(node.name()).stop());
        assertThat(Shell.on(cluster.directory(), PRUNE).output()).contains("nothing was deleted");
        assertThat(succeed("statement 11")).contains("The venue could not be asked");
        try (Sql sql = connect()) {
            assertThat(sql.list("select event from order_events where account_id = 11", row -> row.getString(1)))
                    .containsExactlyInAnyOrder("Accepted", "Cancelled");
        }
    }

    private interface DiskWork {
        void on(NodeConfig node) throws IOException;
    }

    private void restart(List<NodeConfig> nodes, DiskWork meanwhile) throws IOException {
        nodes.forEach(node -> cluster.process(node.name()).stop());
        for (NodeConfig node : nodes) {
            meanwhile.on(node);
        }
        nodes.forEach(node -> cluster.start(node.name()));
        cluster.awaitReady(nodes, PATIENCE);
    }
}
