package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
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
 * One {@code trading-stop}. The new stops are placed before those that they replace are cancelled, so the position is never without.
 * If one of them is rejected, the other new ones are cancelled instead.
 */
final class TradingStop {
    /** @param stops those that are attached to it */
    private record Position(long size, List<OwnOrder> stops) {}

    private final Trading trading;
    private final Trading.Instruction instruction;
    private final Ids ids;
    private final Market market;
    private final List<StopTerms> wanted;
    private final boolean isPartial;

    TradingStop(Trading trading, Trading.Instruction instruction) {
        this.trading = trading;
        this.instruction = instruction;
        Query fields = instruction.fields();
        ids = trading.markets().ids();
        market = trading.perpetual(fields);
        wanted = StopTerms.ofPosition(fields, market);
        isPartial = StopTerms.isPartial(fields);
        fields.allow("positionIdx", "0");
        fields.allow("reduceOnly", "true");
        fields.refuseUnread();
    }

    CompletableFuture<JsonObject> run() {
        CompletableFuture<JsonObject> answer = trading.ids("create", instruction)
                .thenCompose(known -> useSignatureUp())
                .thenCompose(done -> Refusal.after(
                        KeySession.DEADLINE_NANOS,
                        trading.queries().askForOrders(instruction.key(), this::position),
                        Refusal::notCarriedOut))
                .thenCompose(this::replaceStops);
        return Refusal.after(KeySession.UNKNOWN_NANOS, answer, Refusal::unknownOutcome);
    }

    /** A query that follows it reflects all that the key has been told. */
    private CompletableFuture<Void> useSignatureUp() {
        trading.tellOfLoss(instruction, List.of(""));
        UnsafeBuffer once = OrderRequests.once(instruction.signed().orElseThrow(), new byte[0]);
        return trading.send(instruction, once, ids.timelines().present()).thenAccept(outcome -> {
            if (outcome instanceof Response.Rejected rejection) {
                throw Rejections.of(rejection, RejectionText.IN_UNITS, ids);
            }
        });
    }

    private Position position(GuestQueries venue) {
        long size = venue.account(0).positions().stream()
                .filter(held -> held.instrumentId() == market.id())
                .mapToLong(AccountStatement.Position::size)
                .sum();
        if (size == 0) {
            throw Refusal.badParameter("the account has no position on " + market.symbol());
        }
        return new Position(
                size,
                venue.openOrders(0, market.id()).stream()
                        .filter(order -> order.attachTo() == Attachment.Position)
                        .toList());
    }

    private CompletableFuture<JsonObject> replaceStops(Position position) {
        Side side = position.size() > 0 ? Side.Sell : Side.Buy;
        List<StopTerms> added =
                wanted.stream().filter(stop -> stop.trigger() != 0).toList();
        return sendAll(added.stream()
                        .map(stop ->
                                stop.request(market, side, Attachment.Position, added.subList(0, added.indexOf(stop)))))
                .thenCompose(outcomes -> IntStream.range(0, added.size())
                        .filter(index -> outcomes.get(index) instanceof Response.Rejected)
                        .mapToObj(index -> trading.refusalOf(added.get(index), outcomes.get(index), market, ids))
                        .findFirst()
                        .map(refusal -> cancel(accepted(outcomes))
                                .thenCompose(done -> CompletableFuture.<JsonObject>failedFuture(refusal)))
                        .orElseGet(() -> cancel(position.stops().stream()
                                .filter(this::isReplaced)
                                .map(OwnOrder::name))));
    }

    /** As at Bybit, stops for a part of the position add up. */
    private boolean isReplaced(OwnOrder old) {
        return wanted.stream()
                .anyMatch(stop -> stop.kind() == old.triggerKind()
                        && (stop.trigger() == 0 || !isPartial || stop.quantity() == StopTerms.whole(market)));
    }

    private Stream<OrderName> accepted(List<Response> outcomes) {
        return outcomes.stream()
                .filter(Response.OrderAccepted.class::isInstance)
                .map(outcome ->
                        OrderName.of(instruction.key().sessionId(), ((Response.OrderAccepted) outcome).orderRef()));
    }

    private CompletableFuture<JsonObject> cancel(Stream<OrderName> orders) {
        return sendAll(orders.map(order -> OrderRequests.cancel(market.id(), order)))
                .thenApply(outcomes -> {
                    if (outcomes.stream()
                            .anyMatch(outcome -> outcome instanceof Response.Rejected rejection
                                    && rejection.reason() != RejectReason.UnknownOrder)) {
                        throw Refusal.unknownOutcome();
                    }
                    return new JsonObject();
                });
    }

    /** Some may have been carried out if it fails, so no failure may say otherwise. */
    private CompletableFuture<List<Response>> sendAll(Stream<UnsafeBuffer> requests) {
        List<CompletableFuture<Response>> outcomes = trading.sessions()
                .sendInARow(
                        instruction.key(), requests.toList(), ids.timelines().present(), System.nanoTime());
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                .handle((all, failure) -> {
                    if (failure != null) {
                        throw Refusal.unknownOutcome();
                    }
                    return outcomes.stream().map(CompletableFuture::join).toList();
                });
    }
}
