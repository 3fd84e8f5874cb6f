package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongPredicate;
import meridian.client.OrderName;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.client.query.OwnOrder;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.CancelAfterEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import org.agrona.concurrent.UnsafeBuffer;

/** The requests that change an account's orders. Nothing here blocks. */
record Trading(
        Markets markets,
        LiveBooks books,
        KeySessions sessions,
        KeyQueries queries,
        AcceptanceTimes accepted,
        LongJobs<CancelAll.Choice> sweeps) {
    /** The operations of an {@link OrderLine}, by their paths. */
    static final Map<String, String> IN_LINE =
            Map.of("/v5/order/create", "create", "/v5/order/amend", "amend", "/v5/order/cancel", "cancel");

    /** By the path of each other POST. */
    static final Map<String, BiFunction<Trading, Instruction, CompletableFuture<JsonObject>>> POSTS = Map.ofEntries(
            Map.entry("/v5/order/cancel-all", (trading, cancel) -> new CancelAll(trading, cancel).run()),
            Map.entry("/v5/order/disconnected-cancel-all", Trading::setCancelTimer),
            Map.entry("/v5/position/trading-stop", (trading, stops) -> new TradingStop(trading, stops).run()),
            Map.entry(
                    "/v5/position/set-leverage",
                    (trading, choice) -> new MarginSettings(trading, choice).setLeverage()),
            Map.entry(
                    "/v5/position/switch-isolated",
                    (trading, choice) -> new MarginSettings(trading, choice).switchIsolated()),
            Map.entry(
                    "/v5/position/switch-mode", (trading, choice) -> new MarginSettings(trading, choice).switchMode()),
            Map.entry(
                    "/v5/account/set-margin-mode",
                    (trading, choice) -> new MarginSettings(trading, choice).setMarginMode()));

    /** A cancel that waits behind it on a WebSocket is still in time. */
    private static final long LOOK_UP_NANOS = KeySession.DEADLINE_NANOS * 2 / 3;

    private static final long FRESH_MILLIS = 1_000;
    private static final long LONGEST_TIMER_SECONDS = 600;

    /**
     * @param signed empty if the request has no signature of its own
     * @param madeMillis its timestamp
     * @param receivedNanos from before its timestamp was checked
     */
    record Instruction(
            Key key,
            Program program,
            Query fields,
            Optional<Keyring.Signed> signed,
            long madeMillis,
            long receivedNanos) {
        String signature() {
            return signed.map(Keyring.Signed::signature).orElse("");
        }

        LossNotice lossNotice() {
            return key.loss().to(program);
        }

        UnsafeBuffer once(UnsafeBuffer request) {
            return once(request, 0);
        }

        /** @param part tells the requests apart that are made of this one */
        UnsafeBuffer once(UnsafeBuffer request, int part) {
            return signed.map(by -> OrderRequests.once(by.nonce() + part, by.timestampMillis(), request.byteArray()))
                    .orElse(request);
        }

        /** It tells the venue its timestamp even if it has no signature. */
        UnsafeBuffer dated(UnsafeBuffer request) {
            return signed.isPresent()
                    ? once(request)
                    : OrderRequests.once(ThreadLocalRandom.current().nextLong(), madeMillis, request.byteArray());
        }
    }

    /** Asks the venue whatever must be known before the request is sent, which is usually nothing. */
    CompletableFuture<Ids> prepare(String operation, Instruction instruction) {
        return ids(operation, instruction).thenCompose(ids -> prepare(operation, instruction, ids));
    }

    /** The key then knows of any loss of history, and this server whether the books have opened since. */
    CompletableFuture<Ids> ids(String operation, Instruction instruction) {
        CompletableFuture<Ids> known = queries.ids(instruction.key());
        if (markets.hasOpenBook() || operation.equals("cancel")) {
            return known;
        }
        return known.thenCompose(ids -> instruction.lossNotice().awaitsAnOrder()
                ? Refusal.after(LOOK_UP_NANOS, roundTrip(instruction, ids), Refusal::notCarriedOut)
                        .thenCompose(newest ->
                                markets.catchUpWith(newest.sequence(), instruction.receivedNanos() + LOOK_UP_NANOS))
                        .handle((listed, unanswered) -> ids)
                : known);
    }

    CompletableFuture<Ids> prepare(String operation, Instruction instruction, Ids ids) {
        return operation.equals("amend")
                ? checkRepeatedTerms(instruction, ids).thenApply(checked -> ids)
                : CompletableFuture.completedFuture(ids);
    }

    private CompletableFuture<Response> roundTrip(Instruction instruction, Ids ids) {
        return send(instruction, OrderRequests.roundTrip(), ids.timelines().present());
    }

    /** An order that is not open is left for the venue to reject. */
    private CompletableFuture<Void> checkRepeatedTerms(Instruction instruction, Ids ids) {
        RepeatedTerms terms = RepeatedTerms.of(instruction.fields());
        if (terms.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        OrderName name = name(instruction.fields(), ids);
        // After the round trip, the query reflects even an order that has just been placed elsewhere.
        CompletableFuture<Optional<OwnOrder>> found = roundTrip(instruction, ids)
                .thenCompose(newest -> instruction
                        .key()
                        .lookUps
                        .find(name, question -> queries.askForOrders(instruction.key(), question)));
        long leftNanos = instruction.receivedNanos() + LOOK_UP_NANOS - System.nanoTime();
        return Refusal.after(leftNanos, found, Refusal::notCarriedOut)
                .thenAccept(order -> order.ifPresent(terms::requireThoseOf));
    }

    private static OrderName name(Query fields, Ids ids) {
        return OrderRequests.name(fields, ids).orElseThrow(() -> Refusal.badParameter("give orderId or orderLinkId"));
    }

    /** @param ids from {@link #prepare} */
    CompletableFuture<JsonObject> carryOut(String operation, Instruction instruction, Ids ids) {
        if (!operation.equals("cancel")) {
            Query fields = instruction.fields();
            tellOfLoss(
                    instruction,
                    List.of(fields.text("orderLinkId", operation.equals("amend") ? fields.text("orderId", "") : "")));
        }
        return carryOutOnceTold(operation, instruction, ids);
    }

    /** For after {@link #tellOfLoss}. */
    CompletableFuture<JsonObject> carryOutOnceTold(String operation, Instruction instruction, Ids ids) {
        Query fields = instruction.fields();
        Market market;
        try {
            market = markets.findAtAnyAge(fields.category(), fields.text("symbol"));
        } catch (Refusal unlisted) {
            if (operation.equals("create") && fields.has("orderLinkId") && unlisted.retCode != Refusal.NO_CODE) {
                return rejectForGood(instruction, ids, unlisted);
            }
            throw unlisted;
        }
        if (operation.equals("create")) {
            return create(instruction, ids, market);
        }
        OrderName order = name(fields, ids);
        UnsafeBuffer request = operation.equals("amend")
                ? instruction.dated(OrderRequests.amend(fields, market, order))
                : instruction.once(OrderRequests.cancel(fields, market, order));
        fields.refuseUnread();
        return send(instruction, request, ids.timelines().present())
                .thenApply(outcome -> answer(outcome, instruction, ids, market, order.tag()));
    }

    /**
     * Refuses a request whose program has yet to hear of lost history.
     *
     * @param names those of its orders
     */
    void tellOfLoss(Instruction instruction, List<String> names) {
        LossNotice notice = instruction.lossNotice();
        if (!markets.hasOpenBook()) {
            notice.onOrderForClosedBooks();
        }
        long waitedMillis = Documents.millis(System.nanoTime() - instruction.receivedNanos());
        notice.onOrders(names, instruction.madeMillis(), waitedMillis);
    }

    Market perpetual(Query fields) {
        fields.allow("category", "linear");
        return markets.findAtAnyAge(fields.category(), fields.text("symbol"));
    }

    private CompletableFuture<JsonObject> create(Instruction instruction, Ids ids, Market market) {
        Query fields = instruction.fields();
        String tag = OrderRequests.tag(fields, instruction.signature());
        UnsafeBuffer order = OrderRequests.create(fields, market, tag, trigger -> true);
        boolean lacksDirection = OrderRequests.lacksDirection(fields, market);
        if (lacksDirection) {
            OrderRequests.leaveDirectionToVenue(order);
        }
        List<StopTerms> stops = StopTerms.ofOrder(fields, market);
        OrderRequests.attachStops(order, stops.size());
        fields.refuseUnread();
        List<UnsafeBuffer> requests = requestsFor(stops, instruction, market);
        requests.add(dated(instruction, order));
        List<CompletableFuture<Response>> outcomes = sessions.sendInARow(
                instruction.key(), requests, ids.timelines().present(), instruction.receivedNanos());
        return outcomes.get(stops.size())
                .thenCompose(outcome -> lacksDirection && leavesTagFree(outcome, RejectReason.InvalidField)
                        ? guessDirection(instruction, ids, market, tag)
                        : CompletableFuture.completedFuture(outcome))
                .thenApply(outcome -> {
                    if (fields.has("orderLinkId") && outcome instanceof Response.Rejected rejection) {
                        Rejections.refuseIfUsedUp(rejection);
                        Rejections.refuseIfUndecided(rejection);
                    }
                    if (outcome instanceof Response.Rejected rejection
                            && rejection.reason() == RejectReason.UnknownOrder) {
                        throw whyAStopIsMissing(stops, outcomes, market, ids);
                    }
                    return answer(outcome, instruction, ids, market, tag);
                });
    }

    /** Each has a nonce of its own, so that a replay of the signed request places none. */
    private static List<UnsafeBuffer> requestsFor(List<StopTerms> stops, Instruction order, Market market) {
        List<UnsafeBuffer> requests = new ArrayList<>(stops.size() + 1);
        for (StopTerms stop : stops) {
            Side side = order.fields().text("side").equals("Buy") ? Side.Sell : Side.Buy;
            UnsafeBuffer request = stop.request(market, side, Attachment.Order, stops.subList(0, requests.size()));
            requests.add(order.once(request, 1 + requests.size()));
        }
        return requests;
    }

    /** Outcomes come in order, so the stops have had theirs. */
    private Refusal whyAStopIsMissing(
            List<StopTerms> stops, List<CompletableFuture<Response>> outcomes, Market market, Ids ids) {
        for (int index = 0; index < stops.size(); index++) {
            if (outcomes.get(index).exceptionally(failure -> null).getNow(null)
                    instanceof Response.Rejected rejection) {
                Refusal refusal = refusalOf(stops.get(index), rejection, market, ids);
                return Rejections.isDefinite(refusal) ? refusal : Rejections.stopsWereLost();
            }
        }
        return Rejections.stopsWereLost();
    }

    Refusal refusalOf(StopTerms stop, Response rejected, Market market, Ids ids) {
        return Rejections.of(
                        (Response.Rejected) rejected,
                        RejectionText.forOrder(markets.reference(), market.id(), Side.Buy),
                        ids)
                .about(stop.field());
    }

    /** The venue must know the age of an order that is not fresh, in case it has forgotten an earlier copy. A signed one always says it. */
    private static UnsafeBuffer dated(Instruction instruction, UnsafeBuffer order) {
        boolean isFresh = System.currentTimeMillis() - instruction.madeMillis() < FRESH_MILLIS;
        return isFresh || !instruction.fields().has("orderLinkId") ? instruction.once(order) : instruction.dated(order);
    }

    /** The symbol may be listed by the time another copy comes, or have been when an earlier one came. So the venue must give this outcome. */
    private CompletableFuture<JsonObject> rejectForGood(Instruction instruction, Ids ids, Refusal unlisted) {
        UnsafeBuffer order = OrderRequests.onNoBook(OrderRequests.tag(instruction.fields(), ""));
        return send(instruction, dated(instruction, order), ids.timelines().present())
                .thenApply(outcome -> {
                    Response.Rejected rejection = (Response.Rejected) outcome;
                    Rejections.refuseIfUsedUp(rejection);
                    Rejections.refuseIfUndecided(rejection);
                    throw rejection.reason() == RejectReason.UnknownInstrument
                            ? unlisted
                            : Rejections.of(rejection, RejectionText.IN_UNITS, ids);
                });
    }

    /**
     * Until cluster version 6 is final, the venue does not choose a stop's direction. It rejects a wrong guess, and the stop is then sent facing
     * the other way. The first try has spent the signature, so a replay never comes to these.
     */
    private CompletableFuture<Response> guessDirection(Instruction instruction, Ids ids, Market market, String tag) {
        long price = lastPrice(market);
        Function<LongPredicate, CompletableFuture<Response>> guess = isAbove -> send(
                instruction,
                OrderRequests.create(instruction.fields(), market, tag, isAbove),
                ids.timelines().present());
        return guess.apply(trigger -> trigger > price)
                .thenCompose(outcome -> leavesTagFree(outcome, RejectReason.WouldTrigger)
                        ? guess.apply(trigger -> trigger <= price)
                        : CompletableFuture.completedFuture(outcome));
    }

    private static boolean leavesTagFree(Response outcome, RejectReason reason) {
        return outcome instanceof Response.Rejected rejection
                && rejection.reason() == reason
                && !rejection.finalForTag();
    }

    private long lastPrice(Market market) {
        long lastPrice = books.of(market).view(1).lastPrice();
        return lastPrice != 0 ? lastPrice : market.listing().referencePrice();
    }

    CompletableFuture<Response> send(Instruction instruction, UnsafeBuffer request, long timeline) {
        return sessions.send(instruction.key(), request, timeline, instruction.receivedNanos());
    }

    /** For a signed request whose outcome is {@code Done}. */
    CompletableFuture<JsonObject> sendSetting(Instruction instruction, byte[] request, RejectionText notation) {
        Ids ids = markets.ids();
        return send(
                        instruction,
                        OrderRequests.once(instruction.signed().orElseThrow(), request),
                        ids.timelines().present())
                .thenApply(outcome -> {
                    if (outcome instanceof Response.Rejected rejection) {
                        throw Rejections.of(rejection, notation, ids);
                    }
                    return new JsonObject();
                });
    }

    private CompletableFuture<JsonObject> setCancelTimer(Instruction instruction) {
        Query fields = instruction.fields();
        fields.allow("product", "SPOT", "DERIVATIVES");
        fields.text("timeWindow");
        int millis = (int) TimeUnit.SECONDS.toMillis(fields.number("timeWindow", 0, 0, LONGEST_TIMER_SECONDS));
        fields.refuseUnread();
        return sendSetting(
                instruction,
                OrderRequests.encode(new CancelAfterEncoder(), timer -> timer.millis(millis))
                        .byteArray(),
                RejectionText.IN_UNITS);
    }

    private JsonObject answer(Response outcome, Instruction instruction, Ids ids, Market market, String tag) {
        int sessionId = instruction.key().sessionId();
        long timeline = ids.timelines().present();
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
            Refusal refusal = Rejections.of(rejection, notation(instruction.fields(), market, rejection), ids);
            throw Rejections.isOfFallingStop(rejection, instruction.fields())
                    ? Rejections.fallingStop(refusal)
                    : refusal;
        }
        throw Refusal.unknownOutcome();
    }

    /** An amendment does not name its side, and so not the asset of which it lacks some. The commonest rejection has no amounts. */
    private RejectionText notation(Query fields, Market market, Response.Rejected rejection) {
        if (rejection.reason() == RejectReason.UnknownOrder
                || (!fields.has("side") && rejection.reason() == RejectReason.InsufficientFunds)) {
            return RejectionText.IN_UNITS;
        }
        return RejectionText.forOrder(
                markets.reference(), market.id(), fields.has("side") ? Side.valueOf(fields.text("side")) : Side.Buy);
    }
}
