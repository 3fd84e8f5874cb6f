package meridian.frontend.web;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import meridian.client.query.GuestQueries;
import meridian.client.query.OrderPages;
import meridian.client.query.OwnOrder;
import meridian.client.query.QueryException;
import meridian.history.read.AccountHistory;
import meridian.platform.Daemons;
import meridian.protocol.sbe.RefusalReason;

/**
 * Reads for keys, over a connection that they all share. A read has a thread only while it runs. Keys take turns within their account, and accounts
 * among each other.
 */
final class KeyQueries implements AutoCloseable {
    static final int MOST_WAITING = 64;

    /** A replica answers as many of its dearest queries in a quarter of a second, and those for orders wait behind them. */
    private static final int READS_AT_ONCE = 128;

    private static final int READS_AT_ONCE_PER_ACCOUNT = 4;
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record ListName(int accountId, int bookId, long timeline) {}

    private final GuestQueries.Route route;
    private final Markets markets;
    private final HistoryAccess history;
    private final Lane reads = new Lane("web-read");
    private final Lane readsForOrders = new Lane("web-order-read");
    private final Map<Key, CompletableFuture<Ids>> askedForIds = new ConcurrentHashMap<>();
    private final SharedListings<ListName, OwnOrder> listings = new SharedListings<>();

    KeyQueries(GuestQueries.Route route, Markets markets, HistoryAccess history) {
        this.route = route;
        this.markets = markets;
        this.history = history;
    }

    /** For any thread. The question may block. */
    <T> CompletableFuture<T> ask(Key key, Function<GuestQueries, T> question) {
        return reads.add(key, question);
    }

    /** The same for what an order or a cancel must know. It waits for no client's reads, not even its own key's. */
    <T> CompletableFuture<T> askForOrders(Key key, Function<GuestQueries, T> question) {
        return readsForOrders.add(key, question);
    }

    /**
     * Within a read. A list of one page is used in that read, and a longer one in a later read of the same key, whose answers are no older.
     *
     * @param bookId 0 for all
     */
    <T> CompletableFuture<T> withOpenOrders(
            Key key, GuestQueries venue, int bookId, BiFunction<GuestQueries, List<OwnOrder>, T> use) {
        OrderPages first = new OrderPages(0, bookId);
        first.next(venue);
        if (first.isWhole()) {
            return CompletableFuture.completedFuture(use.apply(venue, first.orders()));
        }
        long timeline = venue.timeline();
        return listings.list(new ListName(key.accountId(venue), bookId, timeline), venue.sequence(), sequence -> {
                    OrderListing listing = new OrderListing(page -> ask(key, page), bookId, timeline, sequence);
                    return listing.whole().thenApply(orders -> new SharedListings.Listed<>(orders, listing.sequence()));
                })
                .thenCompose(listed -> ask(key, later -> {
                    OrderListing.requireTimeline(timeline, later);
                    return use.apply(later.atLeast(listed.sequence()), listed.orders());
                }));
    }

    /** For any thread. Orders must go on while queries are not answered, so it fails only if the venue refuses the key. */
    CompletableFuture<Void> refuseIfRevoked(Key key) {
        return refuseIfRevoked(ask(key, venue -> venue.account(0)));
    }

    private static CompletableFuture<Void> refuseIfRevoked(CompletableFuture<?> read) {
        return read.handle((answer, failure) -> {
            if (failure != null && Refusal.of(failure).retCode == Refusal.UNKNOWN_KEY) {
                throw Refusal.revokedKey();
            }
            return null;
        });
    }

