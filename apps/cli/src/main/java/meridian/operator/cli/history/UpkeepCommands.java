package meridian.operator.cli.history;

import java.sql.SQLException;
import meridian.history.sql.Database;
import meridian.history.sql.Progress;
import meridian.history.sql.Sql;
import meridian.history.sql.Upkeep;
import meridian.operator.OperatorException;
import meridian.operator.cli.Table;
import meridian.operator.cluster.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Taking rows out of the history. */
public final class UpkeepCommands {
    private UpkeepCommands() {}

    @Command(
            name = "rewind-history",
            description = "Set aside the history's rows for records that the venue has given up.")
    public static final class Rewind extends DatabaseCommand {
        @Override
        int run(Database database, Cluster cluster) throws SQLException {
            Table table = new Table("MOVED TO", ">ROWS");
            try (Sql sql = database.connectToMaintain()) {
                Upkeep.rewind(sql, cluster.config().id()).forEach((name, rows) -> table.row(name, rows));
            }
            table.print(out());
            out().println(
                            "The history role now goes on by itself. Clients may have heard of those rows, so settle them by hand.");
            return 0;
        }
    }

    @Command(name = "prune-orders", description = "Delete old orders that never traded from the history.")
    public static final class PruneOrders extends DatabaseCommand {
        @Option(
                names = "--before",
                paramLabel = "TIME",
                required = true,
                converter = Period.Moment.class,
                description = "Those that were cancelled before this, such as 2027-01-08.")
        private long beforeNanos;

        @Override
        int run(Database database, Cluster cluster) throws SQLException {
            RelayHeads heads = new RelayHeads(cluster);
            Progress progress;
            try (Sql sql = database.connectToRead()) {
                progress = readLatest(sql, cluster, heads).progress();
            }
            if (!heads.vouchFor(progress)) {
                throw new OperatorException(
                        "nothing was deleted, since no relay confirms that the history's cancels stand; start the venue and its history node");
            }
            try (Sql sql = database.connectToMaintain()) {
                out().printf(
                                "Deleted %d rows of order_events.%n",
                                Upkeep.pruneOrders(sql, progress.sequence(), beforeNanos));
            }
            return 0;
        }
    }
}
