package meridian.operator.office.http;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.operator.office.Refusal;
import org.agrona.CloseHelper;

/** The few connections to the history's database that all requests share. The history itself needs the others. */
final class HistoryConnections {
    static final int MOST = 4;

    private static final long PATIENCE_SECONDS = 10;

    /** A connection outlives the replacement of a database's file, and would go on reading the old one. */
    private static final long LIFE_NANOS = TimeUnit.SECONDS.toNanos(2);

    interface Question<T> {
        T askOf(Sql sql) throws SQLException;
    }

    private record Connection(Sql sql, long openedNanos) {}

    private final Database database;
    private final Semaphore turns = new Semaphore(MOST, true);
    private final Deque<Connection> idle = new ArrayDeque<>();

    HistoryConnections(Database database) {
        this.database = database;
    }

    /** In one transaction. */
    <T> T ask(Question<T> question) throws SQLException {
        awaitTurn();
        Connection used = null;
        try {
            used = take();
            T answer = question.askOf(used.sql());
            used.sql().commit();
            giveBack(used);
            used = null;
            return answer;
        } finally {
            CloseHelper.quietClose(used == null ? null : used.sql());
            turns.release();
        }
    }

    private void awaitTurn() {
        try {
            if (turns.tryAcquire(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
                return;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        throw Refusal.unavailable("the history's database is busy");
    }

    private Connection take() throws SQLException {
        closeOld();
        Connection kept;
        synchronized (this) {
            kept = idle.poll();
        }
        return kept != null ? kept : new Connection(database.connectToServe(), System.nanoTime());
    }

    private synchronized void giveBack(Connection connection) {
        idle.push(connection);
    }

    /** Somebody must call this now and then, or an idle server would keep its database from being dropped. */
    synchronized void closeOld() {
        idle.removeIf(connection -> {
            boolean isOld = System.nanoTime() - connection.openedNanos() > LIFE_NANOS;
            if (isOld) {
                CloseHelper.quietClose(connection.sql());
            }
            return isOld;
        });
    }

    synchronized void closeIdle() {
        idle.forEach(connection -> CloseHelper.quietClose(connection.sql()));
        idle.clear();
    }
}
