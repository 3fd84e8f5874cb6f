package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import meridian.client.AccountFollower;
import meridian.client.Response;
import meridian.client.query.AccountStatement;
import meridian.client.query.GuestQueries;
import meridian.client.shared.DutyLoop;
import meridian.client.shared.Timetable;
import meridian.history.read.OrderState;
import meridian.platform.Clock;
import meridian.platform.Duty;

/** Everything that happens to a key's account, as the API's topics. It ends, and tells its listeners so, rather than go on after a gap. */
final class AccountStream implements AccountFollower.Listener, Duty {
    static final String ORDERS = "order";
    static final String FILLS = "execution";
    static final String POSITIONS = "position";
    static final String WALLET = "wallet";

    private static final List<String> CATEGORIES = List.of("spot", "linear");
    private static final int ENTRIES_PER_MESSAGE = 100;

    /** For heartbeats and timeouts. Responses do not wait for it. */
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long QUICK_START_NANOS = TimeUnit.SECONDS.toNanos(1);

    record Sources(List<InetSocketAddress> gateways, KeyQueries queries, Markets markets, LiveBooks books) {}

    /** It is called on the stream's thread. */
    interface Listener {
        /** It will hear of all that happens from now on. */
        void onFollowing();

        boolean wants(String topic);

        void onMessage(String message);

        void onEnded(Refusal reason);
    }

    /** @param account as of a record after which every order is known */
    private record Start(Ids ids, OpenOrders orders, AccountStatement account) {}

    private final Key key;
    private final DutyLoop thread;
    private final Timetable.Entry entry;
    private final Sources sources;
    private final Markets markets;
    private final Runnable onEnded;
    private final AccountFollower follower;
    private final Set<Listener> listeners = new LinkedHashSet<>();
    private final Queue<AccountFollower.Sent> unpublished = new ArrayDeque<>();

    /** Null until the venue has listed them. */
    private OpenOrders orders;

    private PositionChanges positions;
    private Set<Listener> listenersToPositions = Set.of();
    private AccountStatement listed;
    private Ids ids;
    private boolean isAsking;
    private boolean walletHasChanged;
    private boolean hasEnded;
    private long throughSequence;
    private long startNanos;
    private long unheardSinceNanos;
    private final StreamAge age = new StreamAge(System.nanoTime());

    AccountStream(Key key, DutyLoop thread, Sources sources, Runnable onEnded) {
        this.thread = thread;
        this.key = key;
        this.sources = sources;
        this.onEnded = onEnded;
        markets = sources.markets();
        follower = new AccountFollower(
                thread.network(), Clock.SYSTEM, sources.gateways(), key.sessionId(), key.password(), this);
        entry = thread.add(this);
    }

    void add(Listener listener) {
        listeners.add(listener);
        if (orders != null) {
            listener.onFollowing();
        }
    }

    void remove(Listener listener) {
        if (listeners.remove(listener)) {
            unheardSinceNanos = System.nanoTime();
            closeIfUnheard(unheardSinceNanos);
        }
    }

    /** A client that gives up on a long start will try again, and must not begin it anew. So the stream is kept for as long as that took. */
    private void closeIfUnheard(long nowNanos) {
        boolean isOfNoUse = orders == null ? !isAsking : nowNanos - unheardSinceNanos >= startNanos - QUICK_START_NANOS;
        if (listeners.isEmpty() && isOfNoUse) {
            close();
        }
    }

    @Override
    public int doWork(long nowNanos) {
        if (age.isLate(nowNanos)) {
            end(Refusal.unavailable("the account's stream has been interrupted, or is behind the venue"));
        }
        closeIfUnheard(nowNanos);
        publish();
        return follower.doWork(nowNanos);
    }

