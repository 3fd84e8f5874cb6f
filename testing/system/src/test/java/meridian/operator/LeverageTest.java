package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.client.Decimals;
import meridian.client.Order;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.TraderClient;
import meridian.client.Trigger;
import meridian.client.query.AccountStatement;
import meridian.client.query.QueryClient;
import meridian.client.query.ReferenceData;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.Clock;
import meridian.platform.NodeRole;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.NettyClientNetwork;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Leverage, isolation and attached stops, as clients use them on the example venue. */
class LeverageTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private static Path venue;
    private static Ccxt ccxt;

    @BeforeAll
    static void up(@TempDir Path home) throws IOException {
        venue = home.resolve("venue");
        ccxt = Ccxt.up(venue);
    }

    @Test
    void byCcxt() throws Exception {
        ccxt.run("leverage.test.js");
    }

    @Test
    void byTheJavaLibrary() {
        try (LocalCluster cluster = LocalCluster.attach(venue, any -> Launch.supervised());
                TraderClient trader = TraderClient.connect(
                        new SessionConfig(
                                cluster.config().serviceAddresses(NodeRole.ORDERS),
                                11,
                                cluster.passwords().of(11)),
                        PATIENCE);
                ClientNetwork network = new NettyClientNetwork();
                QueryClient queries = new QueryClient(
                        network,
                        Clock.SYSTEM,
                        cluster.config().serviceAddresses(NodeRole.QUERIES),
                        11,
                        cluster.passwords().of(11))) {
            ReferenceData.Instrument book = queries.reference().instruments().stream()
                    .filter(listed -> listed.symbol().equals("BTC-PERP"))
                    .findFirst()
                    .orElseThrow();
            long size = Decimals.parse("0.1", book.quantityDecimals());
            long far = book.markPrice() / 4 / book.tickSize() * book.tickSize();
            Order buy = Order.market(book.id(), Side.Buy, size);
            Order sell = Order.market(book.id(), Side.Sell, size);
            trader.setMarginMode(book.id(), MarginMode.Isolated).join();
            trader.setLeverage(book.id(), 200).join();

            assertThatThrownBy(() -> trader.placeWithStops(buy, sell.when(Trigger.stop(-1)))
                            .join())
                    .hasMessageContaining("InvalidTriggerPrice");
            List<Response.OrderAccepted> bracket = trader.placeWithStops(
                            buy.withTag("entry"),
                            sell.when(Trigger.stop(2 * far)),
                            sell.when(Trigger.takeProfit(6 * far)))
                    .join();
            assertThatThrownBy(() -> trader.placeWithStops(buy.withTag("entry"), sell.when(Trigger.stop(-1)))
                            .join())
                    .as("a copy is told of its order, whatever becomes of its stops")
                    .hasMessageContaining("DuplicateTag");
            Response trail = trader.place(sell.when(Trigger.trailing(far)).endingWithPosition())
                    .join();

            assertThat(bracket)
                    .extracting(Response.OrderAccepted::side)
                    .containsExactly(Side.Buy, Side.Sell, Side.Sell);
            AccountStatement account = queries.atLeast(trail.sequence()).account(0);
            assertThat(account.leverageOn(book.id()).margin())
                    .isGreaterThanOrEqualTo(account.positions().get(0).cost() / 2);
            assertThat(queries.openOrders(0, book.id()))
                    .hasSize(3)
                    .allMatch(stop -> stop.attachTo() == Attachment.Position);

            Response close = trader.place(sell.reduceOnly()).join();

            assertThat(queries.atLeast(close.sequence()).openOrders(0, book.id()))
                    .isEmpty();
            assertThat(queries.account(0).leverageOn(book.id()).margin()).isZero();
        }
    }

    @Test
    void anOperatorSetsFractionalFeesAndAPositionLimit() throws Exception {
        assertThat(succeed("amend-instrument ETH-PERP --taker-fee-bps 5.5 --maker-fee-bps -0.25"))
                .contains("5.5", "-0.25");
        succeed("set-fee-tier 1 --maker-fee-bps 0.5 --taker-fee-bps 3.75");
        assertThat(succeed("fee-tiers")).contains("maker 0.5 and taker 3.75");
        succeed("set-position-limit 12 ETH-PERP 0.5");
        assertThat(succeed("account -s 12")).contains("The position limit on ETH-PERP is 0.5");
        assertThat(Shell.on(venue, "order buy 1 ETH-PERP -s 12").toString()).contains("PositionLimit");
    }

    private static String succeed(String command) {
        return Shell.succeedInTime(venue, command);
    }

    @AfterAll
    static void down() {
        Shell.on(venue, "down --erase");
    }
}
