package meridian.operator.cli.history;

import java.sql.SQLException;
import java.time.Duration;
import meridian.history.HistoryException;
import meridian.history.read.HistoryReader;
import meridian.history.sql.Database;
import meridian.history.sql.Progress;
import meridian.history.sql.Sql;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.history.Past;
import meridian.platform.config.DatabaseFile;
import meridian.stream.block.Timelines;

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
            throw failureOf(database, e);
        } catch (HistoryException e) {
            throw new OperatorException(e.getMessage(), e);
        }
    }

    static OperatorException failureOf(Database database, SQLException cause) {
        return new OperatorException(database + ": " + cause.getMessage(), cause);
    }

    final HistoryReader readLatest(Sql sql, Cluster cluster) throws SQLException {
        return readLatest(sql, cluster, new RelayHeads(cluster));
    }

    /**
     * Waits a moment for all that had happened before the call, and says so if the history still lacks some of it. It refuses one with
     * records that the venue has given up, whether or not the role has noticed.
     */
    final HistoryReader readLatest(Sql sql, Cluster cluster, RelayHeads heads) throws SQLException {
        long deadlineNanos = System.nanoTime() + CATCH_UP_PATIENCE.toNanos();
        while (Progress.read(sql).map(heads::areBeyond).orElse(true) && System.nanoTime() - deadlineNanos < 0) {
            sql.commit();
            Await.pause(PAUSE);
        }
        HistoryReader history = new HistoryReader(sql, cluster.config().id());
        Progress progress = history.progress();
        if (!heads.vouchFor(progress) || heads.areBeyond(progress)) {
            boolean isTheVenues =
                    heads.vouchFor(progress) || (heads.areBeyond(progress) && checkTimelines(progress, cluster));
            err().printf(
                            "Note: the history ends at record %d of %s, and may lack later ones.%s%n",
                            progress.sequence(),
                            Period.format(progress.timeNanos()),
                            isTheVenues
                                    ? ""
                                    : " The venue could not be asked whether it has given any of its records up.");
        }
        return history;
    }

    /** Returns false if the venue's cannot be had, as on a machine without a replica's key. */
    private static boolean checkTimelines(Progress progress, Cluster cluster) {
        try (Past past = new Past(cluster)) {
            requireSameHistory(progress, past.timelines());
            return true;
        } catch (OperatorException outOfReach) {
            return false;
        }
    }

    static void requireSameHistory(Progress progress, Timelines venue) {
        long shared = progress.sharedThrough(venue);
        if (shared < progress.sequence()) {
            throw progress.abandoned(shared);
        }
    }

    final void noteIfBeforeOpening(HistoryReader history, long fromNanos) {
        if (history.progress().openedAt() > 0 && fromNanos <= history.progress().openedNanos()) {
            err().printf(
                            "Note: the history begins at %s, with opening balances.%n",
                            Period.format(history.progress().openedNanos()));
        }
    }

    /** The history has no list of accounts, so it cannot tell a mistyped one from one that has never had funds. */
    final void noteIfUnknown(HistoryReader history, int accountId) throws SQLException {
        if (accountId > 0 && !history.hasEntriesOf(accountId)) {
            err().printf(
                            "Note: the history has nothing of account %d. It does not exist, or has never had funds.%n",
                            accountId);
        }
    }
}
