package meridian.frontend.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.vertx.core.json.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import meridian.client.OrderName;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.client.query.OwnOrder;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.RejectReason;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One {@code cancel-all}. Orders are cancelled one by one, so that the answer names none that was filled instead, and without a filter a mass cancel
 * of each book takes any others. It succeeds only once an outcome or a query has shown that none of them is left, and until then it goes on in rounds.
 */
final class CancelAll {
    /** Cancelling everything must work while queries do not. */
    private static final long LISTING_MILLIS = 300;

    private static final long CHECKING_MILLIS = 1_000;
    private static final int MOST_LISTED = 500;

    /** Well within what a session may wait for, so that the key's other requests find room. */
    private static final int MOST_AT_ONCE = 2_048;

    /** The venue goes on with a mass cancel ten times a second. */
    private static final Executor NEXT_ROUND = CompletableFuture.delayedExecutor(100, MILLISECONDS);

    /** A session that may only cancel gets these in place of any other reason, so they do not say whether there was anything to cancel. */
    private static final Set<RejectReason> ONLY_CANCELS =
            Set.of(RejectReason.RateLimit, RejectReason.AccountBlocked, RejectReason.CancelUnfinished);

    /** What a call is about. */
    record Choice(int owner, Set<Integer> books, OrderFilter filter) {}

    /** One order with its names in the API, or a whole book if those are null. */
    private record Target(int bookId, OrderName order, JsonObject names) {
        static Target wholeBook(int bookId) {
            return new Target(bookId, null, null);
        }

        UnsafeBuffer request() {
            return order == null ? OrderRequests.cancelAll(bookId) : OrderRequests.cancel(bookId, order);
        }
    }

    private record Attempt(Target target, Response outcome) {
        boolean wasRejectedAs(RejectReason reason) {
            return outcome instanceof Response.Rejected rejection && rejection.reason() == reason;
        }

        boolean mayLeaveOrders() {
            return outcome instanceof Response.MassCancelled mass
                    ? mass.unfinished()
                    : outcome instanceof Response.Rejected && !wasRejectedAs(RejectReason.UnknownOrder);
        }
    }

    private final Trading trading;
    private final Trading.Instruction instruction;
    private final Ids ids;
    private final Set<Integer> bookIds;
    private final OrderFilter filter;
    private final Queue<JsonObject> cancelled = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<JsonObject> answer = new CompletableFuture<>();
    private volatile Ids ownIds;
    private volatile long claimSequence;
    private volatile boolean listIsComplete = true;
    private volatile boolean mayHaveActed;

