package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.OrderName;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.client.query.OwnOrder;
import meridian.client.query.QueryClient;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import org.agrona.concurrent.UnsafeBuffer;

/** The requests that change an account's orders. Nothing here blocks. */
record Trading(Markets markets, LiveBooks books, KeySessions sessions, KeyQueries queries, AcceptanceTimes accepted) {
    static final Set<String> OPERATIONS = Set.of("create", "amend", "cancel", "cancel-all");

    /** Cancelling everything must work while queries do not. */
    private static final long LISTING_MILLIS = 300;

    private static final int MOST_LISTED = 500;
    private static final Set<RejectReason> ONLY_CANCELS =
            Set.of(RejectReason.RateLimit, RejectReason.AccountBlocked, RejectReason.CancelUnfinished);

    /**
     * @param signed empty if the request has no signature of its own
     * @param receivedNanos from before its timestamp was checked
     */
    record Instruction(Key key, Query fields, Optional<Keyring.Signed> signed, long receivedNanos) {
        String signature() {
            return signed.map(Keyring.Signed::signature).orElse("");
        }

        UnsafeBuffer once(UnsafeBuffer request) {
            return signed.map(by -> OrderRequests.once(by, request.byteArray())).orElse(request);
        }
    }

    private record Listing(Ids ids, List<OwnOrder> orders) {}

    CompletableFuture<JsonObject> carryOut(String operation, Instruction instruction) {
        if (operation.equals("cancel-all")) {
            return cancelAll(instruction);
        }
        return queries.ids(instruction.key()).thenCompose(ids -> carryOut(operation, instruction, ids));
    }

    private CompletableFuture<JsonObject> carryOut(String operation, Instruction instruction, Ids ids) {
        if (!operation.equals("cancel")) {
            instruction.key().lossForRequests.throwIfDue(ids);
        }
        Query fields = instruction.fields();
        Market market = markets.findAtAnyAge(fields.category(), fields.text("symbol"));
        if (operation.equals("create")) {
            String tag = OrderRequests.tag(fields, instruction.signature());
            return send(
                    instruction, OrderRequests.create(fields, market, tag, () -> lastPrice(market)), ids, market, tag);
        }
        OrderName order =
                OrderRequests.name(fields, ids).orElseThrow(() -> Refusal.badParameter("give orderId or orderLinkId"));
        UnsafeBuffer request = operation.equals("amend")
                ? OrderRequests.amend(fields, market, order)
                : OrderRequests.cancel(fields, market, order);
        return send(instruction, request, ids, market, order.tag());
    }

    private long lastPrice(Market market) {
        long lastPrice = books.of(market).view(1).lastPrice();
        return lastPrice != 0 ? lastPrice : market.listing().referencePrice();
    }

    private CompletableFuture<Response> send(Instruction instruction, UnsafeBuffer request, long timeline) {
        return sessions.send(instruction.key(), request, timeline, instruction.receivedNanos());
    }

    private CompletableFuture<JsonObject> send(
            Instruction instruction, UnsafeBuffer request, Ids ids, Market market, String tag) {
        int sessionId = instruction.key().sessionId();
        long timeline = ids.timelines().present();
        return send(instruction, instruction.once(request), timeline).thenApply(outcome -> {
            if (outcome instanceof Response.OrderAccepted order) {
                accepted.add(timeline, order.header());
                return AccountDocuments.names(ids, sessionId, order.orderRef(), tag);
            } else if (outcome instanceof Response.OrderReplaced order) {
                return AccountDocuments.names(ids, sessionId, order.orderRef(), tag);
            } else if (outcome instanceof Response.StopReplaced order) {
                return AccountDocuments.names(ids, sessionId, order.orderRef(), tag);
            } else if (outcome instanceof Response.OrderCancelled order) {
                return AccountDocuments.names(ids, sessionId, order.orderRef(), tag);
            } else if (outcome instanceof Response.DoneForOrder order) {
                return AccountDocuments.names(ids, order.sessionId(), order.orderRef(), tag);
            } else if (outcome instanceof Response.Rejected rejection) {
                throw Rejections.of(rejection, notation(instruction.fields(), market, rejection), ids);
            }
            throw Refusal.unknownOutcome();
        });
    }

    /** An amendment does not name its side, and so not the asset of which it lacks some. */
    private RejectionText notation(Query fields, Market market, Response.Rejected rejection) {
        if (!fields.has("side") && rejection.reason() == RejectReason.InsufficientFunds) {
            return RejectionText.IN_UNITS;
        }
        return RejectionText.forOrder(
                markets.reference(), market.id(), fields.has("side") ? Side.valueOf(fields.text("side")) : Side.Buy);
    }

