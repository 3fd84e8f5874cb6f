package meridian.operator.cli.trading;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import meridian.client.Decimals;
import meridian.client.Order;
import meridian.client.RejectedException;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.client.SessionException;
import meridian.client.TraderClient;
import meridian.client.Trigger;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.OperatorException;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "order",
        description = "Place an order and show its fills.",
        footer = {
            "",
            "  ./meridian order buy 0.01 BTC-USD",
            "  ./meridian order buy 500 BTC-USD --quote-amount --tag savings-1",
            "  ./meridian order sell 0.5 BTC-PERP --stop 58000 --reduce-only",
            "  ./meridian order sell 2 ETH-PERP 3010.50 --tif post --session 12"
        })
public final class OrderCommand extends TraderCommand {
    @Parameters(index = "0", paramLabel = "buy|sell", description = "The side.")
    private Side side;

    @Parameters(index = "1", paramLabel = "QUANTITY", description = "In the base asset, such as 0.01.")
    private String quantity;

    @Parameters(index = "2", paramLabel = "INSTRUMENT", description = "A symbol or an ID.")
    private String symbol;

    @Parameters(index = "3", arity = "0..1", paramLabel = "PRICE", description = "Without it, a market order.")
    private String price;

    @Option(names = "--tif", paramLabel = "gtc|ioc|fok|post", description = "Default: gtc, or ioc for a market order.")
    private Life life;

    @Option(
            names = "--expires",
            paramLabel = "TIME",
            converter = Expiry.class,
            description = "Cancel it then: such as 15min or 7d from now, or 2027-01-08T09:30 in UTC.")
    private Instant expires;

    @Option(names = "--reduce-only", description = "Only close a position.")
    private boolean reduceOnly;

    @Option(names = "--display", paramLabel = "QUANTITY", description = "An iceberg that shows only this much.")
    private String display;

    @Option(
            names = "--tag",
            paramLabel = "TAG",
            description = "Your own name for it, of up to 36 characters. A second order with that tag is rejected.")
    private String tag;

    @Option(
            names = "--quote-amount",
            description = "QUANTITY is what a market buy on a spot book spends of the quote asset, before the fee.")
    private boolean byQuoteAmount;

    @Mixin
    private TriggerOptions trigger;

    @Override
    public Integer call() {
        Venue venue = venue();
        Catalogue catalogue = Catalogue.of(venue);
        Instrument instrument = catalogue.instrument(symbol);
        Order order = order(instrument, catalogue);
        List<Response> responses = new CopyOnWriteArrayList<>();
        Response.OrderAccepted accepted;
        AtomicReference<String> timeline = new AtomicReference<>("");
        try (TraderClient trader = venue.trader(session -> session.onTimeline(timeline::set), responses::add)) {
            accepted = place(trader, order, catalogue);
            out().printf(
                            "Order %d accepted at sequence %d: %s %s %s at %s%n",
                            accepted.orderRef(),
                            accepted.sequence(),
                            side.name().toLowerCase(Locale.ROOT),
                            Catalogue.quantity(instrument, accepted.quantity()),
                            instrument.symbol(),
                            price == null ? "market" : Catalogue.price(instrument, accepted.price()));
            try {
                awaitEarlierResponses(trader);
                logOutAndCatchUp(trader, accepted, responses, timeline.get());
            } catch (OperatorException | SessionException e) {
                // A failure would have a script place the order again.
                out().println("  what became of it is not known, so see 'meridian orders': " + e.getMessage());
                return 0;
            }
        }
        describeFate(accepted, responses, instrument, catalogue);
        return 0;
    }

    /** With cancel-on-disconnect our own logout cancels the order, which only the responses after that can tell. */
    private void logOutAndCatchUp(
            TraderClient first, Response.OrderAccepted order, List<Response> responses, String timeline) {
        first.close();
        if (openQuantity(order, responses) > 0) {
            long unread = responses.get(responses.size() - 1).header().number() + 1;
            try (TraderClient trader =
                    venue().trader(session -> session.resumingFrom(unread, timeline), responses::add)) {
                awaitEarlierResponses(trader);
            }
        }
    }

    /** Nothing marks an order's last fill, but responses keep their order: so cancel an order that cannot exist. */
    private static void awaitEarlierResponses(TraderClient trader) {
        try {
            Venue.outcome(trader.cancel(0));
        } catch (RejectedException expected) {
            return; // Any other failure leaves responses unread.
        }
    }

