package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import meridian.client.OperatorClient;
import meridian.client.References;
import meridian.client.TraderClient;
import meridian.client.query.QueryClient;
import meridian.core.Core;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.history.Past;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.Credential;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Running the example venue from the command line, mistakes included. Each test has its own accounts and books. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class VenueCommandsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private LocalCluster cluster;

    @BeforeAll
    void start(@TempDir Path directory) {
        ClusterLayout layout = new ClusterLayout(directory);
        List.of(
                        NodeRole.SEQUENCER,
                        NodeRole.RELAY,
                        NodeRole.MATCHING,
                        NodeRole.GATEWAY,
                        NodeRole.ORDERS,
                        NodeRole.QUERIES,
                        NodeRole.FEEDS,
                        NodeRole.RISK,
                        NodeRole.MARKETDATA)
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
    void aTransferThatIsRepeatedMovesNothingAndSaysSo() {
        openTrader(20);
        assertThat(refusal("deposit 20 500 USD")).contains("--reference");

        succeed("deposit 20 500 USD --reference SEPA/2027-0114");
        assertThat(refusal("deposit 20 500 USD --reference SEPA/2027-0114"))
                .contains("nothing was moved", "'SEPA/2027-0114' has already");
        assertThat(refusal("withdraw 20 600 USD --reference 7")).contains("InsufficientFunds");
        succeed("withdraw 20 100 USD --reference 7");
        assertThat(refusal("withdraw 20 100 USD --reference 7")).contains("nothing was moved");
        assertThat(refusal("fund-insurance 100 --reference 7"))
                .contains(
                        "has NOT been carried out",
                        "a withdrawal of 100.000000 USD from account 20",
                        "ReferenceConflict");

        assertThat(succeed("account --session 20")).contains("400.000000 USD");
    }

    @Test
    void aCommandDoesNotLogOutAProgramThatUsesItsSession() {
        openTrader(47);
        try (OperatorClient custody = cluster.venue().operator()) {
            assertThat(refusal("deposit 47 5 USD --reference wire-47")).contains("session 1", "--as", "--take-over");
            assertThat(Venue.outcome(custody.blockAccount(47, false)).sequence())
                    .isPositive();

            succeed("deposit 47 5 USD --reference wire-47 --take-over");
        }
    }

    @Test
    void norDoesATradersCommand() {
        openTrader(83);
        try (TraderClient program = cluster.venue().as(83).trader(response -> {})) {
            assertThat(refusal("cancel-after 1min --session 83")).contains("session 83", "--take-over");
            assertThat(Venue.outcome(program.massCancel(0)).sequence()).isPositive();

            succeed("cancel-after 1min --session 83 --take-over");
        }
    }

    /** To write back what it had read would undo another operator's change. */
    @Test
    void setLimitsSendsOnlyWhatItChanges() {
        succeed("list-instrument LIMITS-PERP --price 100 --tick 0.01 --lot 1 --max-quantity 500 --max-price 1000");

        String result = succeed("set-limits LIMITS-PERP --max-price 2000");

        assertThat(result).contains("--max-price 2000.00 --max-quantity 500");
        String sequence = result.replaceAll("(?s).*sequence (\\d+).*", "$1");
        assertThat(succeed("replay --from " + sequence + " --to " + sequence))
                .contains("SetLimits", "maxPrice=200000")
                .doesNotContainPattern("max(Quantity|OpenInterest)=[1-9]");
        succeed("delist LIMITS-PERP");
    }

    @Test
    void aReferenceCanBeLookedUpAndIsKnownWhenItIsRetyped() {
        openTrader(30);
        assertThat(refusal("reference wire-30")).contains("no transfer");
        assertThat(succeed("deposit 30 2.500 USD --reference wire-30")).contains("Deposited 2.500000 USD");

        String deposit = "a deposit of 2.500000 USD to account 30";
        assertThat(succeed("reference wire-30")).contains(deposit);
        assertThat(succeed("reference --number " + References.of("wire-30"))).contains(deposit);
        assertThat(refusal("deposit 30 2.5 USD --reference WIRE30")).contains("looks like", deposit);
        assertThat(Shell.run(
                                "deposit",
                                "30",
                                "2.5",
                                "USD",
                                "--reference",
                                "wire-30 ",
                                "-c",
                                cluster.directory().toString())
                        .output())
                .contains("end with a blank");
        succeed("deposit 30 1 USD --reference " + "a".repeat(128));
        assertThat(refusal("deposit 30 1 USD --reference " + "a".repeat(128))).contains("DuplicateReference");
        assertThat(refusal("deposit 30 1 USD --reference " + "a".repeat(129))).contains("at most 128 characters");

        assertThat(succeed("account --session 30")).contains("3.500000 USD");
        assertThatThrownBy(() -> cluster.venue().as(30).query(client -> client.transfer(References.of("wire-30"))))
                .hasMessageContaining("NotPermitted");
    }

    @Test
    void theKillSwitchNamesTheCommandThatFreezesWithdrawals() {
        openTrader(31);
        succeed("deposit 31 10 USD --reference in-31");
        assertThat(succeed("kill-switch 31")).contains("stops no withdrawal", "'meridian freeze 31'");
        assertThat(refusal("freeze")).contains("--all");

        for (String whose : List.of("31", "--all")) {
            succeed("freeze " + whose);
            assertThat(succeed("account --session 31")).contains("WITHDRAWALS FROZEN");
            assertThat(refusal("withdraw 31 1 USD --reference out" + whose)).contains("frozen");
            succeed("freeze --release " + whose);
            succeed("withdraw 31 1 USD --reference out" + whose);
        }
    }

    @Test
    void theFeeBalanceThatIsShownCanBeWithdrawnToTheAtom() {
        succeed("list-asset EUR 6");
        succeed("list-instrument ETH-EUR --base ETH --quote EUR --price 1000 --tick 1 --lot 1 --min-notional 1");
        succeed("deposit 12 2000 EUR --reference euros");
        succeed("order sell 1 ETH-EUR 1000");
        succeed("order buy 1 ETH-EUR --session 12");

        assertThat(succeed("treasury")).containsPattern("Fees +0.600000 EUR").contains("Insurance fund");
        succeed("withdraw 0 0.6 EUR --reference fees");
        assertThat(succeed("treasury")).containsPattern("Fees +0.000000 EUR");
    }

    @Test
    void aReferenceMeansTheSameInEveryLocaleAndDirectory(@TempDir Path directory) throws IOException {
        openTrader(24);
        assertThat(refusal("deposit 24 500 USD --reference M\u00fcller")).contains("printable ASCII");
        assertThat(refusal("deposit 24 500 USD --reference M\ufffd\ufffdller")).contains("printable ASCII");

        Path namesake = directory.resolve("wire");
        succeed("deposit 24 500 USD --reference @" + namesake);
        Files.writeString(namesake, "another");
        assertThat(refusal("deposit 24 500 USD --reference @" + namesake)).contains("nothing was moved");
    }

    @Test
    void aSymbolCannotPassForAnotherListingsId() {
        assertThat(refusal("list-instrument 3 --price 60 --tick 0.01 --lot 1")).contains("digits");
        assertThat(refusal("list-asset 2 6")).contains("digits");
    }

    @Test
    void anOrderThatItsOwnLogoutCancelsIsNotSaidToRest() {
        succeed("open-session 25 --account 12 --cancel-on-disconnect");

        assertThat(succeed("order buy 0.01 BTC-USD 59000 --session 25"))
                .contains("cancelled 0.01000000: Disconnected")
                .doesNotContain("rests");
    }

    @Test
    void aSymbolIsListedOnce() {
        assertThat(refusal("list-asset USD 6")).contains("already has the symbol USD");
        assertThat(refusal("list-instrument BTC-USD --base ETH --price 3000 --tick 0.01 --lot 0.001"))
                .contains("already has the symbol BTC-USD");
    }

    @Test
    void aThousandBitcoinsAtAMillionAndACheapCoinTradeSideBySide() {
        openTrader(21);
        succeed("list-asset PEPE 6");
        succeed("list-instrument PEPE-USD --base PEPE --price 0.00001 --tick 0.00000001 --lot 1");
        succeed("deposit 21 1000 BTC --reference bitcoins");
        succeed("deposit 21 5000000000 PEPE --reference coins");

        assertThat(succeed("order sell 1000 BTC-USD 1000000 --session 21")).contains("1000.00000000 rests");
        succeed("order sell 5000000000 PEPE-USD 0.00001001 --session 21");
        assertThat(succeed("order buy 1234567 PEPE-USD")).contains("filled 1234567 at 0.00001001");
        assertThat(refusal("order buy 0.0001 BTC-USD")).contains("NotionalTooSmall");
    }

    @Test
    void aPerpetualOpensOnlyOnceAQuorumOfItsDeclaredFeedsHasSpoken() {
        String listing = "list-instrument DOT-PERP --price 100 --tick 0.01 --lot 1 --index-timeout-ms 600000 --feeds ";
        assertThat(refusal(listing + "2,4")).contains("three price feeds");
        assertThat(refusal(listing + "2 --allow-fewer-feeds")).contains("--allow-fewer-feeds");
        assertThat(refusal(listing + "2,4,11")).contains("--kind pricefeed");
        assertThat(refusal(listing + "2,4,4")).contains("different session IDs");
        assertThat(refusal(listing + "2,4,5 --quorum 1")).contains("more than half");
        succeed(listing + "2,4,5");
        assertThat(refusal("set-feeds DOT-PERP 2")).contains("three price feeds");
        assertThat(refusal("order buy 1 DOT-PERP 99")).contains("NoPriceQuorum");
        assertThat(succeed("book DOT-PERP")).contains("2 (silent), 4 (silent), 5 (silent); quorum 2", "only closing");
        assertThat(succeed("set-index DOT-PERP 100.5")).contains("is now 100.50", "only closing orders");

        int id = Catalogue.of(cluster.venue()).instrument("DOT-PERP").id();
        List.of(2, 4).forEach(feed -> cluster.venue().as(feed).request(client -> client.indexPrice(id, 10_000)));

        succeed("order buy 1 DOT-PERP 99 --tif ioc");
        assertThat(refusal("set-index DOT-PERP 101")).contains("QuorumAlive", "set-feeds");
    }

    @Test
    void aPriceCeilingIsNamedWhenItIsNearAndCanBeRaisedWhileTrading() {
        succeed("list-instrument MOON-PERP --price 100 --max-price 100 --tick 0.01 --lot 1");
        succeed("set-feeds MOON-PERP --none");
        await(
                "the event",
                () -> risk().json().toString().contains("price_near_ceiling")
                        && risk().number("price_ceiling_percent") == 100);
        assertThat(refusal("set-index MOON-PERP 101")).contains("InvalidPrice");
        assertThat(refusal("set-limits MOON-PERP --max-price 99")).contains("must be from 100.00");

        succeed("set-limits MOON-PERP --max-price 2000");

        assertThat(succeed("set-index MOON-PERP 101")).contains("is now 101.00");
        await("the alert to end", () -> risk().number("price_ceiling_percent") < 50);
        // A spot book's largest order is already worth as much as one may be.
        assertThat(succeed("set-limits ETH-USD --max-price 1000000")).contains("--max-quantity 100000.000");
    }

    /** Last, since another test counts the suspect prices. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aPriceThatConfirmsOnlyPartOfAJumpIsNotCalledTheIndex() {
        succeed("list-instrument ADA-PERP --price 100 --tick 0.01 --lot 1 --index-timeout-ms 600000");
        succeed("set-feeds ADA-PERP --none");
        refusal("set-index ADA-PERP 110");

        assertThat(refusal("set-index ADA-PERP 130")).contains("is now 110.00", "not trusted", "send it again");
        assertThat(succeed("set-index ADA-PERP 130")).contains("The index of ADA-PERP is now 130.00");
    }

    @Test
    void aWildPriceIsHeldAndNamedAndAJumpThatBankruptsIsPaidFor() {
        openTrader(22);
        succeed("deposit 22 2100000 USD --reference margin");
        succeed(
                "list-instrument SOL-PERP --price 100 --tick 0.01 --lot 1 --tier-quantity 1000000 --max-quantity 200000 --index-timeout-ms 600000");
        try (SteadyFeeds feeds = new SteadyFeeds(cluster.venue(), SteadyFeeds.OF_THE_EXAMPLE)) {
            feeds.set("SOL-PERP", "100");
            succeed("order sell 200000 SOL-PERP 100 --session 10");
            succeed("order buy 200000 SOL-PERP 100 --session 22");
        }
        succeed("set-feeds SOL-PERP --none");

        assertThat(refusal("set-index SOL-PERP 1000")).contains("stays at 100.00", "send it again");
        assertThat(succeed("book SOL-PERP")).contains("mark 100.00 (the index is not trusted), open interest 200000");
        await("the event", () -> risk().json().toString().contains("SOL-PERP") && risk().number("suspect_prices") == 1);
        succeed("set-index SOL-PERP 100");

        // The winner leaves while liquidation cannot step in, so whoever is deleveraged has no profit to give up.
        succeed("halt SOL-PERP");
        refusal("set-index SOL-PERP 50");
        succeed("set-index SOL-PERP 50");
        openTrader(29);
        succeed("deposit 29 2100000 USD --reference other-margin");
        try (SteadyFeeds feeds = new SteadyFeeds(cluster.venue(), SteadyFeeds.OF_THE_EXAMPLE)) {
            feeds.set("SOL-PERP", "50");
            succeed("auction SOL-PERP --seconds 600");
            succeed("order buy 200000 SOL-PERP 50 --session 10");
            succeed("order sell 200000 SOL-PERP 50 --session 29");
            succeed("auction SOL-PERP --seconds 1");
            await("the fund to be negative", () -> risk().number("insurance_fund") < 0);
        }
        succeed("delist SOL-PERP");
        assertThatListingItAgainRaisesNoAlarm();
        assertThat(refusal("withdraw 12 100 USD --reference payout")).contains("negative-insurance-fund.md");

        succeed("fund-insurance 10000000 --reference bailout");
        succeed("withdraw 12 100 USD --reference payout");
    }

    @Test
    void theRetentionPeriodIsFourDaysUntilItIsSetWithItsUnit() {
        await("the period", () -> risk().number("retention_seconds") == 4 * 86_400);

        for (String unclear : List.of("7", "0d", "6m", "1.5d", "99999d")) {
            assertThat(refusal("set-retention " + unclear)).contains("PERIOD must be", unclear);
        }
        succeed("set-retention 7d");
        await("the new period", () -> risk().number("retention_seconds") == 7 * 86_400);
    }

    @Test
    void theDefaultCapacityFitsTheDefaultHeapAndALargerOneIsWarnedOfOrRefused() {
        await("the capacity", () -> risk().number("capacity") == 2_000_000 && risk().number("open_orders") > 0);
        assertThat(succeed("status")).doesNotContain("Warning");

        assertThat(refusal("set-capacity 8000000")).contains("heap could not hold");
        succeed("set-capacity 2550000");
        await("the warning", () -> succeed("status").contains("capacity of 2550000 open orders could take"));

        succeed("set-capacity 1");
        assertThat(refusal("order buy 0.01 BTC-USD 59000")).contains("VenueFull");
        assertThat(cluster.venue().query(QueryClient::venue).capacity()).isEqualTo(1);
        succeed("set-capacity 2000000");
    }

    @Test
    void anAccountHasItsOwnLimitOnIcebergs() {
        succeed("open-account 23 --max-icebergs 1");
        succeed("open-session 23 --account 23");
        succeed("deposit 23 100000 USD --reference icebergs");
        succeed("activate 2 --books ETH-USD");

        succeed("order buy 1 ETH-USD 2900 --display 0.1 --session 23");
        assertThat(refusal("order buy 1 ETH-USD 2900 --display 0.1 --session 23"))
                .contains("TooManyIcebergs");
        assertThat(cluster.venue().<Integer>query(client -> client.account(23).maxIcebergs()))
                .isEqualTo(1);
    }

    @Test
    void anEmptyListOfBooksIsNotAllOfThem() {
        assertThat(refusal("activate 1 --books ,")).contains("names no book");
        assertThat(refusal("rollback 1 --books ,")).contains("names no book");
    }

    @Test
    void aRollbackKnowsOfTheSwitchBeforeItAlthoughAFrontEndIsBehind() throws IOException {
        NodeConfig queries = cluster.cluster().node("queries-1");
        try (OldAnswers behind = new OldAnswers(queries.serviceAddress())) {
            int port = queries.port() + behind.port() - queries.serviceAddress().getPort();
            Path file = Files.writeString(
                    cluster.directory().resolve("behind.toml"),
                    Files.readString(cluster.clusterFile())
                            .replace("port = " + queries.port() + "\n", "port = " + port + "\n"));
            succeed("activate 1 --books BTC-PERP");
            assertThat(Shell.on(file, "rollback --books BTC-PERP").output()).contains("nothing to roll back");
            succeed("activate 2 --books BTC-PERP");

            assertThat(Shell.succeed(file, "rollback --books BTC-PERP")).contains("switched to rules 1");
        }
    }

    @Test
    void onlyAnOperatorsNewPasswordGetsASlowHash() {
        openTrader(26);
        succeed("open-session 27 --kind operator");
        succeed("disable-session 26");

        succeed("change-password 26");
        succeed("change-password 27");

        try (Past past = new Past(cluster.cluster())) {
            Core core = past.coreAt(
                    cluster.venue().presentSequence(), (channel, key, number, message, offset, length) -> {});
            assertThat(Credential.isSlow(core.session(26).credential())).isFalse();
            assertThat(Credential.isSlow(core.session(27).credential())).isTrue();
        }
    }

    @Test
    void aClearingFirmIsToldTheBalancesOfItsOwnAccountsAlone() {
        openTrader(32);

        assertThat(succeed("account 11 --session " + ExampleVenue.CLEARING)).contains("Account 11");
        assertThat(refusal("account 32 --session " + ExampleVenue.CLEARING)).contains("NotPermitted");
        assertThat(refusal("account 999 --session " + ExampleVenue.CLEARING)).contains("NotPermitted");
    }

    @Test
    void onlyAnOperatorIsToldASessionsKind() {
        assertThatThrownBy(() -> cluster.venue().as(ExampleVenue.BOB).query(client -> client.sessionKind(1)))
                .hasMessageContaining("NotPermitted");
        for (int unknown : new int[] {-1, 0, 999, Integer.MAX_VALUE}) {
            assertThatThrownBy(() -> cluster.venue().query(client -> client.sessionKind(unknown)))
                    .hasMessageContaining("InvalidField");
        }
    }

    private void assertThatListingItAgainRaisesNoAlarm() {
        succeed("list-instrument SOL-PERP --price 100 --tick 0.01 --lot 1");
        long alarms = suspectIndexEvents();
        Await.pause(Duration.ofSeconds(3));
        assertThat(suspectIndexEvents()).isPositive().isEqualTo(alarms);
        succeed("delist SOL-PERP");
    }

    private long suspectIndexEvents() {
        return risk().json().path("events").findValuesAsText("kind").stream()
                .filter("suspect_index"::equals)
                .count();
    }

    private void openTrader(int id) {
        succeed("open-account " + id);
        succeed("open-session " + id + " --account " + id);
    }

    private NodeStatus risk() {
        return cluster.cluster().status(cluster.cluster().node("risk-1"));
    }

    private String succeed(String command) {
        String output = Shell.succeed(cluster.directory(), command);
        awaitRisk();
        return output;
    }

    private String refusal(String command) {
        Shell.Result result = Shell.on(cluster.directory(), command);
        assertThat(result.status()).as(result.output()).isNotZero();
        awaitRisk();
        return result.output();
    }

    /** The next command may look up what this one did. */
    private void awaitRisk() {
        long sequence =
                cluster.cluster().status(cluster.cluster().node("relay-1")).sequence();
        await("the risk replica", () -> risk().number("certified") >= sequence);
    }

    private static void await(String what, BooleanSupplier done) {
        Await.until(what, PATIENCE, () -> Await.unless(done.getAsBoolean(), "not yet"));
    }
}