    CancelAll(Trading trading, Trading.Instruction instruction) {
        this.trading = trading;
        this.instruction = instruction;
        ids = trading.markets().ids();
        bookIds = chosenBooks().collect(toSet());
        filter = OrderFilter.ofCancelAll(instruction.fields());
        instruction.fields().refuseUnread();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    CompletableFuture<JsonObject> run() {
        // A list that is made after the claim has every order that has been acknowledged.
        CompletableFuture<Void> onKnownBooks = filter.equals(OrderFilter.ALL)
                ? claim().thenCombine(everything(), (claimed, all) -> all).thenCompose(this::round)
                : claim().thenCompose(claimed -> sweep(bookIds));
        onKnownBooks.thenCompose(known -> onNewBooks()).whenComplete((done, failure) -> {
            if (failure == null) {
                answer.complete(result().put("success", "1"));
            } else { // A refusal would say that nothing was cancelled.
                answer.completeExceptionally(mayHaveActed ? Refusal.unknownOutcome() : failure);
            }
        });
        return Refusal.after(KeySession.UNKNOWN_NANOS, answer, Refusal::unknownOutcome);
    }

    private Stream<Integer> chosenBooks() {
        return trading.markets().chosenBy(instruction.fields()).stream()
                .filter(market -> !market.isDelisted())
                .map(Market::id);
    }

    /** A book can have orders before this server has its listing. That is not waited for once the venue has long stopped answering queries. */
    private CompletableFuture<Void> onNewBooks() {
        Markets markets = trading.markets();
        boolean hasReachedItsBook = instruction.fields().has("symbol") && !bookIds.isEmpty();
        if (hasReachedItsBook || answer.isDone() || !markets.isCurrent()) {
            return CompletableFuture.completedFuture(null);
        }
        return markets.catchUpWith(claimSequence)
                ? on(chosenBooks().filter(id -> !bookIds.contains(id)).collect(toSet()))
                : CompletableFuture.completedFuture(null).thenComposeAsync(later -> onNewBooks(), NEXT_ROUND);
    }

    /** A mass cancel knows no filter. */
    private CompletableFuture<Void> on(Set<Integer> books) {
        return filter.equals(OrderFilter.ALL) || books.isEmpty()
                ? round(books.stream().map(Target::wholeBook).toList())
                : sweep(books);
    }

    /** Uses up the signature. The venue does that even for a key that may only cancel just now. */
    private CompletableFuture<Void> claim() {
        return send(OrderRequests.once(instruction.signed().orElseThrow(), new byte[0]), instruction.receivedNanos())
                .thenAccept(outcome -> claimSequence = outcome.sequence());
    }

    private CompletableFuture<List<Target>> everything() {
        return listing(bookIds)
                .until(orders -> filter.among(orders, bookIds).size() >= MOST_LISTED)
                .completeOnTimeout(List.of(), LISTING_MILLIS, MILLISECONDS)
                .exceptionally(unanswered -> List.of())
                .thenApply(orders -> Stream.concat(
                                filter.among(orders, bookIds).stream()
                                        .limit(MOST_LISTED)
                                        .map(this::targetOf),
                                bookIds.stream().map(Target::wholeBook))
                        .toList());
    }

    private OrderListing listing(Set<Integer> books) {
        return new OrderListing(
                page -> trading.queries().askForOrders(instruction.key(), venue -> {
                    ownIds = trading.queries().ids(instruction.key(), venue);
                    return page.apply(venue);
                }),
                OrderFilter.listFor(books),
                ids.timelines().present(),
                0);
    }

    private Target targetOf(OwnOrder order) {
        return new Target(
                order.instrumentId(),
                order.name(),
                AccountDocuments.names(ownIds, order.sessionId(), order.orderRef(), order.tag()));
    }

    /** Calls that are alike would send each cancel twice, which the venue slows as waste. So beyond the first page they take turns. */
    private CompletableFuture<Void> sweep(Set<Integer> books) {
        OrderListing listing = listing(books);
        Queue<Attempt> doubtful = new ConcurrentLinkedQueue<>();
        Sweep<OwnOrder> sweep = new Sweep<>(listing, orders -> cancel(filter.among(orders, books), doubtful));
        return sweep.takePage()
                .thenCompose(first -> listing.isWhole()
                        ? sweep.takeRest()
                        : trading.sweeps()
                                .inTurn(
                                        new Choice(instruction.key().owner(), books, filter),
                                        () -> answer.isDone()
                                                ? CompletableFuture.completedFuture(null)
                                                : sweep.takeRest()))
                .thenCompose(swept -> again(List.copyOf(doubtful)));
    }

    /**
     * A sweep outlives a call that has run out of time, for as long as it cancels something, so that the next call has less to do. It then
     * leaves the orders that are newer than the call.
     */
    private CompletableFuture<Boolean> cancel(List<OwnOrder> chosen, Queue<Attempt> doubtful) {
        boolean isAnswered = answer.isDone();
        List<Target> targets = chosen.stream()
                .filter(order -> !isAnswered || isOlder(order))
                .map(this::targetOf)
                .toList();
        return attemptAll(targets).thenApply(attempts -> {
            attempts.stream().filter(Attempt::mayLeaveOrders).forEach(doubtful::add);
            return !isAnswered
                    || attempts.isEmpty()
                    || attempts.stream().anyMatch(attempt -> !(attempt.outcome() instanceof Response.Rejected));
        });
    }

    private CompletableFuture<Void> round(List<Target> targets) {
        if (targets.isEmpty() || answer.isDone()) {
            return CompletableFuture.completedFuture(null);
        }
        return attemptAll(targets)
                .thenCompose(attempts ->
                        again(attempts.stream().filter(Attempt::mayLeaveOrders).toList()));
    }

    private CompletableFuture<Void> again(List<Attempt> doubtful) {
        return remaining(doubtful)
                .thenCompose(left -> CompletableFuture.completedFuture(left)
                        .thenComposeAsync(this::round, left.isEmpty() ? Runnable::run : NEXT_ROUND));
    }

    private CompletableFuture<List<Attempt>> attemptAll(List<Target> targets) {
        CompletableFuture<List<Attempt>> made = CompletableFuture.completedFuture(new ArrayList<>());
        for (int from = 0; from < targets.size(); from += MOST_AT_ONCE) {
            List<Target> some = targets.subList(from, Math.min(targets.size(), from + MOST_AT_ONCE));
            made = made.thenCompose(earlier -> {
                List<CompletableFuture<Attempt>> attempts =
                        some.stream().map(this::attempt).toList();
                return CompletableFuture.allOf(attempts.toArray(CompletableFuture<?>[]::new))
                        .thenApply(all -> {
                            attempts.forEach(attempt -> earlier.add(attempt.join()));
                            return earlier;
                        });
            });
        }
        return made;
    }

    private CompletableFuture<Attempt> attempt(Target target) {
        return send(target.request(), System.nanoTime())
                .whenComplete((outcome, failure) -> {
                    if (failure == null
                            ? !(outcome instanceof Response.Rejected)
                            : Refusal.of(failure).leavesOutcomeUnknown()) {
                        mayHaveActed = true;
                    }
                })
                .thenApply(outcome -> {
                    if (outcome instanceof Response.MassCancelled mass && (mass.count() > 0 || mass.unfinished())) {
                        listIsComplete = false;
                    } else if (target.order() != null && !(outcome instanceof Response.Rejected) && !answer.isDone()) {
                        cancelled.add(target.names());
                    }
                    return new Attempt(target, outcome);
                });
    }

    /** Fails at a rejection that no later round would get past. */
    private CompletableFuture<Response> send(UnsafeBuffer request, long fromNanos) {
        return trading.sessions()
                .send(instruction.key(), request, ids.timelines().present(), fromNanos)
                .thenApply(outcome -> {
                    if (outcome instanceof Response.Rejected rejection && !mayBeHarmless(rejection.reason())) {
                        throw Rejections.of(rejection, RejectionText.IN_UNITS, ids);
                    }
                    return outcome;
                });
    }

    private static boolean mayBeHarmless(RejectReason reason) {
        return ONLY_CANCELS.contains(reason)
                || reason == RejectReason.UnknownOrder
                || reason == RejectReason.InstrumentNotOpen;
    }

    /** They all remain, unless a query shows otherwise. */
    private CompletableFuture<List<Target>> remaining(List<Attempt> doubtful) {
        if (doubtful.isEmpty() || answer.isDone()) {
            return CompletableFuture.completedFuture(List.of());
        }
        Set<Integer> books = booksOf(doubtful.stream());
        return listing(books)
                .whole()
                .orTimeout(CHECKING_MILLIS, MILLISECONDS)
                .thenApply(open -> Optional.of(withOrdersAmong(filter.among(open, books), doubtful)))
                .exceptionally(unanswered -> Optional.empty())
                .thenApply(left -> {
                    left.ifPresent(this::giveUpIfOnlyClosedBooksAre);
                    return left.orElse(doubtful).stream().map(Attempt::target).toList();
                });
    }

    private List<Attempt> withOrdersAmong(List<OwnOrder> open, List<Attempt> attempts) {
        List<OwnOrder> older = open.stream().filter(this::isOlder).toList();
        Set<Integer> books = older.stream().map(OwnOrder::instrumentId).collect(toSet());
        Set<OrderName> names = older.stream().map(OwnOrder::name).collect(toSet());
        return attempts.stream()
                .filter(attempt -> attempt.target().order() == null
                        ? books.contains(attempt.target().bookId())
                        : names.contains(attempt.target().order()))
                .toList();
    }

    private boolean isOlder(OwnOrder order) {
        return Quotes.sequenceOf(order.orderId()) < claimSequence;
    }

    private void giveUpIfOnlyClosedBooksAre(List<Attempt> left) {
        // Over its rate, a session may hear the true reason for only one of a book's cancels.
        Set<Integer> closed =
                booksOf(left.stream().filter(attempt -> attempt.wasRejectedAs(RejectReason.InstrumentNotOpen)));
        if (!closed.isEmpty() && closed.equals(booksOf(left.stream()))) {
            String symbols = closed.stream()
                    .map(bookId -> trading.markets().withId(bookId).symbol())
                    .collect(joining(", "));
            answer.completeExceptionally(Rejections.ordersRemainOn(symbols).with(result()));
        }
    }

    private static Set<Integer> booksOf(Stream<Attempt> attempts) {
        return attempts.map(attempt -> attempt.target().bookId()).collect(toSet());
    }

    private JsonObject result() {
        return JsonObject.of("list", List.copyOf(cancelled), "listIsComplete", listIsComplete);
    }
}
