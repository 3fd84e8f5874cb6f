package meridian.operator.cli.trading;

import meridian.client.Decimals;
import meridian.client.Order;
import meridian.client.Trigger;
import meridian.operator.OperatorException;
import picocli.CommandLine.Option;

/** The options that make an order wait for a price, or one of a pair. */
final class TriggerOptions {
    @Option(
            names = "--stop",
            paramLabel = "PRICE",
            description = "Wait until the price falls to this, for a sell, or rises to it, for a buy.")
    private String stop;

    @Option(
            names = "--take-profit",
            paramLabel = "PRICE",
            description = "Wait until the price rises to this, for a sell, or falls to it, for a buy.")
    private String takeProfit;

    @Option(
            names = "--trigger-by",
            paramLabel = "mark|last",
            description = "The price to wait for: the mark, or the last trade. Default: mark.")
    private Source source;

    @Option(
            names = "--oco",
            paramLabel = "ORDER",
            description =
                    "One cancels the other: the number of an open order on the same side. At least one must wait.")
    private long partner;

    private enum Source {
        MARK,
        LAST
    }

    Order addTo(Order order, int priceDecimals) {
        if (stop != null && takeProfit != null) {
            throw new OperatorException(
                    "an order has one trigger; place --stop and --take-profit as two orders, and give the second --oco");
        }
        if (stop == null && takeProfit == null) {
            if (source != null) {
                throw new OperatorException("--trigger-by needs --stop or --take-profit");
            }
            return order.pairedWith(partner);
        }
        Trigger trigger = stop != null
                ? Trigger.stop(Decimals.parse(stop, priceDecimals))
                : Trigger.takeProfit(Decimals.parse(takeProfit, priceDecimals));
        return order.when(source == Source.LAST ? trigger.byLastTrade() : trigger)
                .pairedWith(partner);
    }
}