    private static Response.OrderAccepted place(TraderClient trader, Order order, Catalogue catalogue) {
        try {
            return Venue.outcome(trader.place(order));
        } catch (RejectedException e) {
            RejectionText text = RejectionText.forOrder(catalogue.reference(), order.instrumentId(), order.side());
            String advice = e.rejection().finalForTag() ? ". Its tag is used up, so give another try a new one" : "";
            throw new OperatorException("the order was rejected: " + text.of(e.rejection()) + advice, e);
        }
    }

    private Order sized(Instrument instrument, Catalogue catalogue) {
        if (byQuoteAmount) {
            if (side != Side.Buy || price != null || instrument.kind() != InstrumentKind.Spot) {
                throw new OperatorException("--quote-amount is for a buy on a spot book, without a price");
            }
            int decimals = catalogue
                    .reference()
                    .asset(instrument.quoteAssetId())
                    .orElseThrow()
                    .decimals();
            return Order.marketBuyFor(instrument.id(), Decimals.parse(quantity, decimals));
        }
        long units = Decimals.parse(quantity, instrument.quantityDecimals());
        return price == null
                ? Order.market(instrument.id(), side, units)
                : Order.limit(instrument.id(), side, Decimals.parse(price, instrument.priceDecimals()), units);
    }

    private Order order(Instrument instrument, Catalogue catalogue) {
        Order order = trigger.addTo(sized(instrument, catalogue), instrument.priceDecimals());
        if (tag != null) {
            order = order.withTag(tag);
        }
        if (life != null) {
            order = order.timeInForce(life.timeInForce);
        }
        if (display != null) {
            order = order.displaying(Decimals.parse(display, instrument.quantityDecimals()));
        }
        if (expires != null) {
            order = order.goodTill(expires);
        }
        return reduceOnly ? order.reduceOnly() : order;
    }

    private void describeFate(
            Response.OrderAccepted order, List<Response> responses, Instrument instrument, Catalogue catalogue) {
        Trigger awaited = order.extended().trigger();
        for (Response response : responses) {
            if (response instanceof Response.OrderTriggered release && release.orderRef() == order.orderRef()) {
                awaited = Trigger.NONE;
                out().println("  triggered"
                        + release.refusal()
                                .map(reason -> ", and refused: " + reason)
                                .orElse(""));
            } else if (response instanceof Response.OrderFilled fill && fill.orderRef() == order.orderRef()) {
                out().printf(
                                "  filled %s at %s, fee %s (execution %d)%n",
                                Catalogue.quantity(instrument, fill.quantity()),
                                Catalogue.price(instrument, fill.price()),
                                catalogue.money(instrument.quoteAssetId(), fill.fee()),
                                fill.executionId());
            } else if (response instanceof Response.OrderCancelled cancel && cancel.orderRef() == order.orderRef()) {
                out().printf(
                                "  cancelled %s: %s%n",
                                Catalogue.quantity(instrument, cancel.quantity()), cancel.reason());
            }
        }
        long open = openQuantity(order, responses);
        if (open > 0 && !awaited.equals(Trigger.NONE)) {
            out().printf(
                            "  %s waits for the %s to reach %s%n",
                            Catalogue.quantity(instrument, open),
                            awaited.source() == TriggerSource.Mark ? "mark" : "last trade",
                            Catalogue.price(instrument, awaited.price()));
        } else if (open > 0) {
            out().printf("  %s rests in the book%n", Catalogue.quantity(instrument, open));
        }
    }

    private static long openQuantity(Response.OrderAccepted order, List<Response> responses) {
        long open = order.quantity();
        for (Response response : responses) {
            if (response instanceof Response.OrderFilled fill && fill.orderRef() == order.orderRef()) {
                open = fill.openQuantity();
            } else if (response instanceof Response.OrderTriggered release && release.orderRef() == order.orderRef()) {
                open = release.quantity();
            } else if (response instanceof Response.OrderCancelled cancel && cancel.orderRef() == order.orderRef()) {
                open = 0;
            }
        }
        return open;
    }

    private enum Life {
        GTC(TimeInForce.GoodTillCancel),
        IOC(TimeInForce.ImmediateOrCancel),
        FOK(TimeInForce.FillOrKill),
        POST(TimeInForce.PostOnly);

        private final TimeInForce timeInForce;

        Life(TimeInForce timeInForce) {
            this.timeInForce = timeInForce;
        }
    }
}
