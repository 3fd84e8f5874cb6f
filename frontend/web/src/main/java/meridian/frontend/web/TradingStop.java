package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.OrderName;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.client.query.AccountStatement;
import meridian.client.query.GuestQueries;
import meridian.client.query.OwnOrder;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One {@code trading-stop}. The venue accepts its stops together. Those that they replace are listed and cancelled only afterwards, so the position
 * is never without, and of two requests that overlap the later one sees the other's.
 */
final class TradingStop {
    /** Each earlier request for the same parts has spent one, for as long as the venue remembers. */
    private static final int SHARED_NONCES = 4;

    private final Trading trading;
    private final Trading.Instruction instruction;
    private final Ids ids;
    private final Market market;
    private final List<StopTerms> wanted;
    private final boolean isPartial;

    private List<StopTerms> added;

    /** The position's, when it was first looked at. */
    private long sizeAtFirst;

    /** How many of the nonces that all requests for these parts share have been found spent. */
    private int sharedNoncesSpent;

    /** Each stop that is sent has a nonce of its own. */
    private int stopsSent;

    TradingStop(Trading trading, Trading.Instruction instruction) {
        this.trading = trading;
        this.instruction = instruction;
        Query fields = instruction.fields();
        ids = trading.markets().ids();
        market = trading.perpetual(fields);
        wanted = StopTerms.ofPosition(fields, market);
        added = wanted.stream().filter(stop -> stop.trigger() != 0).toList();
        isPartial = StopTerms.isPartial(fields);
        fields.allow("positionIdx", "0");
        fields.allow("reduceOnly", "true");
        fields.refuseUnread();
    }

    CompletableFuture<JsonObject> run() {
        CompletableFuture<JsonObject> answer = trading.ids("create", instruction)
                .thenCompose(known -> useSignatureUp())
                .thenCompose(begun -> Refusal.after(
                                KeySession.DEADLINE_NANOS,
                                trading.queries().askForOrders(instruction.key(), this::closingSide),
                                Refusal::notCarriedOut)
                        .thenCompose(side -> place(side, begun))
                        .thenCompose(placed -> cancelReplaced(begun, placed)));
        return Refusal.after(KeySession.UNKNOWN_NANOS, answer, Refusal::unknownOutcome);
    }

    /** A query that follows it reflects all that the key has been told. */
    private CompletableFuture<Response> useSignatureUp() {
        trading.tellOfLoss(instruction, List.of(""));
        UnsafeBuffer once = OrderRequests.once(instruction.signed().orElseThrow(), new byte[0]);
        return trading.send(instruction, once, ids.timelines().present()).thenApply(outcome -> {
            if (outcome instanceof Response.Rejected rejection) {
                throw Rejections.of(rejection, RejectionText.IN_UNITS, ids);
            }
            return outcome;
        });
    }

    private Side closingSide(GuestQueries venue) {
        sizeAtFirst = size(venue);
        if (sizeAtFirst == 0) {
            throw Refusal.badParameter("the account has no position on " + market.symbol());
        }
        leaveCopiesOut(venue);
        return sizeAtFirst > 0 ? Side.Sell : Side.Buy;
    }

    private long size(GuestQueries venue) {
        return venue.account(0).positions().stream()
                .filter(held -> held.instrumentId() == market.id())
                .mapToLong(AccountStatement.Position::size)
                .sum();
    }

    /** Stops for a part add up, and the request has no ID. So those that would only double the position's are taken for copies. */
    private void leaveCopiesOut(GuestQueries venue) {
        if (parts().isEmpty() || !hasAllParts(venue.openOrders(0, market.id()))) {
            return;
        }
        if (wanted.stream().noneMatch(this::replacesOthers)) {
            throw Refusal.rejected(
                    Rejections.DUPLICATE, "the position has these very stops already; amend them to close more");
        }
        added = added.stream().filter(this::replacesOthers).toList();
    }

    private List<StopTerms> parts() {
        return added.stream().filter(stop -> !replacesOthers(stop)).toList();
    }

    private boolean hasAllParts(List<OwnOrder> open) {
        return parts().stream().allMatch(stop -> open.stream().anyMatch(stop::isOf));
    }

