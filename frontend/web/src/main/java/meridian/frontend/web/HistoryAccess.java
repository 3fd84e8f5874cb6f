package meridian.frontend.web;

import java.sql.SQLException;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.history.read.MarketHistory;
import meridian.history.sql.Progress;
import meridian.history.sql.Sql;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The history's database, with a connection for each thread that asks. Every call blocks. */
final class HistoryAccess {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryAccess.class);
    private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(10);

    @FunctionalInterface
    interface Question<T> {
        T ask(MarketHistory history) throws SQLException;
    }

    private final WebSettings settings;
    private final Markets markets;
    private final Queue<Sql> idle = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isFailing = new AtomicBoolean();

    HistoryAccess(WebSettings settings, Markets markets) {
        this.settings = settings;
        this.markets = markets;
    }

    /** @param neededNanos the answer would be wrong if the history ended well before this, or before now if that is earlier */
    <T> T ask(Market market, long neededNanos, Question<T> question) {
        long dueNanos = Math.min(neededNanos, markets.venueNanos() - STALE_NANOS);
        Sql sql = idle.poll();
        try {
            if (sql == null) {
                sql = settings.history().connectToServe();
            }
            boolean isSound = Progress.read(sql)
                    .filter(progress -> progress.clusterId() == settings.clusterId()
                            && progress.abandonedAfter().isEmpty()
                            && progress.timeNanos() >= dueNanos)
                    .isPresent();
            Optional<T> answer =
                    isSound ? Optional.of(question.ask(new MarketHistory(sql, market.id()))) : Optional.empty();
            sql.commit();
            idle.add(sql);
            isFailing.set(false);
            return answer.orElseThrow(() -> Refusal.unavailable("the history is not up to date just now"));
        } catch (SQLException e) {
            CloseHelper.quietClose(sql);
            if (!isFailing.getAndSet(true)) {
                LOG.warn("{} fails: {}", settings.history(), e.getMessage());
            }
            throw Refusal.unavailable("the history cannot be read just now");
        }
    }
}
