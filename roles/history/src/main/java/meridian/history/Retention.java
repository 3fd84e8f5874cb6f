package meridian.history;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.history.sql.Upkeep;

/** Does what {@code prune-orders} does, once a day and beside the writer. It goes by the history's own time, and by no machine's clock. */
final class Retention {
    private static final long EVERY_NANOS = TimeUnit.DAYS.toNanos(1);
    private static final long RETRY_NANOS = TimeUnit.HOURS.toNanos(1);

    private final Database database;
    private final Duration kept;
    private final Executor background;
    private final BiConsumer<String, String> events;
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private volatile long nextNanos;

    /** @param events takes a kind and a text */
    Retention(Database database, Duration kept, Executor background, BiConsumer<String, String> events) {
        this.database = database;
        this.kept = kept;
        this.background = background;
        this.events = events;
    }

    /** The database now ends with this record, which has been certified. */
    void onWritten(long sequence, long timeNanos) {
        if (timeNanos >= nextNanos && isRunning.compareAndSet(false, true)) {
            nextNanos = timeNanos + RETRY_NANOS;
            background.execute(() -> prune(sequence, timeNanos));
        }
    }

    private void prune(long sequence, long timeNanos) {
        try (Sql sql = database.connectToMaintain()) {
            long deleted = Upkeep.pruneOrders(sql, sequence, timeNanos - kept.toNanos());
            nextNanos = timeNanos + EVERY_NANOS;
            events.accept("history_pruned", deleted + " events of orders that never traded have been deleted");
        } catch (SQLException e) {
            events.accept("history_pruning_failed", database + " fails: " + e.getMessage());
        } finally {
            isRunning.set(false);
        }
    }
}
