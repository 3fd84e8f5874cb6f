package meridian.history;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import meridian.history.rows.Batch;
import meridian.history.sql.Database;
import meridian.history.sql.HistoryWriter;
import meridian.history.sql.Progress;
import meridian.history.sql.SqlCall;
import meridian.platform.Admin;
import meridian.platform.Daemons;
import meridian.platform.Node;

/** Does the role's work on the database in order, and tries each piece until it succeeds. */
final class DatabaseThread implements AutoCloseable {
    private static final long RETRY_MILLIS = 500;

    private final ExecutorService thread = Executors.newSingleThreadExecutor(new Daemons("database"));
    private final Admin admin;
    private final Database database;
    private final HistoryWriter writer;
    private final Optional<Retention> retention;
    private final Runnable onWritten;
    private final AtomicLong waitingRows = new AtomicLong();
    private final AtomicLong writtenRows = new AtomicLong();

    /** A batch that fails takes all later ones with it. */
    private CompletableFuture<Void> appended = CompletableFuture.completedFuture(null);

    private volatile Optional<String> trouble = Optional.empty();
    private volatile long sequence;
    private volatile long timeNanos;
    private volatile boolean isPacked;

    DatabaseThread(Node node, Database database, Optional<Duration> kept, Runnable onWritten) {
        this.database = database;
        this.onWritten = onWritten;
        admin = node.admin();
        writer = new HistoryWriter(
                database, node.cluster().id(), reason -> admin.event("history_layout_postponed", 0, reason));
        admin.gauge("history_packed", "1 if the last batch was written in the packed layout", () -> isPacked ? 1 : 0);
        Executor background = work -> new Daemons("retention").newThread(work).start();
        retention =
                kept.map(days -> new Retention(database, days, background, (kind, text) -> admin.event(kind, 0, text)));
        admin.gauge("sequence", "The last record that the database has", () -> sequence);
        admin.counter("history_rows", "Rows that this process has written", writtenRows::get);
        admin.readiness("database", () -> trouble);
    }

    /** As it is once all earlier batches have been written, or have failed. */
    CompletableFuture<Optional<Progress>> progress() {
        CompletableFuture<Void> earlier = appended;
        appended = CompletableFuture.completedFuture(null);
        return earlier.handleAsync(
                (done, failure) -> {
                    Optional<Progress> progress = untilDone(writer::progress);
                    sequence = progress.map(Progress::sequence).orElse(0L);
                    timeNanos = progress.map(Progress::timeNanos).orElse(0L);
                    return progress;
                },
                thread);
    }

    void markAbandoned(Progress found, long after) {
        thread.execute(() -> untilDone(() -> writer.markAbandoned(found, after)));
    }

    void append(Batch batch) {
        long weight = batch.rowCount() + 100L; // Empty ones must not pile up for ever either.
        waitingRows.addAndGet(weight);
        appended = appended.thenRunAsync(() -> write(batch), thread).whenComplete((done, failure) -> {
            waitingRows.addAndGet(-weight);
            onWritten.run();
        });
    }

    /** Throws, wrapped, whatever has kept a batch out for good. */
    void checkAppended() {
        appended.getNow(null);
    }

    long waitingRows() {
        return waitingRows.get();
    }

    long sequence() {
        return sequence;
    }

    /** That of its last record; 0 if none is known. */
    long timeNanos() {
        return timeNanos;
    }

    private void write(Batch batch) {
        if (!untilDone(() -> writer.append(batch))) {
            throw new HistoryException("the database no longer ends at " + batch.after()
                    + ": it has been restored, or another process writes to it");
        }
        batch.release();
        sequence = batch.through();
        timeNanos = batch.timeNanos();
        isPacked = writer.packs();
        writtenRows.addAndGet(batch.rowCount());
        retention.ifPresent(pruning -> pruning.onWritten(batch.through(), batch.timeNanos()));
    }

    private <T> T untilDone(SqlCall<T> work) {
        while (true) {
            try {
                T result = work.call();
                trouble.ifPresent(past -> admin.event("database_back", 0, database + " works again"));
                trouble = Optional.empty();
                return result;
            } catch (SQLException e) {
                onFailure(database + " fails: " + e.getMessage());
            }
        }
    }

    private void onFailure(String reason) {
        if (trouble.isEmpty()) {
            admin.event("database_failed", 0, reason);
        }
        trouble = Optional.of(reason);
        try {
            Thread.sleep(RETRY_MILLIS);
        } catch (InterruptedException stopping) {
            throw new CancellationException("the node is stopping");
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
