package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.core.Core;
import meridian.core.view.MarginReader;

/**
 * All that the liquidator asks of the core's thread: a look that collects what has changed, and reads the prices.
 * Looks overlap, so that they keep their pace while each waits to be certified.
 */
final class NewsFeed {
    /** Between two readings of the prices. It is about a hundred times what they take of the core's thread. */
    private static final long REST_NANOS_PER_BOOK = 30_000;

    private static final long SHORTEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** 20,000 records a second are more than price feeds alone send. Below that, with nobody in distress, the replica may sleep. */
    private static final long NANOS_PER_RECORD_WHEN_BUSY = 50_000;

    private static final int UNHEARD_PER_LOOK = 8_192;
    /** Beyond this the core has stopped, or the witnesses have. */
    private static final int MOST_UNANSWERED = 32;

    private final Proposer proposer;
    private final Consumer<long[]> wanted;
    private final Consumer<News> listener;
    private final Deque<News> spares = new ArrayDeque<>();
    // Only the core's thread touches these two.
    private MarginReader reader;
    private News filling;

    private int unanswered;
    private long pricedAtNanos;
    private long restNanos = SHORTEST_REST_NANOS;
    private long pricedSequence;
    private boolean hurries;
    private boolean busy;

    NewsFeed(Proposer proposer, Consumer<long[]> wanted, Consumer<News> listener, long nowNanos) {
        this.proposer = proposer;
        this.wanted = wanted;
        this.listener = listener;
        pricedAtNanos = nowNanos - QUIET_NANOS;
    }

    void step(long nowNanos, boolean anyDistressed) {
        long sincePricesNanos = nowNanos - pricedAtNanos;
        boolean withPrices = sincePricesNanos >= (busy || anyDistressed ? restNanos : QUIET_NANOS);
        if ((withPrices || hurries) && unanswered < MOST_UNANSWERED) {
            pricedAtNanos = withPrices ? nowNanos : pricedAtNanos;
            unanswered++;
            News news = spares.isEmpty() ? new News() : spares.pop();
            wanted.accept(news.wanted);
            proposer.ask(core -> read(core, news, withPrices), read -> onRead(read, withPrices ? sincePricesNanos : 0));
        }
    }

    boolean isBusy() {
        return busy;
    }

    /** How long it has nothing to do, unless an answer comes or somebody is in distress. */
    long idleNanos(long nowNanos) {
        return hurries ? 0 : pricedAtNanos + (busy ? restNanos : QUIET_NANOS) - nowNanos;
    }

    private News read(Core core, News empty, boolean withPrices) {
        if (reader == null || !reader.reads(core)) {
            filling = new News();
            reader = core.followMargins(filling);
        }
        News news = filling;
        filling = empty;
        if (withPrices) {
            reader.readPerpetuals((id, sign) -> empty.wanted[BookSide.index(id, sign)]);
        }
        news.complete = reader.passTo(empty, UNHEARD_PER_LOOK);
        news.sequence = core.sequence();
        news.timeNanos = core.timeNanos();
        news.accounts = core.accounts();
        return news;
    }

    private void onRead(News news, long sincePricesNanos) {
        unanswered--;
        hurries = !news.complete;
        if (sincePricesNanos > 0) {
            busy = news.sequence - pricedSequence >= sincePricesNanos / NANOS_PER_RECORD_WHEN_BUSY;
            pricedSequence = news.sequence;
            restNanos = Math.max(
                    SHORTEST_REST_NANOS, Math.min(LONGEST_REST_NANOS, news.costOfPrices() * REST_NANOS_PER_BOOK));
        }
        listener.accept(news);
        news.clear();
        spares.push(news);
    }
}
