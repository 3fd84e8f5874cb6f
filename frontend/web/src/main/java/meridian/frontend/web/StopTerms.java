package meridian.frontend.web;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import meridian.client.query.OwnOrder;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A take-profit, a stop-loss or a trailing stop that a request gives to an order or a position.
 *
 * @param field the request's name for it
 * @param trigger 0 if a position's stop of this kind is only to be taken away
 * @param limit 0 for a market order
 */
record StopTerms(String field, TriggerKind kind, TriggerSource source, long trigger, long limit, long quantity) {
    private static final Pattern ZERO = Pattern.compile("0+(\\.0*)?");
    private static final Map<String, Boolean> IS_PARTIAL = Map.of("Full", false, "Partial", true);
    private static final Map<String, Boolean> IS_LIMIT = Map.of("Market", false, "Limit", true);

    /** In the mode Partial they are for the order's quantity. */
    static List<StopTerms> ofOrder(Query order, Market market) {
        if (market.isSpot()) {
            return List.of();
        }
        List<StopTerms> stops = read(order, market, false);
        stops.removeIf(stop -> stop.trigger == 0);
        return stops;
    }

    static List<StopTerms> ofPosition(Query request, Market market) {
        List<StopTerms> stops = read(request, market, true);
        if (request.has("trailingStop")) {
            long distance = priceOrZero(request, "trailingStop", market);
            stops.add(new StopTerms(
                    "trailingStop", TriggerKind.Trailing, TriggerSource.Mark, distance, 0, whole(market)));
        }
        if (stops.isEmpty()) {
            throw Refusal.badParameter("give takeProfit, stopLoss or trailingStop");
        }
        return stops;
    }

    static boolean isPartial(Query request) {
        return request.choice("tpslMode", IS_PARTIAL, false);
    }

    /** No position is larger, and a stop is cut to its position when it triggers. */
    static long whole(Market market) {
        return market.listing().maxQuantity()
                / market.listing().lotSize()
                * market.listing().lotSize();
    }

    /** @param before the stops that are sent just before it. Two for the same part of a position must not both close that much */
    UnsafeBuffer request(Market market, Side side, Attachment attachTo, List<StopTerms> before) {
        boolean isPaired = before.size() == 1 && before.get(0).quantity == quantity && quantity != whole(market);
        return OrderRequests.encode(
                new ExtendedOrderEncoder(),
                stop -> stop.instrumentId((short) market.id())
                        .side(side)
                        .orderType(limit == 0 ? OrderType.Market : OrderType.Limit)
                        .timeInForce(limit == 0 ? TimeInForce.ImmediateOrCancel : TimeInForce.GoodTillCancel)
                        .selfTradeRule(SelfTradeRule.CancelResting)
                        .reduceOnly(Flag.Yes)
                        .price(limit)
                        .quantity(quantity)
                        .triggerKind(kind)
                        .triggerSource(source)
                        .triggerPrice(trigger)
                        .pairedWith(isPaired ? -1 : 0)
                        .attachTo(attachTo));
    }

    /** Whether that order is a position's stop with these terms. */
    boolean isOf(OwnOrder order) {
        return order.attachTo() == Attachment.Position
                && order.triggerKind() == kind
                && order.triggerSource() == source
                && order.triggerPrice() == trigger
                && order.price() == limit
                && order.quantity() == quantity;
    }

    private static List<StopTerms> read(Query request, Market market, boolean hasOwnSize) {
        List<StopTerms> stops = new ArrayList<>();
        if (request.has("takeProfit")) {
            stops.add(read(request, market, "takeProfit", "tp", hasOwnSize));
        }
        if (request.has("stopLoss")) {
            stops.add(read(request, market, "stopLoss", "sl", hasOwnSize));
        }
        return stops;
    }

    private static StopTerms read(Query request, Market market, String field, String prefix, boolean hasOwnSize) {
        boolean isLimit = request.choice(prefix + "OrderType", IS_LIMIT, false);
        long trigger = priceOrZero(request, field, market);
        return new StopTerms(
                field,
                prefix.equals("tp") ? TriggerKind.TakeProfit : TriggerKind.Stop,
                request.choice(prefix + "TriggerBy", OrderRequests.SOURCES, TriggerSource.LastTrade),
                trigger,
                isLimit ? request.units(prefix + "LimitPrice", market.listing().priceDecimals()) : 0,
                isPartial(request) && trigger != 0
                        ? request.units(
                                hasOwnSize ? prefix + "Size" : "qty",
                                market.listing().quantityDecimals())
                        : whole(market));
    }

    private static long priceOrZero(Query request, String field, Market market) {
        return ZERO.matcher(request.text(field)).matches()
                ? 0
                : request.units(field, market.listing().priceDecimals());
    }
}
