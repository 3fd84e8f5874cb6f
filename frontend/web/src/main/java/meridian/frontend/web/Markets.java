package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import meridian.client.query.QueryClient;
import meridian.client.query.QueryException;
import meridian.client.query.ReferenceData;
import meridian.history.read.AccountHistory;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.TimelineName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What is listed, which its own thread asks for every second. Any thread may read it. */
final class Markets implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Markets.class);
    private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long HURRIED_REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final Executor NEXT_LOOK = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

    private final WebSettings.Login login;
    private volatile Map<String, Market> bySymbol = Map.of();
    private volatile Map<Integer, Market> byId = Map.of();
    private volatile Set<List<String>> livePairs = Set.of();
    private volatile ReferenceData listings;
    private volatile JsonObject timelineSummary = new JsonObject();
    private volatile long refreshedNanos = System.nanoTime() - STALE_NANOS;
    private volatile boolean isAwaited;
    private volatile boolean hasOpenBook;
    private volatile long venueMinusLocalNanos;

    Markets(WebSettings.Login login) {
        this.login = login;
    }

    @Override
    public void run() {
        try (ClientNetwork network = login.networks().get();
                QueryClient venue = new QueryClient(
                        network, Clock.SYSTEM, login.queriesAndFeeds(), login.sessionId(), login.password())) {
            for (; !Thread.currentThread().isInterrupted(); network.poll(venue.idleNanos())) {
                if (System.nanoTime() - refreshedNanos >= (isAwaited ? HURRIED_REFRESH_NANOS : REFRESH_NANOS)) {
                    isAwaited = false;
                    refresh(venue.reference());
                }
                venue.doWork(System.nanoTime());
            }
        } catch (QueryException e) {
            LOG.warn("the listings cannot be had: {}", e.getMessage());
        }
    }

    /** However old. */
    Collection<Market> lastKnown() {
        return bySymbol.values();
    }

    Market find(String category, String symbol) {
        requireCurrent();
        return findAtAnyAge(category, symbol);
    }

    /** A book keeps its ID and its decimals, so orders can go on while queries are not answered. */
    Market findAtAnyAge(String category, String symbol) {
        Market market = bySymbol.get(venuesSymbol(category, symbol));
        if (market == null) {
            requireCurrent();
        }
        if (market == null || !market.category().equals(category)) {
            throw noSuchSymbol(category);
        }
        return market;
    }

    /** At Bybit a perpetual has the same symbol as its spot book, so the ending may be left out. */
    private String venuesSymbol(String category, String given) {
        String symbol = given.toUpperCase(Locale.ROOT);
        Market named = bySymbol.get(symbol);
        boolean lacksEnding = category.equals("linear")
                && (named == null || named.isSpot())
                && bySymbol.containsKey(symbol + Market.PERPETUAL);
        return lacksEnding ? symbol + Market.PERPETUAL : symbol;
    }

    private static Refusal noSuchSymbol(String category) {
        return Refusal.badParameter("there is no such symbol in the category " + category);
    }

    /** The books of a request's category that have its symbol and its base coin, if it names those. Delisted books are among them. */
    List<Market> chosenBy(Query request) {
        String category = request.category();
        String symbol = venuesSymbol(category, request.text("symbol", ""));
        String baseCoin = request.text("baseCoin", "");
        if (category.equals("linear") || category.equals("inverse")) {
            allowSettleCoin(request);
        }
        List<Market> named = reference().instruments().stream()
                .map(listing -> withId(listing.id()))
                .filter(market -> market.category().equals(category))
                .filter(market -> symbol.isEmpty() || market.symbol().equalsIgnoreCase(symbol))
                .toList();
        if (named.isEmpty() && !symbol.isEmpty()) {
            requireCurrent();
            throw noSuchSymbol(category);
        }
        return named.stream()
                .filter(market -> baseCoin.isEmpty() || market.baseCoin().equalsIgnoreCase(baseCoin))
                .toList();
    }

    /** Every perpetual settles in the margin asset. ccxt sends USDT unasked, when a program wants them all. */
    private void allowSettleCoin(Query request) {
        if (request.has("settleCoin")) {
            String coin = asset(AccountDocuments.MARGIN_ASSET).symbol();
            request.allow("settleCoin", coin, coin.toLowerCase(Locale.ROOT), "USDT");
        }
    }

    Set<Integer> idsFor(Query request) {
        return chosenBy(request).stream().map(Market::id).collect(Collectors.toSet());
    }

    BigDecimal valueOf(AccountHistory.Fill fill) {
        return withId(fill.instrumentId()).valueOf(fill);
    }

    boolean has(int instrumentId) {
        return byId.containsKey(instrumentId);
    }

    Market withId(int instrumentId) {
        return Optional.ofNullable(byId.get(instrumentId)).orElseThrow(Markets::notListedYet);
    }

    ReferenceData.Asset asset(int assetId) {
        return reference().asset(assetId).orElseThrow(Markets::notListedYet);
    }

    ReferenceData.Asset asset(String symbol) {
        return reference().assets().stream()
                .filter(asset -> asset.symbol().equalsIgnoreCase(symbol))
                .findFirst()
                .orElseThrow(() -> Refusal.badParameter("there is no such currency"));
    }

    /** However old. */
    ReferenceData reference() {
        return Optional.ofNullable(listings).orElseThrow(Markets::notListedYet);
    }

    /** They do not know in which timeline an order was placed, unless there has been only one. */
    Ids ids() {
        return new Ids(reference().timelines());
    }

    /** The timeline that began with it. */
    Optional<Long> newestLoss() {
        return Optional.ofNullable(listings)
                .flatMap(known -> known.timelines().newestAfterLoss())
                .map(after -> after.name());
    }

    JsonObject timelineSummary() {
        return timelineSummary;
    }

    /** Whether the listings are of that timeline. A venue does not say so before cluster version 4. */
    boolean areOf(long timeline) {
        long present = reference().timelines().present();
        return present == timeline || present == TimelineName.NONE;
    }

    /** Numbers mean other things in another timeline, so no answer may mix two. */
    void requireTimeline(long timeline) {
        if (!areOf(timeline)) {
            throw Refusal.restarted();
        }
    }

    private static Refusal notListedYet() {
        return Refusal.unavailable("this server has yet to learn what is listed");
    }

    /** Whether another book has taken its symbol. */
    boolean hasRelisted(Market market) {
        return bySymbol.getOrDefault(market.symbol(), market).id() != market.id();
    }

    /** Whether it is delisted, and another book trades its pair. ccxt keeps one book for each pair. */
    boolean hasSuccessor(Market market) {
        return market.isDelisted() && livePairs.contains(market.pair());
    }

    long venueNanos() {
        requireCurrent();
        return System.nanoTime() + venueMinusLocalNanos;
    }

    /** Whether it has every book that was listed up to that record. If not, it asks again soon. */
    boolean catchUpWith(long sequence) {
        if (reference().sequence() >= sequence) {
            return true;
        }
        isAwaited = true;
        return false;
    }

    /** Completes once it has done so, or at that moment. */
    CompletableFuture<Void> catchUpWith(long sequence, long latestNanos) {
        if (catchUpWith(sequence) || System.nanoTime() - latestNanos > 0) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.completedFuture(sequence)
                .thenComposeAsync(again -> catchUpWith(again, latestNanos), NEXT_LOOK);
    }

    /** Whether any book took orders when it last asked. None does after a loss of history, until an operator opens it. */
    boolean hasOpenBook() {
        return hasOpenBook;
    }

    boolean hasHeardSince(long nanos) {
        return refreshedNanos - nanos > 0;
    }

    boolean isCurrent() {
        return System.nanoTime() - refreshedNanos < STALE_NANOS;
    }

    void requireCurrent() {
        if (!isCurrent()) {
            throw Refusal.unavailable("the venue does not answer just now");
        }
    }

    private void refresh(ReferenceData reference) {
        Map<String, Market> named = new LinkedHashMap<>();
        Map<Integer, Market> numbered = new HashMap<>();
        for (ReferenceData.Instrument listing : reference.instruments()) {
            Market market = Market.of(listing, reference);
            numbered.put(market.id(), market);
            // A delisted book's symbol can be used again.
            named.merge(market.symbol(), market, (one, other) -> other.isDelisted() ? one : other);
        }
        livePairs = named.values().stream()
                .filter(market -> !market.isDelisted())
                .map(Market::pair)
                .collect(Collectors.toSet());
        byId = numbered;
        hasOpenBook = numbered.values().stream().anyMatch(Market::takesOrders);
        timelineSummary = LossNotice.summary(reference.timelines());
        bySymbol = named;
        listings = reference; // Last, so that whoever sees a new timeline also finds its books.
        venueMinusLocalNanos = reference.timeNanos() - System.nanoTime();
        refreshedNanos = System.nanoTime();
    }
}
