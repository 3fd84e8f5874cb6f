package meridian.operator.cli.history;

import java.sql.SQLException;
import meridian.history.Rerun;
import meridian.history.rows.Batch;
import meridian.history.sql.Database;
import meridian.history.sql.Mending;
import meridian.history.sql.Progress;
import meridian.history.sql.Sql;
import meridian.operator.OperatorException;
import meridian.operator.cli.Table;
import meridian.operator.cluster.Cluster;
import meridian.operator.history.Past;
import picocli.CommandLine.Command;

@Command(
        name = "mend-history",
        description = "Correct the history's rows from all the records that the venue still keeps.")
public final class MendCommand extends DatabaseCommand {
    @Override
    int run(Database database, Cluster cluster) throws SQLException {
        try (Sql sql = database.connectToRead();
                Past past = new Past(cluster)) {
            Progress progress = readLatest(sql, cluster).progress();
            sql.commit();
            database.migrate(); // The role may still run an earlier release.
            long head = past.head();
            if (head < progress.sequence()) {
                throw new OperatorException("no relay that answers has the database's last record");
            }
            requireSameHistory(progress, past.timelines());
            try (Mending mending = new Mending(database, sql, progress)) {
                Rerun.run(
                        past, progress.openedAt(), head, past.chainsAt(head), batch -> check(database, mending, batch));
                report(mending, progress);
            }
        }
        return 0;
    }

    private static void check(Database database, Mending mending, Batch batch) {
        try {
            mending.check(batch);
        } catch (SQLException e) {
            throw failureOf(database, e);
        }
    }

    private void report(Mending mending, Progress progress) {
        Table counts = new Table("TABLE", ">ADDED", ">SET ASIDE");
        for (var table : meridian.history.rows.Table.values()) {
            counts.row(table.label(), mending.added(table), mending.setAside(table));
        }
        counts.print(out());
        out().printf("The rows of the records %d to %d are right.%n", mending.firstChecked(), progress.sequence());
        if (mending.firstChecked() > progress.openedAt() + 1) {
            out().println("Earlier records have expired, so their rows were not checked. Run 'meridian reconcile'.");
        }
    }
}