    /**
     * A copy that overlaps the first request has not seen its stops beforehand. So requests for the same parts share a nonce, which the
     * venue takes only once. This is for the request that has found it spent.
     */
    private CompletableFuture<List<Response>> placeUnlessCopy(Side side, Response begun) {
        return trading.queries()
                .askForOrders(instruction.key(), venue -> {
                    List<OwnOrder> open = venue.openOrders(0, market.id());
                    if (hasAllParts(open)) {
                        added = added.stream().filter(this::replacesOthers).toList();
                    } else if (size(venue) != sizeAtFirst
                            || open.stream().anyMatch(order -> mayHaveBeenReleased(order, side, begun))) {
                        throw Refusal.unknownOutcome(
                                "another request for these stops may have had them trigger, so fetch the position");
                    }
                    return ++sharedNoncesSpent;
                })
                .thenCompose(spent -> place(side, begun));
    }

    private boolean mayHaveBeenReleased(OwnOrder order, Side side, Response begun) {
        return order.orderId() > begun.sequence()
                && order.side() == side
                && order.reduceOnly()
                && order.attachTo() == Attachment.None;
    }

    private boolean sharesNonce() {
        return !parts().isEmpty() && sharedNoncesSpent < SHARED_NONCES;
    }

    private UnsafeBuffer withSharedNonce(UnsafeBuffer request, Side side) {
        String terms = Batch.digest(
                List.of(market.id(), side, parts(), sharedNoncesSpent).toString());
        return OrderRequests.once(
                HexFormat.fromHexDigitsToLong(terms, 0, 16), instruction.madeMillis(), request.byteArray());
    }

    /** Copies that share no nonce, as through two keys, can both place theirs. The later of the two takes its own back. */
    private Stream<OrderName> doubled(List<OwnOrder> open, List<Response> placed) {
        if (placed.isEmpty()) {
            return Stream.empty();
        }
        List<OwnOrder> older = open.stream()
                .filter(order -> order.orderId() < placed.get(0).sequence())
                .toList();
        return hasAllParts(older)
                ? parts().stream().map(stop -> nameOf((Response.OrderAccepted) placed.get(added.indexOf(stop))))
                : Stream.empty();
    }

    private OrderName nameOf(Response.OrderAccepted stop) {
        return OrderName.of(instruction.key().sessionId(), stop.orderRef());
    }

    /** Gives their acceptances, or fails. Before cluster version 7 the venue calls the last one's claim to the others an invalid field. */
    private CompletableFuture<List<Response>> place(Side side, Response begun) {
        return sendStops(side, true).thenCompose(outcomes -> {
            if (sharesNonce() && isRejected(outcomes.get(added.size() - 1), RejectReason.Replayed)) {
                return placeUnlessCopy(side, begun);
            }
            if (outcomes.stream().noneMatch(Response.Rejected.class::isInstance)) {
                return CompletableFuture.completedFuture(outcomes);
            }
            if (added.size() > 1 && isRejected(outcomes.get(added.size() - 1), RejectReason.InvalidField)) {
                return placeSingly(side);
            }
            throw firstRefusal(outcomes);
        });
    }

    /** One may then trigger before another's rejection has it cancelled, and the answer must not be a rejection. */
    private CompletableFuture<List<Response>> placeSingly(Side side) {
        return sendStops(side, false).thenCompose(outcomes -> {
            List<Response.OrderAccepted> accepted = outcomes.stream()
                    .filter(Response.OrderAccepted.class::isInstance)
                    .map(Response.OrderAccepted.class::cast)
                    .toList();
            if (accepted.size() == added.size()) {
                return CompletableFuture.completedFuture(outcomes);
            }
            Refusal refusal = firstRefusal(outcomes);
            return cancel(accepted.stream().map(this::nameOf)).thenApply(cancels -> {
                boolean isUndone = IntStream.range(0, accepted.size())
                        .allMatch(index -> cancels.get(index) instanceof Response.OrderCancelled cancelled
                                && cancelled.quantity() == accepted.get(index).quantity());
                throw isUndone
                        ? refusal
                        : Refusal.unknownOutcome(
                                refusal.getMessage()
                                        + "; but another of these stops was accepted and may have traded, so fetch the position");
            });
        });
    }

