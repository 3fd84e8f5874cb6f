package meridian.operator.cli.history;

import java.sql.SQLException;
import meridian.history.read.HistoryReader;
import meridian.history.read.Reconciliation;
import meridian.history.rows.VenueAccount;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.operator.cli.Table;
import meridian.operator.cluster.Cluster;
import meridian.operator.history.Past;
import meridian.protocol.OutputHandler;
import picocli.CommandLine.Command;

@Command(
        name = "reconcile",
        description = "Compare the history's ledger with the core, at the last record that it has.",
        footer = {"", "Exits " + ReconcileCommand.DIFFERENT + " if they differ."})
public final class ReconcileCommand extends DatabaseCommand {
    static final int DIFFERENT = 3;

    private static final int MOST_SHOWN = 100;

    @Override
    int run(Database database, Cluster cluster) throws SQLException {
        try (Sql sql = database.connectToRead();
                Past past = new Past(cluster)) {
            HistoryReader history = readLatest(sql, cluster);
            long sequence = history.progress().sequence();
            Reconciliation found = new Reconciliation(history, past.coreAt(sequence, OutputHandler.NOBODY));
            if (found.differences().isEmpty()) {
                out().printf(
                                "At %d: no difference in %d balances, the fees and the fund included, and %d positions.%n",
                                sequence, found.balanceCount(), found.positionCount());
                return 0;
            }
            Table table = new Table(">ACCOUNT", "HOLDING", ">HISTORY", ">CORE");
            found.differences().stream()
                    .limit(MOST_SHOWN)
                    .forEach(difference -> table.row(
                            VenueAccount.nameOf(difference.accountId()),
                            difference.holding(),
                            difference.inHistory().toPlainString(),
                            difference.inCore().toPlainString()));
            table.print(out());
            out().printf(
                            "At %d: THEY DIFFER, in %d of the balances and positions.%n",
                            sequence, found.differences().size());
            return DIFFERENT;
        }
    }
}
