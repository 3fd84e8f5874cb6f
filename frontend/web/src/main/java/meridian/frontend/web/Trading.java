package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.client.OrderName;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import org.agrona.concurrent.UnsafeBuffer;

/** The requests that change an account's orders. Nothing here blocks. */
record Trading(Markets markets, LiveBooks books, KeySessions sessions, KeyQueries queries, AcceptanceTimes accepted) {
    static final Set<String> OPERATIONS = Set.of("create", "amend", "cancel", "cancel-all");

    /**
     * @param signed empty if the request has no signature of its own
     * @param madeMillis its timestamp
     * @param receivedNanos from before its timestamp was checked
     */
    record Instruction(Key key, Query fields, Optional<Keyring.Signed> signed, long madeMillis, long receivedNanos) {
        String signature() {
            return signed.map(Keyring.Signed::signature).orElse("");
        }

        UnsafeBuffer once(UnsafeBuffer request) {
            return signed.map(by -> OrderRequests.once(by, request.byteArray())).orElse(request);
        }
    }

    CompletableFuture<JsonObject> carryOut(String operation, Instruction instruction) {
        if (operation.equals("cancel-all")) {
            return new CancelAll(this, instruction).run();
        }
        return queries.ids(instruction.key()).thenCompose(ids -> carryOut(operation, instruction, ids));
    }

    private CompletableFuture<JsonObject> carryOut(String operation, Instruction instruction, Ids ids) {
        Query fields = instruction.fields();
        if (!operation.equals("cancel")) {
            String name = fields.text("orderLinkId", operation.equals("amend") ? fields.text("orderId", "") : "");
            long waitedMillis = Documents.millis(System.nanoTime() - instruction.receivedNanos());
            instruction.key().loss().onOrder(name, instruction.madeMillis(), waitedMillis);
        }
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
        instruction.fields().refuseUnread();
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
}