    /** Orders are cancelled one by one, so that the answer names none that was filled instead. A mass cancel then takes any others. */
    private CompletableFuture<JsonObject> cancelAll(Instruction instruction) {
        instruction.fields().allowOnly(OrderRequests.CANCEL_ALL_FIELDS);
        Listing none = new Listing(markets.ids(), List.of());
        Set<Integer> bookIds = markets.idsFor(instruction.fields());
        OrderFilter filter = OrderFilter.of(instruction.fields());
        Function<QueryClient, Listing> listing = venue ->
                new Listing(instruction.key().ids(venue, markets), AccountEndpoints.openOrders(venue, bookIds, filter));
        CompletableFuture<Void> claim = claim(instruction, none.ids());
        if (!filter.equals(OrderFilter.ALL)) {
            // The list then reflects the claim's record, which is later than any order that has been acknowledged.
            return claim.thenCompose(claimed -> queries.ask(instruction.key(), listing))
                    .thenCompose(found -> cancel(instruction, found.ids(), found.orders(), Set.of()));
        }
        CompletableFuture<Listing> listed = queries.ask(instruction.key(), listing)
                .completeOnTimeout(none, LISTING_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(unanswered -> none);
        return claim.thenCompose(claimed -> listed)
                .thenCompose(found -> cancel(
                        instruction,
                        found.ids(),
                        found.orders().stream().limit(MOST_LISTED).toList(),
                        bookIds));
    }

    /** Uses up the signature of an instruction that takes many requests. The venue does that even for a key that may only cancel just now. */
    private CompletableFuture<Void> claim(Instruction instruction, Ids ids) {
        return send(
                        instruction,
                        OrderRequests.once(instruction.signed().orElseThrow(), new byte[0]),
                        ids.timelines().present())
                .thenAccept(outcome -> {
                    if (outcome instanceof Response.Rejected rejection && !ONLY_CANCELS.contains(rejection.reason())) {
                        throw Rejections.of(rejection, RejectionText.IN_UNITS, ids);
                    }
                });
    }

    private CompletableFuture<JsonObject> cancel(
            Instruction instruction, Ids ids, List<OwnOrder> orders, Set<Integer> wholeBooks) {
        List<CompletableFuture<Boolean>> cancels = Stream.concat(
                        orders.stream().map(order -> OrderRequests.cancel(order.instrumentId(), order.name())),
                        wholeBooks.stream().map(OrderRequests::cancelAll))
                .map(request -> send(instruction, request, ids.timelines().present())
                        .thenApply(outcome -> hasCancelled(outcome, instruction.fields(), ids)))
                .toList();
        return CompletableFuture.allOf(cancels.toArray(CompletableFuture<?>[]::new))
                .handle((all, failure) -> {
                    if (failure != null) {
                        throw worstOf(cancels);
                    }
                    List<JsonObject> names = IntStream.range(0, orders.size())
                            .filter(index -> cancels.get(index).join())
                            .mapToObj(orders::get)
                            .map(order -> AccountDocuments.names(ids, order.sessionId(), order.orderRef(), order.tag()))
                            .toList();
                    return JsonObject.of("list", names, "success", "1");
                });
    }

    /** A refusal would say that nothing was cancelled, so it stands only if every part has had one. */
    private static Refusal worstOf(List<CompletableFuture<Boolean>> cancels) {
        List<Refusal> refusals = cancels.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(cancel ->
                        cancel.handle((done, failure) -> Refusal.of(failure)).join())
                .toList();
        boolean didNothing =
                refusals.size() == cancels.size() && refusals.stream().noneMatch(Refusal::leavesOutcomeUnknown);
        return didNothing ? refusals.get(0) : Refusal.unknownOutcome();
    }

    /** A cancel is over the rate limit, or blocked, only if it finds nothing to cancel. */
    private static boolean hasCancelled(Response outcome, Query request, Ids ids) {
        if (!(outcome instanceof Response.Rejected rejection)) {
            return true;
        }
        boolean isHarmless = switch (rejection.reason()) {
            case UnknownOrder, RateLimit, AccountBlocked -> true;
            case InstrumentNotOpen -> !request.has("symbol");
            default -> false;
        };
        if (!isHarmless) {
            throw Rejections.of(rejection, RejectionText.IN_UNITS, ids);
        }
        return false;
    }
}
