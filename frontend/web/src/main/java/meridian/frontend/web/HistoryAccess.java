package meridian.frontend.web;

import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import meridian.history.read.MarketHistory;
import meridian.history.sql.Progress;
import meridian.history.sql.Sql;
import meridian.protocol.TimelineName;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The history's database, with a connection for each thread that asks. Every call blocks. */
final class HistoryAccess {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryAccess.class);
    private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long PROMPT_MILLIS = 200;

    @FunctionalInterface
    interface Reading<T> {
        T read(Sql sql) throws SQLException;
    }

    @FunctionalInterface
    interface Question<T> {
        T ask(MarketHistory history) throws SQLException;
    }

    private final WebSettings settings;
    private final Markets markets;
    private final Executor accountThreads;
    private final Queue<Sql> idle = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isFailing = new AtomicBoolean();

    /** @param accountThreads few, so that many keys do not make many connections */
    HistoryAccess(WebSettings settings, Markets markets, Executor accountThreads) {
        this.accountThreads = accountThreads;
        this.settings = settings;
        this.markets = markets;
    }

    /** @param neededNanos the answer would be wrong if the history ended well before this, or before now if that is earlier */
    <T> T ask(Market market, long neededNanos, Question<T> question) {
        long dueNanos = Math.min(neededNanos, markets.venueNanos() - STALE_NANOS);
        return read(dueNanos, 0, sql -> question.ask(new MarketHistory(sql, market.id())))
                .orElseThrow();
    }

    /** For a key's thread. It waits until the history has every record of that time. */
    <T> T readAfter(long timeNanos, Reading<T> reading) {
        for (long startNanos = System.nanoTime();
                System.nanoTime() - startNanos < CATCH_UP_NANOS;
                LockSupport.parkNanos(POLL_NANOS)) {
            Optional<T> answer = readInTurn(timeNanos, reading).join();
            if (answer.isPresent()) {
                return answer.get();
            }
        }
        throw outOfDate();
    }

    /** For what an answer can do without. */
    <T> Optional<T> readIfPrompt(Reading<T> reading) {
        return readInTurn(0, reading)
                .completeOnTimeout(Optional.empty(), PROMPT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(unavailable -> Optional.empty())
                .join();
    }

    private <T> CompletableFuture<Optional<T>> readInTurn(long afterNanos, Reading<T> reading) {
        return CompletableFuture.supplyAsync(
                () -> read(markets.venueNanos() - STALE_NANOS, afterNanos, reading), accountThreads);
    }

    /** Refuses if the history ends before the first time, and is empty unless it goes beyond the second. */
    private <T> Optional<T> read(long dueNanos, long afterNanos, Reading<T> reading) {
        Sql sql = idle.poll();
        try {
            if (sql == null) {
                sql = settings.history().connectToServe();
            }
            Optional<Progress> found = Progress.read(sql);
            if (found.isPresent()
                    && !markets.areOf(TimelineName.of(found.get().timelines().currentId()))) {
                throw outOfDate(); // That also ends the connection, since a restore replaces an embedded database's
                // file.
            }
            Optional<Progress> sound = found.filter(progress -> progress.clusterId() == settings.clusterId()
                    && progress.abandonedAfter().isEmpty()
                    && progress.timeNanos() >= dueNanos);
            boolean goesBeyond =
                    sound.isPresent() && (afterNanos == 0 || sound.get().timeNanos() > afterNanos);
            Optional<T> answer = goesBeyond ? Optional.of(reading.read(sql)) : Optional.empty();
            sql.commit();
            idle.add(sql);
            sql = null;
            isFailing.set(false);
            return sound.map(progress -> answer).orElseThrow(HistoryAccess::outOfDate);
        } catch (SQLTimeoutException e) {
            throw Refusal.unavailable(
                    "the search of the history has taken too long; narrow it with startTime and endTime");
        } catch (SQLException e) {
            if (!isFailing.getAndSet(true)) {
                LOG.warn("{} fails: {}", settings.history(), e.getMessage());
            }
            throw Refusal.unavailable("the history cannot be read just now");
        } finally {
            CloseHelper.quietClose(sql);
        }
    }

    private static Refusal outOfDate() {
        return Refusal.unavailable("the history is not up to date just now");
    }
}