    /** The same for a client that waits. A refusal can take seconds, so the wait is cut short only if the venue answers nobody. */
    CompletableFuture<Void> admit(Key key) {
        long startNanos = System.nanoTime();
        CompletableFuture<Void> admitted = refuseIfRevoked(ask(key, venue -> {
            // Either read shows the password. This one spares the key's first order a wait.
            return key.knownIds(markets).isEmpty() ? ids(key, venue) : venue.account(0);
        }));
        CompletableFuture.delayedExecutor(KeySession.DEADLINE_NANOS, TimeUnit.NANOSECONDS)
                .execute(() -> {
                    if (!markets.hasHeardSince(startNanos)) {
                        admitted.complete(null);
                    }
                });
        return admitted;
    }

    /** For any thread. It is complete at once, but for a key's first use in a later timeline. */
    CompletableFuture<Ids> ids(Key key) {
        return key.knownIds(markets).map(CompletableFuture::completedFuture).orElseGet(() -> askForIds(key));
    }

    /** Within a read. They are asked for once in each timeline but the first. */
    Ids ids(Key key, GuestQueries venue) {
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
    private boolean hasTradedFrom(long sequence, Key key, GuestQueries venue) {
        int accountId = key.accountId(venue);
        return history.readIfPrompt(
                        accountId,
                        sql -> new AccountHistory(sql, accountId).newestAcceptance(key.sessionId()) >= sequence)
                .join()
                .orElse(false);
    }

    /** All of a key's requests wait for one answer. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private CompletableFuture<Ids> askForIds(Key key) {
        CompletableFuture<Ids> asked = askedForIds.computeIfAbsent(
                key,
                first -> Refusal.after(
                        KeySession.DEADLINE_NANOS,
                        askForOrders(key, venue -> ids(key, venue)),
                        Refusal::notCarriedOut));
        // Forgotten before anybody hears of it, or a failure could be handed to the next request too.
        return asked.whenComplete((ids, failure) -> askedForIds.remove(key, asked));
    }

    private <T> T read(Key key, Function<GuestQueries, T> question, long deadlineNanos) {
        markets.requireCurrent();
        long timeline = markets.reference().timelines().present();
        try (GuestQueries venue = new GuestQueries(route, key.sessionId(), key.password(), timeline, deadlineNanos)) {
            key.accountId(venue.atLeast(key.toldThrough(timeline)));
            T result = question.apply(venue);
            markets.requireTimeline(timeline);
            return result;
        } catch (QueryException e) {
            throw e.refusal().equals(Optional.of(RefusalReason.NotPermitted))
                    ? Refusal.revokedKey()
                    : Refusal.unavailable("the venue does not answer just now");
        }
    }

    @Override
    public void close() {
        reads.threads.shutdownNow();
        readsForOrders.threads.shutdownNow();
    }

    private final class Lane {
        private final ThreadPoolExecutor threads;
        private final Turns<Key> keys = new Turns<>(1);
        private final Turns<Integer> accounts = new Turns<>(READS_AT_ONCE_PER_ACCOUNT);
        private final Map<Key, Integer> waiting = new ConcurrentHashMap<>();

        Lane(String name) {
            threads = new ThreadPoolExecutor(
                    READS_AT_ONCE, READS_AT_ONCE, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), new Daemons(name));
            threads.allowCoreThreadTimeOut(true);
        }

        /** One that has been completed before its turn is not made. */
        <T> CompletableFuture<T> add(Key key, Function<GuestQueries, T> question) {
            if (waiting.merge(key, 1, Integer::sum) > MOST_WAITING) {
                leave(key);
                return CompletableFuture.failedFuture(
                        Refusal.tooMany("a key may wait for " + MOST_WAITING + " answers"));
            }
            long deadlineNanos = System.nanoTime() + PATIENCE_NANOS;
            Executor turn = keys.of(key, accounts.of(key.owner(), threads));
            return CompletableFuture.supplyAsync(
                    () -> read(key, question, deadlineNanos),
                    task -> turn.execute(() -> {
                        leave(key);
                        task.run();
                    }));
        }

        private void leave(Key key) {
            waiting.compute(key, (same, count) -> count == 1 ? null : count - 1);
        }
    }
}