    private CompletableFuture<List<Response>> sendStops(Side side, boolean together) {
        List<UnsafeBuffer> requests = new ArrayList<>();
        for (StopTerms stop : added) {
            List<StopTerms> before = added.subList(0, requests.size());
            boolean waitsForLast = together && before.size() < added.size() - 1;
            UnsafeBuffer request =
                    stop.request(market, side, waitsForLast ? Attachment.Order : Attachment.Position, before);
            OrderRequests.attachStops(request, together && !waitsForLast ? before.size() : 0);
            requests.add(
                    together && !waitsForLast && sharesNonce()
                            ? withSharedNonce(request, side)
                            : instruction.once(request, ++stopsSent));
        }
        return sendAll(requests, instruction.receivedNanos());
    }

    private Refusal firstRefusal(List<Response> outcomes) {
        int index = 0;
        while (!(outcomes.get(index) instanceof Response.Rejected)) {
            index++;
        }
        Response.Rejected rejection = (Response.Rejected) outcomes.get(index);
        if (rejection.reason() == RejectReason.UnknownOrder) {
            return Refusal.notCarriedOut(); // A login between the stops has cancelled the first.
        }
        boolean isOfAnother = rejection.reason() == RejectReason.WouldTrigger && rejection.detail() != 0;
        return trading.refusalOf(added.get(isOfAnother ? (int) rejection.detail() - 1 : index), rejection, market, ids);
    }

    /** An order's ID is the number of the record that accepted it. */
    private CompletableFuture<JsonObject> cancelReplaced(Response begun, List<Response> placed) {
        long through = (placed.isEmpty() ? begun : placed.get(placed.size() - 1)).sequence();
        return trading.queries()
                .askForOrders(instruction.key(), venue -> venue.openOrders(0, market.id()))
                .thenCompose(open -> cancel(Stream.concat(
                        wanted.stream()
                                .filter(this::replacesOthers)
                                .flatMap(stop -> replacedBy(stop, open, through, placed)),
                        doubled(open, placed))))
                .handle((cancels, failure) -> {
                    if (failure != null
                            || cancels.stream()
                                    .anyMatch(outcome -> outcome instanceof Response.Rejected
                                            && !isRejected(outcome, RejectReason.UnknownOrder))) {
                        throw Refusal.unknownOutcome();
                    }
                    return new JsonObject();
                });
    }

    /** As at Bybit, stops for a part of the position add up. */
    private boolean replacesOthers(StopTerms stop) {
        return stop.trigger() == 0 || !isPartial || stop.quantity() == StopTerms.whole(market);
    }

    /** The newest stays. That is another key's if its stops came between these, and its request has then not seen these. */
    private Stream<OrderName> replacedBy(StopTerms stop, List<OwnOrder> open, long through, List<Response> placed) {
        List<OwnOrder> ofItsKind = open.stream()
                .filter(order -> order.attachTo() == Attachment.Position
                        && order.triggerKind() == stop.kind()
                        && order.orderId() <= through)
                .toList();
        long kept = stop.trigger() == 0
                ? Long.MAX_VALUE
                : ofItsKind.stream()
                        .mapToLong(OwnOrder::orderId)
                        .reduce(placed.get(added.indexOf(stop)).sequence(), Math::max);
        return ofItsKind.stream().filter(order -> order.orderId() < kept).map(OwnOrder::name);
    }

    private CompletableFuture<List<Response>> cancel(Stream<OrderName> orders) {
        return sendAll(
                orders.map(order -> OrderRequests.cancel(market.id(), order)).toList(), System.nanoTime());
    }

    private static boolean isRejected(Response outcome, RejectReason reason) {
        return outcome instanceof Response.Rejected rejection && rejection.reason() == reason;
    }

    /** Some may have been carried out if it fails, so no failure may say otherwise. */
    private CompletableFuture<List<Response>> sendAll(List<UnsafeBuffer> requests, long receivedNanos) {
        List<CompletableFuture<Response>> outcomes = trading.sessions()
                .sendInARow(instruction.key(), requests, ids.timelines().present(), receivedNanos);
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                .handle((all, failure) -> {
                    if (failure != null) {
                        throw Refusal.unknownOutcome();
                    }
                    return outcomes.stream().map(CompletableFuture::join).toList();
                });
    }
}
