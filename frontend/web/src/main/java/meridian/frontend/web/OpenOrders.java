package meridian.frontend.web;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import meridian.client.AccountFollower;
import meridian.client.Response;
import meridian.client.query.OwnOrder;
import meridian.history.read.AccountHistory;
import meridian.history.read.OrderState;
import meridian.protocol.Envelope;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** An account's open orders, kept up to date from its responses, which say only what has changed. */
final class OpenOrders {
    /** @param sequence that of the last record that a report has reflected */
    private record Open(OrderState state, long sequence) {}

    private final Markets markets;
    private final Map<OrderState.Id, Open> orders = new HashMap<>();
    /** By session. */
    private final Map<Integer, List<OrderState>> unclaimed = new HashMap<>();

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    /** The responses must begin no later than the first of the reports. */
    OpenOrders(List<OwnOrder> reports, Markets markets) {
        this.markets = markets;
        for (OwnOrder report : reports) {
            if (!Quotes.isQuote(report.orderRef())) { // A quote changes without a response.
                OrderState order = AccountDocuments.state(report, markets.withId(report.instrumentId()), 0);
                orders.put(order.id(), new Open(order, report.sequence()));
            }
        }
    }

    static AccountHistory.Fill execution(int sessionId, Response.OrderFilled fill, String tag) {
        return new AccountHistory.Fill(
                fill.sequence(),
                fill.timeNanos(),
                fill.executionId(),
                new OrderState.Id(sessionId, fill.orderRef()),
                tag,
                fill.instrumentId(),
                fill.side(),
                fill.liquidity(),
                fill.price(),
                fill.quantity(),
                fill.openQuantity(),
                fill.fee(),
                fill.proceeds(),
                fill.notional() == Response.OrderFilled.NOT_REPORTED ? null : fill.notional());
    }

    /**
     * Returns the orders to be shown for it, of which the last is the one that it has changed. A stop that is sent ahead of its order is
     * shown only with that, since it was never a stop if the order is rejected.
     */
    List<OrderState> apply(AccountFollower.Sent sent) {
        OrderState order = changeBy(sent);
        if (order == null) {
            return List.of();
        }
        List<OrderState> held = unclaimed.getOrDefault(sent.sessionId(), List.of());
        if (!(sent.response() instanceof Response.OrderAccepted) || !isExtended(sent)) {
            return held.contains(order) && held.remove(order) ? List.of() : List.of(order);
        }
        var fields = new ExtendedOrderAcceptedDecoder().wrapAndApplyHeader(sent.message(), 0, header);
        if (fields.attachTo() == Attachment.Order) {
            unclaimed.computeIfAbsent(sent.sessionId(), id -> new ArrayList<>()).add(order);
            return List.of();
        }
        if (held.isEmpty()) {
            return List.of(order);
        }
        held.add(order);
        return unclaimed.remove(sent.sessionId());
    }

    private static boolean isExtended(AccountFollower.Sent sent) {
        return Envelope.templateId(sent.message(), 0) == ExtendedOrderAcceptedDecoder.TEMPLATE_ID;
    }

    /** Returns the order that it has changed, or null. */
    private OrderState changeBy(AccountFollower.Sent sent) {
        Response response = sent.response();
        long timeNanos = response.timeNanos();
        if (response instanceof Response.OrderAccepted accepted) {
            OrderState order = accepted(sent, accepted);
            orders.put(order.id(), new Open(order, 0));
            return order;
        } else if (response instanceof Response.OrderFilled fill) {
            AccountHistory.Fill execution = execution(sent.sessionId(), fill, "");
            return change(sent, fill.orderRef(), order -> order.onFilled(execution, markets.valueOf(execution)));
        } else if (response instanceof Response.OrderCancelled cancel) {
            return change(sent, cancel.orderRef(), order -> order.onCancelled(timeNanos, cancel.reason()));
        } else if (response instanceof Response.OrderTriggered stop) {
            return change(sent, stop.orderRef(), order -> order.onTriggered(timeNanos, stop.price(), stop.quantity()));
        } else if (response instanceof Response.OrderRenamed name) {
            change(
                    sent,
                    name.orderRef(),
                    order -> order.onRenamed(name.tag())); // It is shown with the replace that follows.
        } else if (response instanceof Response.StopReplaced stop) {
            return change(
                    sent,
                    stop.orderRef(),
                    order -> order.onReplaced(timeNanos, stop.price(), stop.quantity(), stop.triggerPrice()));
        } else if (response instanceof Response.OrderReplaced replace) {
            return change(
                    sent,
                    replace.orderRef(),
                    order -> order.onReplaced(timeNanos, replace.price(), replace.quantity(), 0));
        }
        return null;
    }

    private OrderState change(AccountFollower.Sent sent, long orderRef, Consumer<OrderState> change) {
        OrderState.Id id = new OrderState.Id(sent.sessionId(), orderRef);
        Open open = orders.get(id);
        if (open == null || open.sequence() >= sent.response().sequence()) {
            return null;
        }
        change.accept(open.state());
        if (open.state().openQuantity() == 0) {
            orders.remove(id);
        }
        return open.state();
    }

    private OrderState accepted(AccountFollower.Sent sent, Response.OrderAccepted order) {
        OrderState.Terms terms = new OrderState.Terms(
                order.instrumentId(), order.side(), null, null, null, TriggerKind.None, TriggerSource.Mark, "");
        long triggerPrice = 0;
        if (isExtended(sent)) {
            var fields = new ExtendedOrderAcceptedDecoder().wrapAndApplyHeader(sent.message(), 0, header);
            triggerPrice = fields.triggerPrice();
            terms = new OrderState.Terms(
                    order.instrumentId(),
                    order.side(),
                    fields.orderType(),
                    fields.timeInForce(),
                    fields.reduceOnly() == Flag.Yes,
                    fields.triggerKind(),
                    fields.triggerSource(),
                    fields.tag());
        }
        return new OrderState(
                new OrderState.Id(sent.sessionId(), order.orderRef()),
                terms,
                order.timeNanos(),
                order.price(),
                order.quantity(),
                triggerPrice);
    }
}
