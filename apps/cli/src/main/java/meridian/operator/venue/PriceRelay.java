package meridian.operator.venue;

import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.client.OperatorClient;
import meridian.client.RejectedException;
import meridian.client.SessionException;
import meridian.client.query.QueryException;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.OperatorException;
import meridian.platform.Daemons;

/** Sends the prices that another program prints to the venue, as one price feed. It outlasts any trouble in the cluster. */
public final class PriceRelay {
    private static final Pattern LINE = Pattern.compile(
            "\\s*(\\S+)\\s+([0-9]{1,30}(?:\\.[0-9]{1,30})?(?:[eE][-+]?[0-9]{1,2})?)\\s+([0-9]{1,18})\\s*");
    /** The venue takes a price for observed when it is sent, so one that has waited in the pipe must not be. */
    private static final long MOST_AGE_MILLIS = 1_000;

    private static final long RELISTING_MILLIS = 5_000;
    /** No book's symbol has a blank. */
    private static final String THE_INPUT = "the input";

    private static final String THE_VENUE = "the venue";

    private final Venue venue;
    private final Consumer<String> remarks;
    /** By book, so that a trouble is told when it begins and when it ends. */
    private final Map<String, String> states = new ConcurrentHashMap<>();

    private Catalogue catalogue;
    private CompletableFuture<Catalogue> nextCatalogue;
    private long listedAtMillis;
    /** A symbol that was unknown, or whose price was rejected, may have been listed since. */
    private volatile boolean mayBeOutdated;

    private OperatorClient feed;
    private volatile OperatorClient ended;

    public PriceRelay(Venue venue, Consumer<String> remarks) {
        this.venue = venue;
        this.remarks = remarks;
    }

    /** Returns when the input ends. */
    public void run(BufferedReader input) throws IOException {
        try {
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                Matcher parts = LINE.matcher(line);
                if (parts.matches()) {
                    relay(parts.group(1), new BigDecimal(parts.group(2)), Long.parseLong(parts.group(3)));
                } else if (!line.isBlank()) {
                    note(
                            THE_INPUT,
                            "a line is not 'BOOK PRICE MILLISECONDS', such as 'BTC-PERP 60000.5 1800000000000'");
                }
            }
        } finally {
            if (feed != null) {
                feed.close();
            }
        }
    }

    private void relay(String symbol, BigDecimal price, long seenAtMillis) {
        try {
            if (isFresh(symbol, seenAtMillis)) {
                OperatorClient used = connected();
                Instrument book = catalogue.instrument(symbol);
                long units = price.movePointRight(book.priceDecimals())
                        .setScale(0, RoundingMode.HALF_EVEN)
                        .min(BigDecimal.valueOf(Long.MAX_VALUE))
                        .longValueExact();
                if (isFresh(symbol, seenAtMillis)) {
                    var unused = used.indexPrice(book.id(), units)
                            .whenComplete((done, failure) -> onOutcome(symbol, used, failure));
                }
            }
        } catch (OperatorException e) {
            note(symbol, e.getMessage());
            mayBeOutdated = true;
        } catch (SessionException | QueryException e) {
            note(THE_VENUE, e.getMessage());
            ended = feed;
        }
    }

    private boolean isFresh(String symbol, long seenAtMillis) {
        boolean fresh = Math.abs(System.currentTimeMillis() - seenAtMillis) <= MOST_AGE_MILLIS;
        if (!fresh) {
            note(symbol, "prices are dropped, since their time is over a second from now");
        }
        return fresh;
    }

    private OperatorClient connected() {
        if (feed != null && feed == ended) {
            feed.close();
            feed = null;
            catalogue = null;
            nextCatalogue = null;
        }
        if (feed == null) {
            feed = venue.operator();
            states.remove(THE_VENUE);
        }
        if (catalogue == null) {
            catalogue = Catalogue.of(venue);
            listedAtMillis = System.currentTimeMillis();
        }
        followListings();
        return feed;
    }

    /** In the background, so that one book's trouble holds up no other's prices. If no query is answered, the old listings stay. */
    private void followListings() {
        if (nextCatalogue != null && nextCatalogue.isDone()) {
            catalogue = nextCatalogue.exceptionally(unanswered -> catalogue).join();
            nextCatalogue = null;
            listedAtMillis = System.currentTimeMillis();
        } else if (nextCatalogue == null
                && mayBeOutdated
                && System.currentTimeMillis() - listedAtMillis > RELISTING_MILLIS) {
            mayBeOutdated = false;
            nextCatalogue = CompletableFuture.supplyAsync(
                    () -> Catalogue.of(venue),
                    work -> new Daemons("listings").newThread(work).start());
        }
    }

    private void onOutcome(String symbol, OperatorClient used, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof SessionException) {
            ended = used;
        }
        if (cause instanceof RejectedException rejected) {
            mayBeOutdated = true;
            // The exception's own text is another for each request.
            note(symbol, "the venue rejects its prices: " + rejected.rejection().reason());
        } else {
            note(symbol, cause == null ? "the venue takes its prices" : cause.getMessage());
        }
    }

    private void note(String subject, String state) {
        if (!state.equals(states.put(subject, state))) {
            remarks.accept(subject + ": " + state);
        }
    }
}
