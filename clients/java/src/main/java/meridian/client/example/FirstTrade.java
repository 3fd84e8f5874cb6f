package meridian.client.example;

import java.time.Duration;
import meridian.client.Decimals;
import meridian.client.Order;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.TraderClient;
import meridian.client.query.QueryClient;
import meridian.client.query.ReferenceData.Instrument;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.NettyClientNetwork;
import meridian.protocol.sbe.Side;

/** Buys a little bitcoin. Arguments: session ID, gateways, risk replicas; the password is in MERIDIAN_PASSWORD. */
public final class FirstTrade {
    private FirstTrade() {}

    public static void main(String[] arguments) {
        int sessionId = Integer.parseInt(arguments[0]);
        String password = System.getenv("MERIDIAN_PASSWORD");

        Instrument bitcoin;
        try (ClientNetwork network = new NettyClientNetwork();
                QueryClient risk =
                        new QueryClient(network, Clock.SYSTEM, Addresses.parse(arguments[2]), sessionId, password)) {
            bitcoin = risk.reference().instrument("BTC-USD").orElseThrow();
        }

        SessionConfig config = new SessionConfig(Addresses.parse(arguments[1]), sessionId, password);
        try (TraderClient trader = TraderClient.connect(config, Duration.ofSeconds(10), response -> {
            if (response instanceof Response.OrderFilled fill) {
                System.out.println("bought " + Decimals.format(fill.quantity(), bitcoin.quantityDecimals()) + " at "
                        + Decimals.format(fill.price(), bitcoin.priceDecimals()));
            }
        })) {
            long price = Decimals.parse("60100.00", bitcoin.priceDecimals());
            long quantity = Decimals.parse("0.01", bitcoin.quantityDecimals());
            trader.place(Order.limit(bitcoin.id(), Side.Buy, price, quantity)).join();
            // Whatever did not trade at once. Its outcome comes after the fills.
            trader.massCancel(bitcoin.id()).join();
        }
    }
}
