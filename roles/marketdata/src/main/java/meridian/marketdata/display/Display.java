package meridian.marketdata.display;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.view.InstrumentView;
import meridian.core.view.LevelView;
import meridian.core.view.Listing;
import meridian.platform.Admin;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.Side;
import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;

/**
 * Books for people to look at, on the admin port: {@code /view/instruments} and {@code /view/book?instrument=ID}. Like any
 * output, an answer waits until it is certified. Amounts are decimal strings, since JavaScript's numbers would round them.
 */
public final class Display {
    private static final int LEVELS = 10;
    private static final int MAX_WAITING = 4;
    private static final long PATIENCE_MILLIS = 700;
    /** However many people are looking, this is all that they take from the feeds. */
    private static final long LOOK_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    private final ReplicaContext replica;
    private final Tape tape = new Tape();
    private final Queue<Question> questions = new ArrayBlockingQueue<>(MAX_WAITING);

    private boolean looking;
    private long lookedNanos;

    /** What was found in the core, to be put together with the trades as they stand at the same record. */
    private interface View extends Function<Tape, Object> {}

    private record Question(Function<Core, View> look, CompletableFuture<Object> answer) {}

    public Display(ReplicaContext replica) {
        this.replica = replica;
        lookedNanos = replica.node().clock().nanoTime();
        offerViews(replica.node().admin(), questions);
    }

    /** Static, because the admin port outlives this role, and must not keep its core in memory. */
    private static void offerViews(Admin admin, Queue<Question> questions) {
        admin.view("instruments", parameters -> ask(questions, Display::instruments));
        admin.view("book", parameters -> {
            int instrumentId = Integer.parseInt(parameters.get("instrument"));
            if (instrumentId < 1 || instrumentId > Core.MAX_INSTRUMENT_ID) {
                throw new IllegalArgumentException("instrument IDs go from 1 to " + Core.MAX_INSTRUMENT_ID);
            }
            return ask(questions, core -> book(core, instrumentId));
        });
    }

    public void onFeed(int instrumentId, DirectBuffer message, int offset) {
        tape.onFeed(instrumentId, message, offset);
    }

    public int poll(long nowNanos) {
        if (looking || nowNanos - lookedNanos < LOOK_INTERVAL_NANOS) {
            return 0;
        }
        lookedNanos = nowNanos;
        Question question = replica.current() ? questions.poll() : null;
        if (question == null) {
            return 0;
        }
        looking = true;
        replica.ask(question.look(), view -> {
            looking = false;
            question.answer().complete(view.apply(tape));
        });
        return 1;
    }

    /** For the admin port's threads. */
    private static Object ask(Queue<Question> questions, Function<Core, View> look)
            throws InterruptedException, ExecutionException, TimeoutException {
        Question question = new Question(look, new CompletableFuture<>());
        if (!questions.offer(question)) {
            throw new TimeoutException("too many are asking, or this replica is behind");
        }
        return question.answer().get(PATIENCE_MILLIS, MILLISECONDS);
    }

    private static View instruments(Core core) {
        List<?> listed = IntStream.rangeClosed(1, Core.MAX_INSTRUMENT_ID)
                .mapToObj(core::instrument)
                .filter(Objects::nonNull)
                .map(InstrumentView::listing)
                .map(listing -> Map.of("id", listing.instrumentId(), "symbol", listing.symbol()))
                .toList();
        return tape -> listed;
    }

    private static View book(Core core, int instrumentId) {
        InstrumentView instrument = core.instrument(instrumentId);
        if (instrument == null) {
            return tape -> Map.of("status", "Unlisted");
        }
        long sequence = core.sequence();
        List<LevelView> bids = core.levels(instrumentId, Side.Buy, LEVELS);
        List<LevelView> asks = core.levels(instrumentId, Side.Sell, LEVELS);
        Listing listing = instrument.listing();
        return tape -> {
            Map<String, Object> book = new HashMap<>(Map.of(
                    "sequence", sequence,
                    "status", instrument.status(),
                    "rules", instrument.rules(),
                    "bids", levels(listing, bids),
                    "asks", levels(listing, asks),
                    "trades", trades(listing, tape)));
            if (listing.kind() == InstrumentKind.Perpetual) {
                book.put("mark", decimal(instrument.markPrice(), listing.priceDecimals()));
                book.put("open_interest", decimal(instrument.openInterest(), listing.quantityDecimals()));
            }
            return book;
        };
    }

    private static List<?> levels(Listing listing, List<LevelView> levels) {
        return levels.stream()
                .map(level -> Map.of(
                        "price", decimal(level.price(), listing.priceDecimals()),
                        "quantity", decimal(level.quantity(), listing.quantityDecimals())))
                .toList();
    }

    private static List<?> trades(Listing listing, Tape tape) {
        return tape.newestFirst(listing.instrumentId()).stream()
                .map(trade -> Map.of(
                        "time_ms", NANOSECONDS.toMillis(trade.timeNanos()),
                        "side", trade.bought() > 0 ? "buy" : "sell",
                        "price", decimal(trade.price(), listing.priceDecimals()),
                        "quantity", decimal(Math.abs(trade.bought()), listing.quantityDecimals())))
                .toList();
    }

    private static String decimal(long units, int decimals) {
        return BigDecimal.valueOf(units, decimals).toPlainString();
    }
}
