package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.client.Decimals;
import meridian.client.Order;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.client.keys.ApiKey;
import meridian.client.query.OwnOrder;
import meridian.client.query.ReferenceData;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** API keys, tags, amendments, roles, fee tiers and sub-accounts on a running cluster. Each test has its own accounts and books. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TagsAndAmendmentsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private LocalCluster cluster;

    @BeforeAll
    void start(@TempDir Path directory) {
        ClusterLayout layout =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).nodes(NodeRole.ORDERS, 2);
        List.of(
                        NodeRole.RELAY,
                        NodeRole.MATCHING,
                        NodeRole.GATEWAY,
                        NodeRole.QUERIES,
                        NodeRole.FEEDS,
                        NodeRole.RISK,
                        NodeRole.MARKETDATA,
                        NodeRole.HISTORY)
                .forEach(role -> layout.nodes(role, 1));
        cluster = LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        ExampleVenue.seed(cluster.venue());
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void theCustodyProgramCannotDelistABook() {
        openTrader(70, "1");
        succeed("open-session 71 --kind operator --roles custody");
        succeed("deposit 70 5 USD --reference by-custody --as 71");
        assertThat(refusal("delist ETH-USD --as 71")).contains("NotPermitted", "set-roles 71");
        assertThat(refusal("kill-switch 70 --as 71")).contains("NotPermitted");

        succeed("set-roles 71 supervision,custody");
        succeed("kill-switch 70 --as 71");
        assertThat(succeed("set-roles 71 --as 71")).contains("limited to custody, supervision");
    }

    @Test
    void aSubAccountIsFundedThroughAFailoverAndTradesInItsParentsTier() {
        openTrader(72, "10000");
        succeed("set-fee-tier 3 --maker-fee-bps -1 --taker-fee-bps 0");
        succeed("set-account-tier 72 3");
        succeed("amend-session 72 --orders-per-second 0");
        succeed("open-sub-account 73 --parent 72");
        succeed("open-session 73 --account 73");
        String leader = cluster.cluster().awaitLeader(PATIENCE).name();
        try (TraderClient parent = cluster.venue().as(72).trader(response -> {})) {
            List<CompletableFuture<Response.Done>> moves = new ArrayList<>();
            for (int dollars = 0; dollars < 4_000; dollars++) {
                moves.add(parent.moveFunds(72, 73, 1, 1_000_000));
                if (dollars == 2_000) {
                    cluster.process(leader).kill();
                }
            }
            moves.forEach(Venue::outcome);
        }
        cluster.start(leader);
        cluster.awaitReady(PATIENCE);
        assertThat(succeed("move-funds 0.5 USD --from 73 --to 72 -s 72")).contains("Moved 0.5");
        assertThat(refusal("move-funds 0.50 USD --from 73 --to 72 -s 72")).contains("nothing was moved", "--reference");
        succeed("move-funds 0.5 USD --from 73 --to 72 -s 72 --reference second");
        assertThat(refusal("move-funds 0.5 USD --from 73 --to 72 -s 72 --reference second"))
                .contains("DuplicateReference");
        assertThat(refusal("move-funds 1 USD --from 73 --to 72 -s 72 --reference second"))
                .contains("has NOT been");
        succeed("move-funds 0.5 USD --from 72 --to 73 -s 72");
        assertThat(read("account 73 -s 72")).contains("3999.5", "fee tier 3", "sub-account of account 72");
        assertThat(read("account -s 72")).contains("sub-accounts are [73]");
        assertThat(refusal("account 72 -s 73")).contains("NotPermitted");
        String password =
                succeed("api-key create 72 --trade --new-session 74").replaceAll("(?s).*\\npassword +(\\S+).*", "$1");
        cluster.venue().passwords().put(74, password);
        assertThat(refusal("account 73 -s 74")).contains("NotPermitted");

        succeed("order sell 1 ETH-USD 3000 -s 11");
        succeed("order buy 1 ETH-USD 3000 -s 73");
        assertThat(read("account -s 73")).containsPattern("(?<!3)999\\.5");
        assertThat(succeed("fee-tiers")).contains("fee tier 3: maker -1 and taker 0");
        succeed("reconcile");
    }

    @Test
    void aKeyDoesWhatItsRightsAllowUntilItIsRevoked() throws IOException {
        openTrader(20, "1000");
        JsonNode trading = new ObjectMapper().readTree(succeed("api-key create 20 --trade --json"));
        Venue trader = as(trading);
        Venue reader = as(new ObjectMapper().readTree(succeed("api-key create 20 --json")));

        succeed("order buy 0.001 BTC-USD 50000 --tag k -s " + trader.sessionId());
        assertThat(refusal("cancel --tag k -s " + reader.sessionId())).contains("NotPermitted");
        assertThat(read("orders -s " + reader.sessionId())).contains("BTC-USD", "50000.00", "resting");
        assertThat(refusal("orders --account 11 -s " + reader.sessionId())).contains("NotPermitted");
        assertThatThrownBy(() -> reader.query(client -> client.apiKeys(11))).hasMessageContaining("NotPermitted");
        assertThatThrownBy(() -> reader.query(client -> client.endangeredBy(3, (short) 900, 1)))
                .hasMessageContaining("NotPermitted");

        assertThat(refusal("api-key revoke 20-0000000000000000")).contains("no key");
        succeed("api-key revoke " + trading.get("key").asText());
        assertThat(read("api-key list 20")).containsPattern(trading.get("key").asText() + " +trade +1000 +revoked");
        assertThat(read("orders --tag k -s 20")).contains("cancelled");
        assertThatThrownBy(() -> trader.trader(response -> {})).hasMessageContaining("disabled");
        assertThat(refusal("api-key init")).contains("exists already");
    }

    @Test
    void aBuyByAmountIsMadeOnceAndRejectionsGiveTheirFigures() {
        openTrader(21, "1000");

        assertThat(succeed("order buy 500 BTC-USD --quote-amount --tag once -s 21"))
                .contains("filled");
        assertThat(refusal("order buy 500 BTC-USD --quote-amount --tag once -s 21"))
                .contains("DuplicateTag", "of session 21");
        assertThat(read("orders --tag once -s 21")).contains("filled");
        assertThat(refusal("order buy 2000 BTC-USD --quote-amount -s 21")).contains("it needs 2001.0", "USD is free");
        assertThat(refusal("order buy 0.0001 BTC-USD 50000 -s 21"))
                .contains("it is worth 5.000000 USD, and the least is 10.000000 USD");
    }

    @Test
    void twoSessionsThatSendTheSameTagsThroughAFailoverMakeEachOrderOnce() {
        openTrader(22, "1000000");
        succeed("open-session 23 --account 22 --orders-per-second 0");
        succeed("amend-session 22 --orders-per-second 0");
        succeed("amend-account 22 --max-open-orders 5000");
        int orders = 1_500;
        Order order = Catalogue.lookUp(cluster.venue(), listed -> {
            ReferenceData.Instrument book = listed.instrument("BTC-USD");
            return Order.limit(
                    book.id(),
                    Side.Buy,
                    Decimals.parse("40000", book.priceDecimals()),
                    Decimals.parse("0.001", book.quantityDecimals()));
        });

        try (TraderClient one = cluster.venue().as(22).trader(response -> {});
                TraderClient other = cluster.venue().as(23).trader(response -> {})) {
            List<CompletableFuture<Boolean>> made = new ArrayList<>();
            for (int next = 0; next < orders; next++) {
                made.add(placeUntilKnown(one, order.withTag("t" + next)));
                made.add(placeUntilKnown(other, order.withTag("t" + next)));
                if (next == orders / 2) {
                    cluster.process(cluster.cluster()
                                    .awaitLeader(PATIENCE)
                                    .node()
                                    .name())
                            .kill();
                    cluster.process(cluster.config()
                                    .nodes(NodeRole.ORDERS)
                                    .get(0)
                                    .name())
                            .kill();
                } else if (next % 20 == 0) {
                    made.forEach(Venue::outcome);
                }
            }
            assertThat(made.stream().filter(Venue::outcome)).hasSize(orders);
        }

        long now = cluster.venue().presentSequence();
        List<OwnOrder> open =
                cluster.venue().as(23).query(client -> client.atLeast(now).openOrders(0, 0));
        assertThat(open).extracting(OwnOrder::tag).hasSize(orders).doesNotHaveDuplicates();
        succeed("cancel --tag t7 -s 22");
        assertThat(succeed("cancel --whole-account -s 23")).contains("Cancelled 1499 orders");
    }

    @Test
    void aBookKeepsItsOrdersThroughANewTickAndItsSymbolOutlivesIt() {
        openTrader(24, "1000");
        String listing = "list-instrument ETH-2 --base ETH --price 3000 --lot 0.01 --tick ";
        succeed(listing + "0.5");
        succeed("order buy 0.01 ETH-2 2999.5 -s 24");

        assertThat(refusal("amend-instrument ETH-2 --tick 0.01")).contains("at most the 1 decimals");
        assertThat(refusal("amend-instrument ETH-2 --initial-margin-bps 5")).contains("spot");
        succeed("amend-instrument ETH-2 --tick 0.2");
        assertThat(refusal("order buy 0.01 ETH-2 2999.5 -s 24")).contains("multiple of 0.2");
        succeed("order buy 0.01 ETH-2 2999.6 -s 24");
        succeed("order buy 0.01 ETH-2 2999.4 -s 24");
        Await.until(
                "the feed",
                PATIENCE,
                () -> Await.unless(
                        succeed("book ETH-2").matches("(?s).*2999\\.6.*2999\\.5.*2999\\.4.*"), "it lacks a price"));

        succeed("delist ETH-2");
        Await.until(
                "the symbol",
                PATIENCE,
                () -> Await.unless(
                        Shell.on(cluster.directory(), listing + "0.01").status() == 0, "it is taken"));
        assertThat(read("order buy 0.01 ETH-2 2999.99 -s 24")).contains("rests");
    }

    @Test
    void theAccountThatADryRunNamesIsLiquidatedByTheAmendment() {
        openTrader(25, "110");
        openTrader(26, "100000");
        succeed("list-instrument X-PERP --price 100 --tick 0.01 --lot 0.1 --index-timeout-ms 600000");
        try (SteadyFeeds feeds = new SteadyFeeds(cluster.venue(), SteadyFeeds.OF_THE_EXAMPLE)) {
            feeds.set("X-PERP", "100");
            succeed("order sell 10 X-PERP 100 -s 26");
            succeed("order buy 10 X-PERP 100 -s 25");
        }
        succeed("set-feeds X-PERP --none");
        succeed("set-index X-PERP 98");
        succeed("order buy 10 X-PERP 98 -s 26");
        String amendment = "amend-instrument X-PERP --initial-margin-bps 2000 --maintenance-margin-bps ";

        assertThat(refusal(amendment + "1500 --dry-run")).contains("MarginStepTooLarge");
        assertThat(succeed(amendment + "1000 --dry-run"))
                .contains("present marks: 1")
                .containsPattern("25 +10.0 +89.5\\d* USD +49.0\\d* USD +98.0");
        assertThat(liquidations(25)).isZero();
        succeed(amendment + "1000");

        Await.until("a liquidation", PATIENCE, () -> Await.unless(liquidations(25) > 0, "there has been none"));
    }

    private static CompletableFuture<Boolean> placeUntilKnown(TraderClient trader, Order order) {
        return trader.place(order).thenApply(accepted -> true).exceptionallyCompose(failure -> {
            RejectReason reason =
                    ((RejectedException) failure.getCause()).rejection().reason();
            assertThat(reason).isIn(RejectReason.DuplicateTag, RejectReason.DeadlinePassed, RejectReason.Overloaded);
            return reason == RejectReason.DuplicateTag
                    ? CompletableFuture.completedFuture(false)
                    : placeUntilKnown(trader, order);
        });
    }

    private long liquidations(int accountId) {
        return cluster.venue().query(client -> client.account(accountId)).liquidationCount();
    }

    private Venue as(JsonNode created) {
        int sessionId = ApiKey.parse(created.get("key").asText()).sessionId();
        cluster.passwords().put(sessionId, ApiKey.password(created.get("secret").asText()));
        return cluster.venue().as(sessionId);
    }

    private void openTrader(int id, String dollars) {
        succeed("open-account " + id);
        succeed("open-session " + id + " --account " + id);
        succeed("deposit " + id + " " + dollars + " USD --reference wire-" + id);
    }

    /** Once the queries reflect all that has been confirmed. */
    private String read(String command) {
        long now = cluster.venue().presentSequence();
        cluster.venue().query(client -> client.atLeast(now).venue());
        return succeed(command);
    }

    private String succeed(String command) {
        return Shell.succeedInTime(cluster.directory(), command);
    }

    private String refusal(String command) {
        Shell.Result result = Shell.on(cluster.directory(), command);
        assertThat(result.status()).as(result.output()).isNotZero();
        return result.output();
    }
}
