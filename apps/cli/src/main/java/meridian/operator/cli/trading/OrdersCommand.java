package meridian.operator.cli.trading;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import meridian.client.OrderName;
import meridian.client.query.OwnOrder;
import meridian.client.query.ReferenceData;
import meridian.operator.OperatorException;
import meridian.operator.cli.Table;
import meridian.operator.venue.Catalogue;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "orders", description = "Show an account's open orders, or the one with a tag.")
public final class OrdersCommand extends TraderCommand {
    @Parameters(arity = "0..1", paramLabel = "INSTRUMENT", description = "A symbol or an ID. Default: all.")
    private String symbol;

    @Option(
            names = "--account",
            paramLabel = "ID",
            description = "Default: the session's own. Another needs an operator's session.")
    private int accountId;

    @Option(
            names = "--tag",
            paramLabel = "TAG",
            description = "Only this order, even if it is among its session's last to have ended.")
    private String tag;

    @Override
    public Integer call() {
        return venue().query(client -> {
            Catalogue catalogue = new Catalogue(client.reference());
            int instrumentId = symbol == null ? 0 : catalogue.instrument(symbol).id();
            List<OwnOrder> orders = tag == null
                    ? client.openOrders(accountId, instrumentId)
                    : List.of(client.order(accountId, OrderName.tag(tag))
                            .filter(order -> instrumentId == 0 || order.instrumentId() == instrumentId)
                            .orElseThrow(() -> new OperatorException(
                                    "no order that is open or has just ended has the tag " + tag)));
            if (orders.isEmpty()) {
                out().println("No open orders.");
            } else {
                print(orders, client.reference());
            }
            return 0;
        });
    }

    private void print(List<OwnOrder> orders, ReferenceData reference) {
        Map<Integer, ReferenceData.Instrument> books =
                reference.instruments().stream().collect(Collectors.toMap(ReferenceData.Instrument::id, book -> book));
        Table table = new Table(
                ">SESSION", ">ORDER", "INSTRUMENT", "SIDE", ">PRICE", ">QUANTITY", ">FILLED", "STATUS", "TAG", "TERMS");
        for (OwnOrder order : orders) {
            ReferenceData.Instrument book = books.get(order.instrumentId());
            table.row(
                    order.sessionId(),
                    order.orderRef(),
                    book.symbol(),
                    order.side().name().toLowerCase(Locale.ROOT),
                    order.type() == OrderType.Market ? "market" : Catalogue.price(book, order.price()),
                    Catalogue.quantity(book, order.quantity()),
                    Catalogue.quantity(book, order.filledQuantity()),
                    order.status().name().toLowerCase(Locale.ROOT),
                    order.tag(),
                    terms(order, book));
        }
        table.print(out());
    }

    private static String terms(OwnOrder order, ReferenceData.Instrument book) {
        StringJoiner terms = new StringJoiner(", ");
        if (order.timeInForce() != TimeInForce.GoodTillCancel) {
            terms.add(order.timeInForce().name());
        }
        if (order.reduceOnly()) {
            terms.add("reduce-only");
        }
        if (order.displayQuantity() != 0) {
            terms.add("shows " + Catalogue.quantity(book, order.displayQuantity()));
        }
        if (order.attachTo() != Attachment.None) {
            terms.add(order.attachTo() == Attachment.Order ? "awaits its order's fill" : "ends with the position");
        }
        if (order.triggerKind() == TriggerKind.Trailing) {
            terms.add("trails the mark by " + Catalogue.price(book, order.triggerPrice()) + ", now at "
                    + Catalogue.price(book, order.trailingTrigger()));
        } else if (order.triggerKind() != TriggerKind.None) {
            terms.add(order.triggerKind() + " at " + Catalogue.price(book, order.triggerPrice()) + " by "
                    + order.triggerSource());
        }
        if (order.pairedWith() != 0) {
            terms.add("paired with " + order.pairedWith());
        }
        if (order.expiresAt() != 0) {
            terms.add("until " + Instant.ofEpochSecond(0, order.expiresAt()));
        }
        return terms.toString();
    }
}
