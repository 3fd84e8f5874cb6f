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
import java.util.function.LongSupplier;
import meridian.history.read.MarketHistory;
import meridian.history.sql.Progress;
import meridian.history.sql.Sql;
import meridian.protocol.TimelineName;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The history's database, with a connection for each thread that asks. Calls block, unless they say otherwise. */
final class HistoryAccess {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryAccess.class);
    /** An answer has all that had happened this long before its request. */
    private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A history that is further behind is not waited for. */
    private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long LONGEST_VISIT_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long PROMPT_MILLIS = 200;
    private static final int THREADS_PER_ACCOUNT = 2;
    private static final String OUT_OF_DATE = "the history is not up to date just now";

    /** From {@link #ask}. Its caller tries again shortly, and holds none of the few threads meanwhile. */
    static final class NotYet extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @FunctionalInterface
    interface Reading<T> {
        T read(Sql sql) throws SQLException;
    }

    @FunctionalInterface
    interface Question<T> {
        T ask(MarketHistory history) throws SQLException;
    }

    /** @param sequence that of the history's last record at the time */
    private record Found<T>(T value, long sequence) {}

    /** The reads for one request of a key, on a thread of that key's. They end in time even if the database hangs. */
    final class Visit {
        private final int accountId;
        private final long receivedNanos;
        private long sequence;

        private Visit(int accountId, long leastSequence, long receivedNanos) {
            this.accountId = accountId;
            this.receivedNanos = receivedNanos;
            sequence = leastSequence;
        }

        /** @param endNanos nothing later can change the answer, so a history that is past it will do, however far behind it is */
        <T> T read(long leastSequence, long endNanos, Reading<T> reading) {
            for (long startNanos = System.nanoTime();
                    System.nanoTime() - startNanos < CATCH_UP_NANOS && leftNanos() > 0;
                    LockSupport.parkNanos(POLL_NANOS)) {
                Optional<Found<T>> found = readInTurn(
                                accountId,
                                () -> dueNanos(receivedNanos),
                                Math.max(sequence, leastSequence),
                                endNanos,
                                reading)
                        .completeOnTimeout(Optional.empty(), leftNanos(), TimeUnit.NANOSECONDS)
                        .join();
                if (found.isPresent()) {
                    sequence = Math.max(sequence, found.get().sequence());
                    return found.get().value();
                }
            }
            throw outOfDate();
        }

        /** The newest record that its reads may have shown. */
        long readThrough() {
            return sequence;
        }

        private long leftNanos() {
            return receivedNanos + LONGEST_VISIT_NANOS - System.nanoTime();
        }
    }

    private final WebSettings settings;
    private final Markets markets;
    private final Executor accountThreads;
    private final Turns<Integer> turns = new Turns<>(THREADS_PER_ACCOUNT);
    private final Queue<Sql> idle = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isFailing = new AtomicBoolean();

    /** The venue time up to which it was complete at the last {@link #probe}, or 0 if that failed. */
    private volatile long probedThroughNanos;

    /** @param accountThreads few, so that many keys do not make many connections */
    HistoryAccess(WebSettings settings, Markets markets, Executor accountThreads) {
        this.accountThreads = accountThreads;
        this.settings = settings;
        this.markets = markets;
    }

    /** @param neededNanos the answer would be wrong if the history ended well before this, or before now if that is earlier */
    <T> T ask(Market market, long neededNanos, long receivedNanos, Question<T> question) {
        long dueNanos = Math.min(neededNanos, dueNanos(receivedNanos));
        return read(dueNanos, 0, Long.MAX_VALUE, about(market, question))
                .orElseThrow(() -> System.nanoTime() - receivedNanos < CATCH_UP_NANOS ? new NotYet() : outOfDate())
                .value();
    }

    /** For a sum over a day, in which the last seconds hardly count. */
    <T> T askAtOnce(Market market, Question<T> question) {
        return read(markets.venueNanos() - STALE_NANOS, 0, Long.MAX_VALUE, about(market, question))
                .orElseThrow(HistoryAccess::outOfDate)
                .value();
    }

    /** For a thread of its own to call every second. */
    void probe() {
        try {
            probedThroughNanos = read(0, 0, Long.MAX_VALUE, Progress::read)
                    .flatMap(Found::value)
                    .map(Progress::timeNanos)
                    .orElse(0L);
        } catch (Refusal unavailable) {
            probedThroughNanos = 0;
        }
    }

    /** Refuses if {@link #askAtOnce} would, or if the database hangs. It does not block. */
    void requireCurrent() {
        if (probedThroughNanos < markets.venueNanos() - STALE_NANOS) {
            throw outOfDate();
        }
    }

    private static <T> Reading<T> about(Market market, Question<T> question) {
        return sql -> question.ask(new MarketHistory(sql, market.id()));
    }

    private long dueNanos(long receivedNanos) {
        return markets.venueNanos() - (System.nanoTime() - receivedNanos) - FRESH_NANOS;
    }

    /** Each of its reads waits until the history has the record with that number. */
    Visit visit(int accountId, long leastSequence, long receivedNanos) {
        return new Visit(accountId, leastSequence, receivedNanos);
    }

    /** For what an answer can do without. It does not block. */
    <T> CompletableFuture<Optional<T>> readIfPrompt(int accountId, Reading<T> reading) {
        return readInTurn(accountId, () -> markets.venueNanos() - STALE_NANOS, 0, Long.MAX_VALUE, reading)
                .completeOnTimeout(Optional.empty(), PROMPT_MILLIS, TimeUnit.MILLISECONDS)
                .handle((found, unavailable) -> unavailable == null ? found.map(Found::value) : Optional.empty());
    }

    /** One that has been completed before its turn is not made. */
    private <T> CompletableFuture<Optional<Found<T>>> readInTurn(
            int accountId, LongSupplier dueNanos, long leastSequence, long endNanos, Reading<T> reading) {
        return CompletableFuture.supplyAsync(
                () -> read(dueNanos.getAsLong(), leastSequence, endNanos, reading),
                turns.of(accountId, accountThreads));
    }

    /** Is empty unless the history has reached that time and that record, or is past the end. Refuses if it is far short of the time. */
    private <T> Optional<Found<T>> read(long dueNanos, long leastSequence, long endNanos, Reading<T> reading) {
        long hopefulNanos = Math.min(dueNanos, markets.venueNanos() - STALE_NANOS);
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
                    && progress.abandonedAfter().isEmpty());
            Optional<Found<T>> answer = sound.filter(progress -> progress.timeNanos() > endNanos
                                    || (progress.sequence() >= leastSequence && progress.timeNanos() >= dueNanos))
                            .isPresent()
                    ? Optional.of(new Found<>(reading.read(sql), sound.get().sequence()))
                    : Optional.empty();
            sql.commit();
            idle.add(sql);
            sql = null;
            isFailing.set(false);
            long reachedNanos = sound.orElseThrow(HistoryAccess::outOfDate).timeNanos();
            if (answer.isEmpty() && reachedNanos < hopefulNanos) {
                throw Refusal.unavailable(OUT_OF_DATE + "; it is complete up to the endTime "
                        + (TimeUnit.NANOSECONDS.toMillis(reachedNanos) - 1));
            }
            return answer;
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
        return Refusal.unavailable(OUT_OF_DATE);
    }
}
