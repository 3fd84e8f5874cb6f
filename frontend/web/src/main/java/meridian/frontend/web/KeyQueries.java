package meridian.frontend.web;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import meridian.client.query.QueryClient;
import meridian.client.query.QueryException;
import meridian.history.read.AccountHistory;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;

/** Reads for keys. Each that is reading has a thread and a connection of its own, so one that waits holds up no other. */
final class KeyQueries {
    static final int MOST_WAITING = 64;

    /** About as many as one front end for queries takes. */
    private static final int MOST_KEYS = 1_000;

    /** An account may have 64 keys, but only 16 connections at a front end, for all servers together. Its other keys connect for a turn at a time. */
    private static final int KEPT_CONNECTIONS_PER_ACCOUNT = 4;

    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long UPKEEP_MILLIS = 100;

    /** @param isClients whether a client has asked for it, so that more may follow */
    private record Read<T>(Function<QueryClient, T> question, boolean isClients, CompletableFuture<T> answer) {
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
    private final HistoryAccess history;
    private final Executor threads;
    private final Map<Integer, Semaphore> keptByAccount = new ConcurrentHashMap<>();
    private final Map<Key, BlockingDeque<Read<?>>> waiting = new HashMap<>();
    private final Map<Key, CompletableFuture<Ids>> askedForIds = new HashMap<>();
    private final QueryPorts queryPorts;

    KeyQueries(
            WebSettings.Login login, QueryPorts queryPorts, Markets markets, HistoryAccess history, Executor threads) {
        this.history = history;
        this.login = login;
        this.queryPorts = queryPorts;
        this.markets = markets;
        this.threads = threads;
    }

    /** For any thread. The question may block. */
    <T> CompletableFuture<T> ask(Key key, Function<QueryClient, T> question) {
        return enqueue(key, new Read<>(question, true, new CompletableFuture<>()));
    }

    /** For any thread. Orders must go on while queries are not answered, so it fails only if the venue refuses the key. */
    CompletableFuture<Void> refuseIfRevoked(Key key) {
        return enqueue(key, new Read<>(venue -> venue.account(0), false, new CompletableFuture<>()))
                .handle((account, failure) -> {
                    if (failure != null && Refusal.of(failure).retCode == Refusal.UNKNOWN_KEY) {
                        throw Refusal.revokedKey();
                    }
                    return null;
                });
    }

    /** The same for a client that waits. A refusal can take seconds, so the wait is cut short only if the venue answers nobody. */
    CompletableFuture<Void> admit(Key key) {
        long startNanos = System.nanoTime();
        CompletableFuture<Void> admitted = refuseIfRevoked(key);
        CompletableFuture.delayedExecutor(KeySession.DEADLINE_NANOS, TimeUnit.NANOSECONDS)
                .execute(() -> {
                    if (!markets.hasHeardSince(startNanos)) {
                        admitted.complete(null);
                    }
                });
        return admitted;
    }

    private synchronized <T> CompletableFuture<T> enqueue(Key key, Read<T> read) {
        if (!waiting.containsKey(key)) {
            if (waiting.size() >= MOST_KEYS) {
                return CompletableFuture.failedFuture(
                        Refusal.unavailable("this server is reading for " + MOST_KEYS + " keys already"));
            }
            BlockingDeque<Read<?>> reads = new LinkedBlockingDeque<>();
            threads.execute(() -> serve(key, reads));
            waiting.put(key, reads);
        }
        return waiting.get(key).size() < MOST_WAITING && waiting.get(key).offer(read)
                ? read.answer()
                : CompletableFuture.failedFuture(Refusal.tooMany("a key may wait for " + MOST_WAITING + " answers"));
    }

    /** For any thread. It is complete at once, but for a key's first use in a later timeline. */
    CompletableFuture<Ids> ids(Key key) {
        return key.knownIds(markets).map(CompletableFuture::completedFuture).orElseGet(() -> askForIds(key));
    }