    @Override
    public long idleNanos() {
        boolean waits = !unpublished.isEmpty() || !follower.connected();
        return waits ? follower.idleNanos() : REVIEW_NANOS;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void onResponses(List<AccountFollower.Sent> responses, long sequence) {
        // A replica that is cut off goes on answering. Even an idle venue makes records.
        age.onProgress(follower.throughVenueNanos(), System.nanoTime());
        throughSequence = sequence;
        unpublished.addAll(responses);
        if (orders == null && !isAsking) {
            long askedNanos = System.nanoTime();
            await(read(this::start).thenCompose(listing -> listing), start -> {
                unheardSinceNanos = System.nanoTime();
                startNanos = unheardSinceNanos - askedNanos;
                ids = start.ids();
                if (ids.timelines().present() != follower.connectedTimeline()) {
                    throw Refusal.restarted();
                }
                orders = start.orders();
                listed = start.account();
                positions = new PositionChanges(listed);
                publish();
                listeners.forEach(Listener::onFollowing);
            });
        }
        publish();
    }

    private CompletableFuture<Start> start(GuestQueries venue) {
        Ids own = sources.queries().ids(key, venue);
        return sources.queries()
                .withOpenOrders(
                        key,
                        venue,
                        0,
                        (later, open) -> new Start(own, new OpenOrders(open, markets), later.account(0)));
    }

    @Override
    public void onDisconnected(InetSocketAddress frontEnd, String reason) {
        age.onMoving();
        entry.attend();
    }

    @Override
    public void onFailed(String reason) {
        end(throughSequence == 0 ? Refusal.revokedKey() : Refusal.unavailable(reason));
    }

    @Override
    public void close() {
        if (!hasEnded) {
            hasEnded = true;
            listeners.clear();
            follower.close();
            entry.remove();
            onEnded.run();
        }
    }

    private void end(Refusal reason) {
        listeners.forEach(listener -> listener.onEnded(reason));
        close();
    }

    private void publish() {
        if (orders == null || hasEnded) {
            return;
        }
        if (!unpublished.isEmpty()) {
            publishOrdersAndFills();
        }
        if (!isAsking && (walletHasChanged || !positions.isEmpty())) {
            List<PositionChanges.Change> changes = positions.take();
            walletHasChanged = false;
            await(read(key::shownAccount), account -> {
                reviewListenersToPositions();
                send(
                        POSITIONS,
                        changes.stream()
                                .flatMap(change -> positions.documents(change, account, sources.books()))
                                .toList());
                send(WALLET, isWanted(WALLET) ? List.of(AccountDocuments.wallet(account, markets)) : List.of());
            });
        }
    }

    private void reviewListenersToPositions() {
        Set<Listener> now = listeners.stream()
                .filter(listener -> wants(listener, POSITIONS))
                .collect(Collectors.toSet());
        if (!listenersToPositions.containsAll(now)) {
            positions.onNewListener();
        }
        listenersToPositions = now;
    }

    private void publishOrdersAndFills() {
        List<JsonObject> changed = new ArrayList<>();
        List<JsonObject> fills = new ArrayList<>();
        boolean ordersAreWanted = isWanted(ORDERS);
        boolean positionsAreWanted = isWanted(POSITIONS);
        while (!unpublished.isEmpty() && isOfKnownBook(unpublished.element().response())) {
            AccountFollower.Sent sent = unpublished.remove();
            key.onTold(ids.timelines().present(), sent.response().sequence());
            List<OrderState> shown = orders.apply(sent);
            if (sent.response().sequence() <= listed.sequence()) {
                continue; // It came before any subscription, and its order may not be known.
            }
            for (OrderState order : ordersAreWanted ? shown : List.<OrderState>of()) {
                changed.add(AccountDocuments.order(
                        order, markets.withId(order.terms().instrumentId()), ids, listed::timeNanos));
            }
            if (sent.response() instanceof Response.OrderFilled fill) {
                Market market = markets.withId(fill.instrumentId());
                fills.add(AccountDocuments.streamedExecution(
                        OpenOrders.execution(
                                sent.sessionId(),
                                fill,
                                shown.isEmpty() ? "" : shown.get(0).terms().tag()),
                        market,
                        ids));
                if (!market.isSpot()) {
                    positions.onFill(market, fill, positionsAreWanted);
                }
            }
        }
        walletHasChanged |= isWanted(WALLET);
        send(FILLS, fills);
        send(ORDERS, changed);
        if (!unpublished.isEmpty() && !markets.isCurrent()) {
            end(Refusal.unavailable("the listings cannot be had just now"));
        }
    }

    /** A book can trade up to a second before this server has its listing. */
    private boolean isOfKnownBook(Response response) {
        if (response instanceof Response.OrderAccepted order) {
            return markets.has(order.instrumentId());
        }
        return !(response instanceof Response.OrderFilled fill) || markets.has(fill.instrumentId());
    }

    private boolean isWanted(String topic) {
        return listeners.stream().anyMatch(listener -> wants(listener, topic));
    }

    private static boolean wants(Listener listener, String topic) {
        return listener.wants(topic)
                || CATEGORIES.stream().anyMatch(category -> listener.wants(topic + "." + category));
    }

    private void send(String topic, List<JsonObject> entries) {
        sendAs(topic, () -> entries);
        for (String category : CATEGORIES) {
            sendAs(
                    topic + "." + category,
                    () -> entries.stream()
                            .filter(entry -> category.equals(entry.getString("category")))
                            .toList());
        }
    }

    private void sendAs(String topic, Supplier<List<JsonObject>> chosen) {
        List<JsonObject> entries =
                listeners.stream().anyMatch(listener -> listener.wants(topic)) ? chosen.get() : List.of();
        for (int from = 0; from < entries.size(); from += ENTRIES_PER_MESSAGE) {
            List<JsonObject> data = entries.subList(from, Math.min(entries.size(), from + ENTRIES_PER_MESSAGE));
            String message = JsonObject.of("topic", topic, "creationTime", System.currentTimeMillis(), "data", data)
                    .encode();
            listeners.stream()
                    .filter(listener -> listener.wants(topic))
                    .forEach(listener -> listener.onMessage(message));
        }
    }

    /** The answer reflects every response so far. */
    private <T> CompletableFuture<T> read(Function<GuestQueries, T> question) {
        long sequence = throughSequence;
        return sources.queries().ask(key, venue -> question.apply(venue.atLeast(sequence)));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private <T> void await(CompletableFuture<T> read, Consumer<T> then) {
        isAsking = true;
        read.thenAcceptAsync(
                        answer -> {
                            isAsking = false;
                            then.accept(answer);
                            entry.attend();
                        },
                        thread)
                .exceptionallyAsync(
                        failure -> {
                            end(Refusal.of(failure));
                            return null;
                        },
                        thread);
    }
}
