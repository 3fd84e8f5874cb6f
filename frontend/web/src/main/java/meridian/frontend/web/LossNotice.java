package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import meridian.client.query.VenueTimelines;
import meridian.protocol.TimelineName;

/**
 * Tells one key of one loss of history. A web client does not say what it has heard, so every key that is older than the loss is told. It is told
 * by an error, because ccxt passes nothing else on to a program. ccxt repeats some reads by itself, so only a refused order lets the key trade again.
 * For any thread.
 */
final class LossNotice {
    /** For this long every server tells every key, for the sake of programs that share one. Later it spares a key that has traded since. */
    private static final Duration REPEATED_FOR = Duration.ofDays(7);

    /** A program that repeats an order after any error must not be shut out for ever. */
    private static final int MOST_REFUSALS_OF_AN_ORDER = 5;

    private static final int MOST_REFUSED_ORDERS = 1_024;

    /** A program whose address keeps changing must not be shut out either. Further ones share one notice. */
    private static final int MOST_PROGRAMS = 64;

    /** Null if there is nothing to tell. */
    private final VenueTimelines.Timeline resumed;

    private final Map<String, Integer> refusalsByName = new HashMap<>();
    private final Map<Program, LossNotice> byProgram = new HashMap<>();
    private boolean hasToldReader;
    private boolean hasToldStream;
    private boolean hasToldTrader;

    /** By the client's clock: when its first order was refused, or 0. */
    private long refusedMillis;

    private LossNotice(VenueTimelines.Timeline resumed) {
        this.resumed = resumed;
        hasToldReader = hasToldStream = hasToldTrader = resumed == null;
    }

    static LossNotice none() {
        return new LossNotice(null);
    }

    /** What every answer of the REST API says, as {@code retExtInfo}. */
    static JsonObject summary(VenueTimelines timelines) {
        JsonObject summary = new JsonObject();
        if (timelines.present() != TimelineName.NONE) {
            summary.put("timeline", TimelineName.format(timelines.present()));
        }
        timelines
                .newestAfterLoss()
                .ifPresent(after -> summary.put("lostAfterSeq", after.firstSequence() - 1)
                        .put("resumedTime", Documents.millis(after.startedNanos())));
        return summary;
    }

    /** The session's notice in a later timeline, which is this one unless there has been another loss. */
    LossNotice in(VenueTimelines timelines, int sessionId, LongPredicate hasTradedFromSequence) {
        Optional<VenueTimelines.Timeline> newest =
                timelines.newestAfterLoss().filter(after -> timelines.wasOpenedBefore(sessionId, after));
        if (resumed != null && newest.isPresent() && newest.get().name() == resumed.name()) {
            return this;
        }
        return new LossNotice(newest.filter(
                        after -> Instant.now().isBefore(startOf(after).plus(REPEATED_FOR))
                                || !hasTradedFromSequence.test(after.firstSequence()))
                .orElse(null));
    }

    /** Each program that uses the key has a notice of its own. */
    synchronized LossNotice to(Program program) {
        return resumed == null || byProgram.size() >= MOST_PROGRAMS
                ? byProgram.getOrDefault(program, this)
                : byProgram.computeIfAbsent(program, first -> new LossNotice(resumed));
    }

    /** @param isOfFills a program fetches those again once it has heard, and so shows that it has */
    synchronized void onRead(boolean isOfFills) {
        if (isOfFills) {
            refusalsByName.clear();
        }
        if (!hasToldReader) {
            hasToldReader = true;
            throw refusal();
        }
    }

    /** A program often reads its stream apart from where it trades. */
    synchronized void onStream() {
        if (!hasToldStream) {
            hasToldStream = true;
            throw refusal();
        }
    }

    synchronized boolean awaitsAnOrder() {
        return !hasToldTrader;
    }

    /** No order could execute anyway, so all are refused, and that reaches every program behind this notice that tries to trade. */
    synchronized void onOrderForClosedBooks() {
        if (!hasToldTrader) {
            hasToldReader = true;
            throw refusal();
        }
    }

    /**
     * Refuses the first request with orders or amendments, those that were made before that could be heard of, and copies of them all.
     *
     * @param names one for each of those, which is empty if it has none
     * @param madeMillis its timestamp
     * @param waitedMillis since it reached this server
     */
    synchronized void onOrders(List<String> names, long madeMillis, long waitedMillis) {
        if (hasToldTrader) {
            return;
        }
        if (refusedMillis == 0) {
            refusedMillis = madeMillis + waitedMillis;
        }
        int refusals = names.stream()
                .mapToInt(name -> refusalsByName.getOrDefault(name, 0))
                .max()
                .orElseThrow();
        if (madeMillis > refusedMillis && (refusals == 0 || refusals >= MOST_REFUSALS_OF_AN_ORDER)) {
            hasToldTrader = true;
            refusalsByName.clear();
            return;
        }
        for (String name : names) {
            if (refusalsByName.containsKey(name) || (!name.isEmpty() && refusalsByName.size() < MOST_REFUSED_ORDERS)) {
                refusalsByName.put(name, refusals + 1);
            }
        }
        hasToldReader = true;
        throw refusal();
    }

    private static Instant startOf(VenueTimelines.Timeline timeline) {
        return Instant.EPOCH.plusNanos(timeline.startedNanos());
    }

    private Refusal refusal() {
        return Refusal.historyLost("history was lost: at " + startOf(resumed).truncatedTo(ChronoUnit.SECONDS)
                + " the venue went back to seq " + (resumed.firstSequence() - 1)
                + ", so later orders, fills and transfers are undone. This request has not been carried out."
                + " Fetch your orders, fills and balances again, and then go on");
    }
}