    /** On the key's thread. They are asked for once in each timeline but the first. */
    Ids ids(Key key, QueryClient venue) {
        return key.knownIds(markets).orElseGet(() -> {
            Ids asked = new Ids(venue.timelines(0));
            markets.requireTimeline(asked.timelines().present());
            key.onTimeline(
                    asked,
                    key.loss().in(asked.timelines(), key.sessionId(), sequence -> hasTradedFrom(sequence, key, venue)));
            return asked;
        });
    }

    /** False if the history does not say so promptly. */
    private boolean hasTradedFrom(long sequence, Key key, QueryClient venue) {
        int accountId = key.accountId(venue);
        return history.readIfPrompt(
                        sql -> new AccountHistory(sql, accountId).newestAcceptance(key.sessionId()) >= sequence)
                .join()
                .orElse(false);
    }

    /** All of a key's requests wait for one answer. */
    private synchronized CompletableFuture<Ids> askForIds(Key key) {
        askedForIds.values().removeIf(CompletableFuture::isDone);
        return askedForIds.computeIfAbsent(
                key,
                first -> Refusal.after(
                        KeySession.DEADLINE_NANOS, ask(key, venue -> ids(key, venue)), Refusal::notCarriedOut));
    }

    private void serve(Key key, BlockingDeque<Read<?>> reads) {
        Refusal ending = Refusal.unavailable("the venue does not answer just now");
        try (ClientNetwork network = login.networks().get()) {
            do {
                boolean asksFeeds = queryPorts.areSilent();
                try (QueryClient venue = new QueryClient(
                        network,
                        Clock.SYSTEM,
                        asksFeeds ? login.queriesAndFeeds() : login.queries(),
                        key.sessionId(),
                        key.password())) {
                    new Connection(key, reads, venue, asksFeeds).use(network);
                }
            } while (!retire(key, reads));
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

    private final class Connection {
        private final Key key;
        private final BlockingDeque<Read<?>> reads;
        private final QueryClient venue;
        private boolean isAbandoned;
        private int accountId;

        Connection(Key key, BlockingDeque<Read<?>> reads, QueryClient venue, boolean asksFeeds) {
            this.key = key;
            this.reads = reads;
            this.venue = venue.givingUpWhen(() -> {
                isAbandoned = !asksFeeds && queryPorts.areSilent();
                return isAbandoned;
            });
        }

        void use(ClientNetwork network) throws InterruptedException {
            Read<?> read = reads.take();
            run(read);
            Semaphore places =
                    keptByAccount.computeIfAbsent(accountId, first -> new Semaphore(KEPT_CONNECTIONS_PER_ACCOUNT));
            for (long startNanos = System.nanoTime(); !(read.isClients() && places.tryAcquire()); run(read)) {
                if (isAbandoned || reads.isEmpty() || System.nanoTime() - startNanos > TURN_NANOS) {
                    return;
                }
                read = reads.remove();
            }
            try {
                for (long usedNanos = System.nanoTime(); !isAbandoned && System.nanoTime() - usedNanos < IDLE_NANOS; ) {
                    read = reads.poll(UPKEEP_MILLIS, TimeUnit.MILLISECONDS);
                    network.poll(0);
                    venue.doWork(System.nanoTime());
                    if (read != null) {
                        run(read);
                        usedNanos = System.nanoTime();
                    }
                }
            } finally {
                places.release();
            }
        }

        /** Throws if the venue has not answered, since those behind it would each wait as long. */
        private void run(Read<?> read) {
            try {
                markets.requireCurrent();
                venue.atLeast(key.toldThrough(markets.reference().timelines().present()));
                accountId = key.accountId(venue);
                read.run(venue, markets);
            } catch (QueryException e) {
                if (isAbandoned) {
                    reads.addFirst(read); // For the next connection.
                    return;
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
    }

    private synchronized boolean retire(Key key, BlockingDeque<Read<?>> reads) {
        if (reads.isEmpty()) {
            waiting.remove(key, reads);
        }
        return reads.isEmpty();
    }
}
