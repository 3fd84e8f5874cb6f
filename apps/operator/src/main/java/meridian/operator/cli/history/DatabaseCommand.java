package meridian.operator.cli.history;

import java.sql.SQLException;
import java.time.Duration;
import java.util.OptionalLong;
import meridian.history.HistoryException;
import meridian.history.read.HistoryReader;
import meridian.history.sql.Database;
import meridian.history.sql.Progress;
import meridian.history.sql.Sql;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeRole;
import meridian.platform.config.DatabaseFile;

/** A command that goes straight to the history's database. It works while the cluster is down. */
abstract class DatabaseCommand extends ClusterCommand {
    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofMillis(50);

    abstract int run(Database database, Cluster cluster) throws SQLException;

    @Override
    public final Integer call() {
        Cluster cluster = target.cluster();
        Database database = Database.of(DatabaseFile.read(DatabaseFile.beside(target.file())));
        try {
            return run(database, cluster);
        } catch (SQLException e) {
            throw new OperatorException(database + ": " + e.getMessage(), e);
        } catch (HistoryException e) {
            throw new OperatorException(e.getMessage(), e);
        }
    }

    /** Waits a moment for all that had happened before the call, and says so if the history still lacks some of it. */
    final HistoryReader readLatest(Sql sql, Cluster cluster) throws SQLException {
        OptionalLong head = cluster.statuses(cluster.config().nodes(NodeRole.RELAY)).stream()
                .filter(NodeStatus::answered)
                .mapToLong(NodeStatus::sequence)
                .max();
        long deadlineNanos = System.nanoTime() + CATCH_UP_PATIENCE.toNanos();
        while (Progress.read(sql).map(Progress::sequence).orElse(0L) < head.orElse(0)
                && System.nanoTime() - deadlineNanos < 0) {
            sql.commit();
            Await.pause(PAUSE);
        }
        HistoryReader history = new HistoryReader(sql, cluster.config().id());
        Progress progress = history.progress();
        if (progress.sequence() < head.orElse(Long.MAX_VALUE)) {
            err().printf(
                            "Note: the history ends at record %d of %s, and may lack later ones.%n",
                            progress.sequence(), Period.format(progress.timeNanos()));
        }
        return history;
    }

    final void noteIfBeforeOpening(HistoryReader history, long fromNanos) {
        if (history.progress().openedAt() > 0 && fromNanos <= history.progress().openedNanos()) {
            err().printf(
                            "Note: the history begins at %s, with opening balances.%n",
                            Period.format(history.progress().openedNanos()));
        }
    }
}
