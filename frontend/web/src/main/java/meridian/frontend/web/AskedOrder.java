package meridian.frontend.web;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import meridian.client.query.OwnOrder;
import meridian.history.read.AccountHistory;
import meridian.history.read.OrderState;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OrderType;

/** The terms of a request for an order, for telling a copy from another order under the same ID. */
final class AskedOrder {
    private final Market market;
    private final ExtendedOrderDecoder asked;
    private final boolean lacksDirection;
    private final List<StopTerms> stops;

    AskedOrder(Query fields, Markets markets) {
        market = markets.findAtAnyAge(fields.category(), fields.text("symbol"));
        asked = new ExtendedOrderDecoder()
                .wrapAndApplyHeader(
                        OrderRequests.create(fields, market, "", trigger -> true), 0, new MessageHeaderDecoder());
        lacksDirection = OrderRequests.lacksDirection(fields, market);
        stops = StopTerms.ofOrder(fields, market);
    }

    /** By what the venue shows of the order now, which leaves out its stops and whatever has changed. */
    boolean isSeenIn(OwnOrder order) {
        return stops.isEmpty() && hasTermsOf(AccountDocuments.state(order, market, 0), order);
    }

    /** By the terms with which it was accepted. Its stops were its session's requests just before it. */
    boolean wasPlacedAs(OwnOrder order, AccountHistory past) throws SQLException {
        for (int index = 0; index < stops.size(); index++) {
            Optional<OrderState> placed =
                    past.asPlaced(new OrderState.Id(order.sessionId(), order.orderRef() - stops.size() + index));
            StopTerms wanted = stops.get(index);
            if (placed.filter(stop -> isStop(wanted, stop)).isEmpty()) {
                return false;
            }
        }
        return past.asPlaced(new OrderState.Id(order.sessionId(), order.orderRef()))
                .filter(placed -> hasTermsOf(placed, order))
                .isPresent();
    }

    private boolean hasTermsOf(OrderState order, OwnOrder now) {
        OrderState.Terms terms = order.terms();
        return asked.instrumentId() == terms.instrumentId()
                && asked.side() == terms.side()
                && asked.orderType() == terms.type()
                && asked.timeInForce() == terms.timeInForce()
                && Boolean.valueOf(asked.reduceOnly() == Flag.Yes).equals(terms.isReduceOnly())
                && (asked.orderType() == OrderType.Market || asked.price() == order.price())
                && (asked.quoteAmount() == 0 ? asked.quantity() == order.quantity() : hasSpentTheAmount(now))
                && asked.triggerPrice() == order.triggerPrice()
                && (asked.triggerPrice() == 0
                        || (asked.triggerSource() == terms.triggerSource()
                                && (lacksDirection || asked.triggerKind() == terms.triggerKind())));
    }

    /** Nothing keeps the amount. But such an order buys until the rest pays for no lot, whose price is not twice that of those before. */
    private boolean hasSpentTheAmount(OwnOrder order) {
        long lots = order.filledQuantity() / market.listing().lotSize();
        long rest = asked.quoteAmount() - order.filledValue();
        return lots > 0 && rest >= 0 && rest <= 2 * (order.filledValue() / lots);
    }

    private boolean isStop(StopTerms wanted, OrderState stop) {
        OrderState.Terms terms = stop.terms();
        return terms.instrumentId() == market.id()
                && terms.side() != asked.side()
                && terms.triggerKind() == wanted.kind()
                && terms.triggerSource() == wanted.source()
                && stop.triggerPrice() == wanted.trigger()
                && stop.price() == wanted.limit()
                && stop.quantity() == wanted.quantity();
    }
}
