package meridian.risk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.view.FeedView;
import meridian.core.view.InstrumentView;
import meridian.platform.Admin;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.replica.ReplicaContext;

/** Shows operators the things about prices and money that only they can put right. */
final class VenueWatch {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int NEAR_CEILING_PERCENT = 50;
    private static final String NO_QUORUM = "no_price_quorum";

    private record Seen(long insuranceFund, List<InstrumentView> books) {}

    private final ReplicaContext replica;
    private final Admin admin;
    // The admin port outlives this role and must not keep its output in memory, so it holds only these.
    private final AtomicLong insuranceFund = new AtomicLong();
    private final AtomicLong suspectPrices = new AtomicLong();
    private final AtomicLong booksWithoutQuorum = new AtomicLong();
    private final AtomicLong booksWithSilentFeed = new AtomicLong();
    private final AtomicLong ceilingPercent = new AtomicLong();
    private final Map<Integer, Long> suspectPricesById = new HashMap<>();
    private final Map<String, Set<String>> symbolsByEvent = new HashMap<>();
    private long lookedNanos;
    private boolean looking;

    VenueWatch(ReplicaContext replica) {
        this.replica = replica;
        admin = replica.node().admin();
        admin.gauge("insurance_fund", "In atoms of the margin asset", insuranceFund::get);
        admin.gauge("suspect_prices", "Index prices that the venue has ever held to be suspect", suspectPrices::get);
        admin.gauge(
                "books_without_quorum",
                "Perpetuals with fewer fresh prices than their quorum",
                booksWithoutQuorum::get);
        admin.gauge(
                "books_with_silent_feed",
                "Perpetuals with a declared feed that has no fresh price",
                booksWithSilentFeed::get);
        admin.gauge("price_ceiling_percent", "The nearest that a book's price is to its ceiling", ceilingPercent::get);
        look(replica.node().clock().nanoTime(), false); // Suspects from before this role opened are no news.
    }

    void poll(long nowNanos) {
        if (!looking && nowNanos - lookedNanos >= INTERVAL_NANOS) {
            look(nowNanos, true);
        }
    }

    private void look(long nowNanos, boolean reportsSuspects) {
        lookedNanos = nowNanos;
        looking = true;
        replica.ask(VenueWatch::see, seen -> onSeen(seen, reportsSuspects));
    }

    private static Seen see(Core core) {
        List<InstrumentView> books = IntStream.rangeClosed(1, Core.MAX_INSTRUMENT_ID)
                .mapToObj(core::instrument)
                .filter(Objects::nonNull)
                .toList();
        return new Seen(core.insuranceFund(), books);
    }

    private void onSeen(Seen seen, boolean reportsSuspects) {
        looking = false;
        insuranceFund.set(seen.insuranceFund());
        countSuspects(seen.books(), reportsSuspects);
        List<InstrumentView> books = seen.books().stream()
                .filter(book -> book.status() != InstrumentStatus.Delisted)
                .toList();
        List<InstrumentView> perpetuals = books.stream()
                .filter(book -> book.listing().kind() == InstrumentKind.Perpetual)
                .toList();
        Set<String> lacked = symbolsByEvent.getOrDefault(NO_QUORUM, Set.of());
        booksWithoutQuorum.set(report(NO_QUORUM, perpetuals, book -> freshFeeds(book) < book.quorum()));
        report(
                "price_quorum_back",
                perpetuals,
                book -> lacked.contains(book.listing().symbol()) && freshFeeds(book) >= book.quorum());
        booksWithSilentFeed.set(report(
                "silent_price_feed",
                perpetuals,
                book -> freshFeeds(book) < book.feeds().size()));
        report("price_near_ceiling", books, book -> percentOfCeiling(book) >= NEAR_CEILING_PERCENT);
        ceilingPercent.set(
                books.stream().mapToLong(VenueWatch::percentOfCeiling).max().orElse(0));
    }

    private void countSuspects(List<InstrumentView> books, boolean reports) {
        suspectPrices.set(
                books.stream().mapToLong(InstrumentView::suspectPrices).sum());
        StringJoiner news = new StringJoiner(", ");
        for (InstrumentView book : books) {
            Long before = suspectPricesById.put(book.listing().instrumentId(), book.suspectPrices());
            if (book.suspectPrices() > (before == null ? 0 : before)) {
                news.add(book.listing().symbol());
            }
        }
        if (reports && news.length() > 0) {
            admin.event("suspect_index", replica.certified(), news.toString());
        }
    }

    /** Returns how many books are in this trouble, and names in an event those that were not at the last look. */
    private int report(String event, List<InstrumentView> books, Predicate<InstrumentView> inTrouble) {
        List<String> symbols = books.stream()
                .filter(inTrouble)
                .map(book -> book.listing().symbol())
                .toList();
        List<String> news = new ArrayList<>(symbols);
        news.removeAll(symbolsByEvent.getOrDefault(event, Set.of()));
        symbolsByEvent.put(event, Set.copyOf(symbols));
        if (!news.isEmpty()) {
            admin.event(event, replica.certified(), String.join(", ", news));
        }
        return symbols.size();
    }

    private static long freshFeeds(InstrumentView book) {
        return book.feeds().stream().filter(FeedView::fresh).count();
    }

    private static long percentOfCeiling(InstrumentView book) {
        return 100 * book.referencePrice() / book.listing().maxPrice();
    }
}
