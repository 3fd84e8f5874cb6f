package meridian.frontend.web;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import meridian.client.Response;
import meridian.client.query.QueryClient;
import meridian.client.query.QueryException;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;

/** Reads for keys. Each that is reading has a thread and a connection of its own, so one that waits holds up no other. */
final class KeyQueries {
    /** About as many as one front end for queries takes. */
    private static final int MOST_KEYS = 1_000;

    private static final int MOST_WAITING = 64;
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long UPKEEP_MILLIS = 100;
    private static final long FALLBACK_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** No answer is older than this anyway. So a record that a restored venue has lost is not waited for. */
    private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Read<T>(Function<QueryClient, T> question, CompletableFuture<T> answer) {
        void run(QueryClient venue, Markets markets) {
            if (!answer.isDone()) {
                long timeline = markets.reference().timelines().present();
                T result = question.apply(venue);
                markets.requireTimeline(venue.connectedTimeline());
                markets.requireTimeline(timeline);
                answer.complete(result);
            }
        }
    }

    private final WebSettings.Login login;
    private final Markets markets;
    private final Executor threads;
    private final Map<Key, BlockingQueue<Read<?>>> waiting = new HashMap<>();
    private final Map<Key, CompletableFuture<Ids>> askedForIds = new HashMap<>();
    private volatile long unansweredNanos = System.nanoTime() - FALLBACK_NANOS;

    KeyQueries(WebSettings.Login login, Markets markets, Executor threads) {
        this.login = login;
        this.markets = markets;
        this.threads = threads;
    }

    /** For any thread. The question may block. */
    synchronized <T> CompletableFuture<T> ask(Key key, Function<QueryClient, T> question) {
        if (!waiting.containsKey(key)) {
            if (waiting.size() >= MOST_KEYS) {
                return CompletableFuture.failedFuture(
                        Refusal.unavailable("this server is reading for " + MOST_KEYS + " keys already"));
            }
            BlockingQueue<Read<?>> reads = new ArrayBlockingQueue<>(MOST_WAITING);
            threads.execute(() -> serve(key, reads));
            waiting.put(key, reads);
        }
        Read<T> read = new Read<>(question, new CompletableFuture<>());
        return waiting.get(key).offer(read)
                ? read.answer()
                : CompletableFuture.failedFuture(Refusal.tooMany("a key may wait for " + MOST_WAITING + " answers"));
    }

    /** For any thread. It is complete at once, but for a key's first use in a later timeline. */
    CompletableFuture<Ids> ids(Key key) {
        return key.knownIds(markets).map(CompletableFuture::completedFuture).orElseGet(() -> askForIds(key));
    }

    /** All of a key's requests wait for one answer. */
    private synchronized CompletableFuture<Ids> askForIds(Key key) {
        askedForIds.values().removeIf(CompletableFuture::isDone);
        return askedForIds.computeIfAbsent(key, first -> {
            CompletableFuture<Ids> answer = ask(key, venue -> key.ids(venue, markets));
            CompletableFuture.delayedExecutor(KeySession.DEADLINE_NANOS, TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(() -> answer.completeExceptionally(Refusal.notCarriedOut()));
            return answer;
        });
    }

    private List<InetSocketAddress> ports() {
        return System.nanoTime() - unansweredNanos < FALLBACK_NANOS ? login.queriesAndFeeds() : login.queries();
    }

    private void serve(Key key, BlockingQueue<Read<?>> reads) {
        Refusal ending = Refusal.unavailable("the venue does not answer just now");
        try (ClientNetwork network = login.networks().get();
                QueryClient venue = new QueryClient(network, Clock.SYSTEM, ports(), key.sessionId(), key.password())) {
            for (long usedNanos = System.nanoTime();
                    System.nanoTime() - usedNanos < IDLE_NANOS || !retire(key, reads); ) {
                Read<?> read = reads.poll(UPKEEP_MILLIS, TimeUnit.MILLISECONDS);
                network.poll(0);
                venue.doWork(System.nanoTime());
                if (read != null) {
                    run(read, key, venue);
                    usedNanos = System.nanoTime();
                }
            }
        } catch (Refusal unanswered) {
            ending = unanswered;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            while (!retire(key, reads)) {
                reads.remove().answer().completeExceptionally(ending);
            }
        }
    }

    /** Throws if the venue has not answered, since those behind it would each wait as long. */
    private void run(Read<?> read, Key key, QueryClient venue) {
        try {
            Response.Header told = key.newestTold();
            read.run(
                    venue.atLeast(markets.venueNanos() - told.timeNanos() < RECENT_NANOS ? told.sequence() : 0),
                    markets);
        } catch (QueryException e) {
            if (!venue.isRefused()) {
                unansweredNanos = System.nanoTime();
            }
            Refusal refusal = venue.isRefused()
                    ? Refusal.revokedKey()
                    : Refusal.unavailable("the venue does not answer just now");
            read.answer().completeExceptionally(refusal);
            throw refusal;
        } catch (RuntimeException e) {
            read.answer().completeExceptionally(e);
        }
    }

    private synchronized boolean retire(Key key, BlockingQueue<Read<?>> reads) {
        if (reads.isEmpty()) {
            waiting.remove(key, reads);
        }
        return reads.isEmpty();
    }
}
