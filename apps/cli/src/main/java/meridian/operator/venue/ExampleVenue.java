package meridian.operator.venue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import meridian.client.Decimals;
import meridian.client.OperatorClient;
import meridian.client.Order;
import meridian.client.References;
import meridian.client.RejectedException;
import meridian.client.TraderClient;
import meridian.client.query.ReferenceData;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.cluster.Await;
import meridian.protocol.Credential;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** Four markets, two funded traders, and a market maker's orders for them to trade with. */
public final class ExampleVenue {
    public static final int PRICE_FEED = 2;
    public static final int CLEARING = 3;
    public static final List<Integer> PRICE_FEEDS = List.of(PRICE_FEED, 4, 5);
    // Each trader has an account and a session of the same number.
    public static final int MARKET_MAKER = 10;
    public static final int ALICE = 11;
    public static final int BOB = 12;
    public static final List<Integer> SIMULATED_TRADERS = List.of(8, 9);

    private static final Asset USD = new Asset(Catalogue.MARGIN_ASSET, "USD", 6);
    private static final Asset BTC = new Asset(2, "BTC", 8);
    private static final Asset ETH = new Asset(3, "ETH", 8);
    private static final int MAX_OPEN_ORDERS = 100_000;
    private static final int MAX_ICEBERGS = 100;
    /** The simulated traders send at most 100 a second for each market, and the market maker 80 in all. */
    private static final int ORDERS_PER_SECOND = 10_000;

    private static final Duration OPENING_TIMEOUT = Duration.ofSeconds(30);
    private static final int QUOTED_LEVELS = 10;
    private static final int LEVEL_SPACING_BPS = 5;

    private final Venue venue;
    private final OperatorClient operator;
    private final List<CompletableFuture<?>> requests = new ArrayList<>();
    private int transfers;

    private ExampleVenue(Venue venue, OperatorClient operator) {
        this.venue = venue;
        this.operator = operator;
    }

    /** Sets up an empty venue, and saves the new sessions' passwords. */
    public static void seed(Venue venue) {
        try (OperatorClient operator = venue.operator()) {
            new ExampleVenue(venue, operator).seed();
        }
    }

    public static boolean hasSeeded(Venue venue) {
        return venue.query(client -> client.transfer(reference(1))).isPresent();
    }

    /** Those of its feeds whose passwords are known here. */
    public static List<Integer> priceFeeds(Venue venue) {
        return PRICE_FEEDS.stream()
                .filter(id -> venue.passwords().find(id).isPresent())
                .toList();
    }

    private void seed() {
        for (Asset asset : List.of(USD, BTC, ETH)) {
            requests.add(operator.listAsset(asset.id(), asset.symbol(), asset.decimals()));
        }
        PRICE_FEEDS.forEach(id -> openSession(id, SessionKind.PriceFeed, 0));
        ListingTerms bitcoin = ListingTerms.of("60000", "0.01", "0.00000001");
        ListingTerms ether = ListingTerms.of("3000", "0.01", "0.001");
        // One account may hold a fiftieth of these, which leaves room for the market maker's quotes.
        bitcoin.maxOpenInterest = "5000";
        ether.maxOpenInterest = "100000";
        list(1, "BTC-USD", BTC, bitcoin);
        list(2, "ETH-USD", ETH, ether);
        list(3, "BTC-PERP", null, bitcoin);
        list(4, "ETH-PERP", null, ether);
        openSession(CLEARING, SessionKind.Clearing, 0);
        openTrader(MARKET_MAKER, "100000000", "1000", "10000");
        SIMULATED_TRADERS.forEach(id -> openTrader(id, "100000000", "1000", "10000"));
        openTrader(ALICE, "1000000", "10", "100");
        openTrader(BOB, "1000000", "10", "100");
        long listed = Venue.outcome(operator.fundInsurance(Decimals.parse("1000000", USD.decimals()), nextReference()))
                .sequence();
        requests.forEach(Venue::outcome);
        quote(venue.query(client -> {
            client.atLeast(listed);
            return client.reference();
        }));
    }

    private void list(int instrumentId, String symbol, Asset base, ListingTerms terms) {
        requests.add(operator.listInstrument(listing -> terms.encode(listing, instrumentId, symbol, base, USD)));
    }

    private void openTrader(int id, String dollars, String bitcoins, String ethers) {
        requests.add(operator.openAccount(id, CLEARING, MAX_OPEN_ORDERS, MAX_ICEBERGS));
        openSession(id, SessionKind.Trader, id);
        requests.add(operator.deposit(id, USD.id(), Decimals.parse(dollars, USD.decimals()), nextReference()));
        requests.add(operator.deposit(id, BTC.id(), Decimals.parse(bitcoins, BTC.decimals()), nextReference()));
        requests.add(operator.deposit(id, ETH.id(), Decimals.parse(ethers, ETH.decimals()), nextReference()));
    }

    private long nextReference() {
        return reference(++transfers);
    }

    /** Text, so that the small numbers are left for whoever tries a deposit by hand. */
    private static long reference(int transfer) {
        return References.of("example " + transfer);
    }

    private void openSession(int sessionId, SessionKind kind, int accountId) {
        String password = Credential.newPassword();
        venue.passwords().put(sessionId, password);
        requests.add(operator.openSession(
                sessionId, kind, accountId, false, ORDERS_PER_SECOND, ORDERS_PER_SECOND, Credential.of(password)));
    }

    /** They take no opening order until a quorum of feeds and a risk replica have spoken. */
    private void openPerpetuals(ReferenceData reference, TraderClient maker) {
        List<Instrument> perpetuals = reference.instruments().stream()
                .filter(instrument -> instrument.kind() == InstrumentKind.Perpetual)
                .toList();
        Instrument first = perpetuals.get(0);
        Order trial = Order.limit(
                        first.id(), Side.Buy, first.referencePrice(), Decimals.parse("1", first.quantityDecimals()))
                .timeInForce(TimeInForce.ImmediateOrCancel);
        Await.until("the perpetuals to open", OPENING_TIMEOUT, () -> {
            PRICE_FEEDS.forEach(id -> sendFirstPrices(id, perpetuals));
            try {
                Venue.outcome(maker.place(trial));
                return Optional.empty();
            } catch (RejectedException e) {
                return Optional.of(e.getMessage());
            }
        });
    }

    private void sendFirstPrices(int sessionId, List<Instrument> perpetuals) {
        try (OperatorClient feed = venue.as(sessionId).operator()) {
            perpetuals.forEach(book -> Venue.outcome(feed.indexPrice(book.id(), book.referencePrice())));
        }
    }

    /** One coin at the best price, two at the next, and so on. */
    private void quote(ReferenceData reference) {
        try (TraderClient maker = venue.as(MARKET_MAKER).trader(response -> {})) {
            openPerpetuals(reference, maker);
            for (Instrument instrument : reference.instruments()) {
                for (int level = 1; level <= QUOTED_LEVELS; level++) {
                    long distance = instrument.referencePrice() * level * LEVEL_SPACING_BPS / 10_000;
                    long quantity = Decimals.parse(Integer.toString(level), instrument.quantityDecimals());
                    requests.add(maker.place(
                            Order.limit(instrument.id(), Side.Buy, instrument.referencePrice() - distance, quantity)));
                    requests.add(maker.place(
                            Order.limit(instrument.id(), Side.Sell, instrument.referencePrice() + distance, quantity)));
                }
            }
            requests.forEach(Venue::outcome);
        }
    }
}
