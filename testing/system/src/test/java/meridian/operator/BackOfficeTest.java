package meridian.operator;

import static meridian.operator.OfficeDesk.money;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.operator.OfficeDesk.Answer;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.office.http.OfficeServer;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.MasterKeyFile;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** A venue's own systems at two servers of the HTTP API, and its staff with CSV files. Each test has its own accounts. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BackOfficeTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int HOLDING = 7;
    private static final String HEADER = "kind,account,amount,asset,reference\n";

    private final List<OfficeServer> servers = new ArrayList<>();
    private Path home;
    private LocalCluster cluster;
    private int firstPort;
    private OfficeDesk first;
    private OfficeDesk second;

    @BeforeAll
    void start(@TempDir Path directory) {
        home = directory;
        ClusterLayout layout = new ClusterLayout(directory.resolve("cluster"))
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.RISK, NodeRole.SNAPSHOTTER), 1)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1)
                .nodes(NodeRole.HISTORY, 1);
        cluster = LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        ExampleVenue.seed(cluster.venue());
        if (!MasterKeyFile.beside(cluster.clusterFile()).exists()) {
            succeed("api-key init");
        }
        succeed("open-account " + HOLDING);
        succeed("kill-switch " + HOLDING);
        firstPort = serve(HOLDING);
        first = new OfficeDesk(firstPort, staff(40, "custody,members"));
        second = new OfficeDesk(serve(HOLDING), staff(41, "custody,members"));
    }

    @AfterAll
    void stop() {
        servers.forEach(OfficeServer::close);
        cluster.close();
    }

    @Test
    void aSignUpThatIsRepeatedAtAnotherServerGivesTheSameAccountAndKey() {
        Answer made = first.post("/accounts", "ann", "{\"rights\":\"trade\"}");
        Answer again = second.post("/accounts", "ann", "{\"rights\":\"trade\"}");

        assertThat(List.of(made.status(), again.status())).containsExactly(201, 200);
        assertThat(List.of("account", "key", "secret"))
                .allMatch(field -> again.text(field).equals(made.text(field)));
        assertThat(first.post("/accounts", "ann", "{}").text("code")).isEqualTo("KeyConflict");
        assertThat(first.post("/accounts", "ben", "{}").text("account")).isNotEqualTo(made.text("account"));

        String keys = "/accounts/" + made.text("account") + "/keys";
        assertThat(first.post(keys, "ann", "").status()).isEqualTo(201);
        assertThat(first.call("DELETE", "/keys/" + made.text("key"), "x", "").status())
                .isEqualTo(200);
        assertThat(first.get(keys).body().findValuesAsText("revoked")).containsExactlyInAnyOrder("true", "false");
        assertThat(first.post("/accounts", "ann", "{\"rights\":\"trade\"}")
                        .body()
                        .has("secret"))
                .isFalse();
    }

    @Test
    void staffCanDoOnlyWhatTheirRolesAllow() {
        int account = signUp("cat", "10");
        first.post("/withdrawals", "cat-out", money(account, "4"));
        OfficeDesk custodian = new OfficeDesk(firstPort, staff(42, "custody"));
        OfficeDesk registrar = new OfficeDesk(firstPort, staff(43, "members"));

        assertThat(custodian.post("/accounts", "cat", "{}").status())
                .as("a repeat has the secret")
                .isEqualTo(403);
        assertThat(registrar.post("/deposits", "cat-2", money(account, "1")).status())
                .isEqualTo(403);
        assertThat(registrar.post("/withdrawals/cat-out/approve", "x", "").status())
                .isEqualTo(403);
        assertThat(new OfficeDesk(firstPort, "40:wrong").get("/events").status())
                .isEqualTo(401);
        assertThat(new OfficeDesk(firstPort, "11:" + cluster.passwords().of(11))
                        .get("/events")
                        .status())
                .isEqualTo(403);

        succeed("disable-session 42");
        assertThat(custodian.post("/deposits", "cat-3", money(account, "1")).status())
                .isEqualTo(401);
        assertThat(custodian.get("/events").status()).isEqualTo(401);
        assertThat(balance(account)).isEqualByComparingTo("6");
    }

    @Test
    void aDepositIsBookedOnceByWhicheverWayItComes() throws IOException {
        int account = signUp("dan", "10");

        assertThat(second.post("/deposits", "dan-in", money(account, "10")).text("repeated"))
                .isEqualTo("true");
        assertThat(first.post("/deposits", "dan-in", money(account, "11")).status())
                .isEqualTo(409);
        assertThat(load("transfers", HEADER + "deposit," + account + ",10,USD,dan-in")
                        .output())
                .contains("before: 1.");
        assertThat(List.of(
                        money(account, "-1"), money(account, "1e3"), money(account, "0.0000001"), "{\"amout\":1}", "["))
                .allMatch(body -> first.post("/deposits", "dan-2", body).status() == 400);
        assertThat(first.post("/deposits", "end:000011:out", money(account, "1"))
                        .status())
                .isEqualTo(400);
        assertThat(first.post("/deposits", "dan-2", money(HOLDING, "1")).text("code"))
                .isEqualTo("NotACustomer");
        assertThat(balance(account)).isEqualByComparingTo("10");
    }

    @Test
    void heldMoneyCannotBeSpentAndAFreezeStopsItsApproval() {
        int account = signUp("eve", "10");
        assertThat(first.post("/withdrawals", "eve/1", money(account, "7")).text("state"))
                .isEqualTo("held");
        assertThat(first.post("/withdrawals", "eve/2", money(account, "7")).text("code"))
                .isEqualTo("InsufficientFunds");

        succeed("freeze " + account);
        assertThat(first.post("/withdrawals/eve%2F1/approve", "x", "").text("code"))
                .isEqualTo("WithdrawalsFrozen");
        succeed("freeze --all");
        assertThat(first.post("/withdrawals/eve%2F1/cancel", "x", "").text("state"))
                .isEqualTo("cancelling");
        assertThat(balance(account)).isEqualByComparingTo("10");
        succeed("freeze --all --release");

        assertThat(first.post("/withdrawals/eve%2F1/cancel", "x", "").text("state"))
                .isEqualTo("cancelled");
        assertThat(first.post("/withdrawals/eve%2F1/approve", "x", "").text("code"))
                .isEqualTo("AlreadyDecided");
        assertThat(balance(account)).isEqualByComparingTo("10");
    }

    @Test
    void aLateCopyOfAHoldThatWasRefusedHoldsNothing() {
        int account = signUp("lea", "10");
        assertThat(first.post("/withdrawals", "lea-out", money(account, "15")).text("code"))
                .isEqualTo("InsufficientFunds");
        first.post("/deposits", "lea-more", money(account, "10"));

        Answer late = second.post("/withdrawals", "lea-out", money(account, "15"));

        assertThat(List.of(late.status(), late.text("code"))).containsExactly(422, "AlreadyRefused");
        assertThat(second.get("/withdrawals/lea-out").status()).isEqualTo(404);
        Shell.Result reference = Shell.on(cluster.directory(), "reference lea-out");
        assertThat(reference.output()).contains("no transfer with the reference");
        assertThat(reference.status()).isEqualTo(1);
        assertThat(balance(account)).isEqualByComparingTo("20");
        assertThat(eventsSoFar())
                .noneMatch(event -> event.path("reference").asText().contains("lea-out"));
    }

    @Test
    void aWithdrawalIsBookedOnceByWhicheverWayItComes() throws IOException {
        int account = signUp("hal", "10");
        first.post("/withdrawals", "hal-1", money(account, "3"));
        first.post("/withdrawals/hal-1/approve", "x", "");

        assertThat(succeed("reference hal-1")).contains("from account " + account, "has as approved");
        assertThat(Shell.on(cluster.directory(), "withdraw " + account + " 3 USD --reference hal-1")
                        .output())
                .contains("nothing was moved");
        String rows = "withdrawal,%1$d,3,USD,hal-1\nwithdrawal,%1$d,2,USD,hal-2".formatted(account);
        assertThat(load("transfers", HEADER + rows).output()).contains("row 2: nothing was moved", "booked: 1.");
        assertThat(first.post("/withdrawals", "hal-2", money(account, "2")).status())
                .isEqualTo(409);
        assertThat(balance(account)).isEqualByComparingTo("5");
    }

    @Test
    void nothingIsHeldInAnAccountThatCanTrade() {
        int account = signUp("ida", "10");
        OfficeDesk misled = new OfficeDesk(serve(ExampleVenue.BOB), staff(45, "custody"));

        assertThat(OfficeDesk.send(misled.request("POST", "/withdrawals", "ida-out", money(account, "1")))
                        .text("message"))
                .contains("kill-switch");
        assertThat(balance(account)).isEqualByComparingTo("10");
    }

    @Test
    void evenByAProgramThatAsksNobody() {
        int account = signUp("kim", "10");
        first.post("/withdrawals", "kim-held", money(account, "3"));

        assertThatThrownBy(
                        () -> cluster.venue().request(operator -> operator.withdraw(account, 1, 3_000_000, "kim-held")))
                .hasMessageContaining("ReferenceConflict");
        assertThat(balance(account)).isEqualByComparingTo("7");
    }

    @Test
    void aHoldWhoseServerDiedHalfWayCanBeFinished() {
        int account = signUp("fay", "10");
        succeed("withdraw " + account + " 3 USD --reference hold:fay-out");

        assertThat(Await.found(
                                "the hold",
                                PATIENCE,
                                "it is unknown",
                                () -> Optional.of(second.get("/withdrawals/fay-out"))
                                        .filter(answer -> answer.status() == 200))
                        .text("state"))
                .isEqualTo("holding");
        assertThat(second.post("/withdrawals/fay-out/approve", "x", "").text("state"))
                .isEqualTo("approved");
        assertThat(balance(account)).isEqualByComparingTo("7");
    }

    @Test
    void aSpentDepositIsReversedOnceAtTheVenuesCost() {
        int account = signUp("joy", "900000");
        first.post("/withdrawals", "joy-out", money(account, "600000"));

        Answer refused = first.post("/deposits/joy-in/reverse", "x", "");
        assertThat(refused.text("message")).contains("cost the venue 600000", "account 0");
        first.post("/deposits", "for-joy", money(0, "600000"));
        assertThat(second.post("/deposits/joy-in/reverse", "x", "").text("code"))
                .isEqualTo("AlreadyRefused");
        Answer reversed = first.post("/deposits/joy-in/reverse", "x", "{\"attempt\":2}");
        Answer again = second.post("/deposits/joy-in/reverse", "y", "");

        assertThat(List.of(reversed.text("repeated"), again.text("repeated"))).containsExactly("false", "true");
        assertThat(new BigDecimal(again.text("venueLoss"))).isEqualByComparingTo("600000");
        assertThat(balance(account)).isZero();
        assertThat(first.post("/deposits/never/reverse", "x", "").status()).isEqualTo(404);
        assertThat(first.post("/deposits/held:%06d:joy-out/reverse".formatted(account), "x", "")
                        .status())
                .isEqualTo(400);
        assertThat(eventsSoFar())
                .filteredOn(event -> event.path("reference").asText().equals("joy-in"))
                .extracting(event -> event.get("kind").asText())
                .containsExactly("Deposit", "ReversalLoss", "DepositReversal");
    }

    @Test
    void anAdministratorBustsATradeOnce() {
        int account = signUp("ivy", "1000");
        succeed("open-session 46 --account " + account);
        succeed("open-session 47 --kind operator");
        Shell.succeedInTime(cluster.directory(), "order buy 0.1 ETH-USD --session 46");
        JsonNode fill = eventsSoFar().stream()
                .filter(event -> event.path("account").asInt() == account)
                .findFirst()
                .orElseThrow();
        String execution = fill.get("execution").asText();
        String path = "/executions/" + execution + "/bust";
        String which = "{\"sequence\":" + fill.get("sequence") + ",\"account\":%d}";
        OfficeDesk administrator =
                new OfficeDesk(firstPort, "47:" + cluster.passwords().of(47));

        assertThat(first.post(path, "x", which.formatted(account)).status()).isEqualTo(403);
        assertThat(administrator.post(path, "x", which.formatted(HOLDING)).status())
                .isEqualTo(404);
        assertThat(administrator.post(path, "x", which.formatted(account)).text("repeated"))
                .isEqualTo("false");
        assertThat(administrator.post(path, "x", which.formatted(account)).text("repeated"))
                .isEqualTo("true");

        assertThat(balance(account)).isEqualByComparingTo("1000");
        assertThat(eventsSoFar())
                .filteredOn(event -> event.path("liquidity").asText().equals("Bust")
                        || (event.path("kind").asText().equals("Bust")
                                && event.get("reference").asText().equals(execution)))
                .hasSize(4);
    }

    @Test
    void aFileNamesItsBadRowsAndPaysNothingTwice() throws IOException {
        assertThat(load("accounts", "account\n501\n11").output()).contains("opened: 1.", "as they are: 1.");
        Shell.Result malformed = load("transfers", HEADER + "deposit,501,5,USD,f-1\ndeposit,501,five,USD,f-2");
        assertThat(malformed.output()).contains("row 3: the amount 'five'", "nothing was loaded");

        String file = HEADER + "deposit,501,5,USD,f-1\ndeposit,900000,5,USD,f-2\nwithdrawal,501,2,USD,f-3";
        Shell.Result loaded = load("transfers", file);
        assertThat(loaded.status()).isEqualTo(1);
        assertThat(loaded.output()).contains("row 3: nothing was moved: there is no account 900000", "booked: 2.");
        assertThat(load("transfers", file).output()).contains("booked: 0. Booked before: 2. Refused: 1.");
        assertThat(balance(501)).isEqualByComparingTo("3");
    }

    @Test
    void aRateLimitOnlySlowsALoad() throws IOException {
        succeed("open-account 601");
        succeed("open-session 44 --kind operator --orders-per-second 200 --burst 3");
        String rows = IntStream.range(0, 20)
                .mapToObj(row -> "deposit,601,5,USD,slow-in-" + row + "\nwithdrawal,601,5,USD,slow-out-" + row + "\n")
                .collect(Collectors.joining());

        assertThat(load("transfers --as 44", HEADER + rows).output())
                .contains("booked: 40. Booked before: 0. Refused: 0.");
    }

    @Test
    void andLetsNoRowOvertakeAnother() throws IOException {
        int account = signUp("lou", "1");
        succeed("open-session 48 --kind operator --orders-per-second 10000 --burst 100");
        String rows = IntStream.range(0, 2_000)
                .mapToObj(row ->
                        "deposit,%2$d,9,USD,in%1$dx\nwithdrawal,%2$d,9,USD,all%1$dx\nwithdrawal,%2$d,8,USD,late%1$dx\n"
                                .formatted(row, account))
                .collect(Collectors.joining());

        assertThat(load("transfers --as 48", HEADER + rows).output().lines())
                .filteredOn(line -> line.contains(", row "))
                .extracting(line -> Integer.parseInt(line.replaceAll(".*, row ([0-9]+):.*", "$1")))
                .isEqualTo(
                        IntStream.range(0, 2_000).mapToObj(row -> 4 + 3 * row).toList());
    }

    @Test
    void theOriginalOfAReferenceThatASpreadsheetHasCutPaysNothingMore() throws IOException {
        int account = signUp("max", "1");
        String row = "deposit," + account + ",5,USD,";
        load("transfers", HEADER + row + "2027010800004710");

        assertThat(load("transfers", HEADER + row + "2027010800004711").output())
                .contains("row 2: nothing was moved", "'2027010800004710'");
        assertThat(Shell.on(cluster.directory(), "deposit " + account + " 5 USD --reference 2027010800004711")
                        .output())
                .contains("nothing was moved");
        assertThat(balance(account)).isEqualByComparingTo("6");

        String counter = HEADER + row + "2027010800004720\n" + row + "2027010800004721";
        assertThat(load("transfers", counter).output()).contains("booked: 2.");
        assertThat(load("transfers", counter).output()).contains("before: 2.");
        first.post("/deposits", "2027010800004730", money(account, "5"));
        assertThat(second.post("/deposits", "2027010800004731", money(account, "5"))
                        .status())
                .isEqualTo(201);

        load("transfers", HEADER + row + "2027010800004746");
        assertThat(load("transfers", HEADER + row + "2027010800004750").output())
                .contains("Refused: 1.");
        first.post("/withdrawals", "2027010800004760", money(account, "5"));
        assertThat(load("transfers", HEADER + row.replace("deposit", "withdrawal") + "2027010800004763")
                        .output())
                .contains("Refused: 1.");
    }

    @Test
    void noOtherTransferTakesTheReferenceOfAHoldsStep() {
        int account = signUp("ned", "10");
        first.post("/withdrawals", "ned-out", money(account, "4"));
        String end = "end:%06d:ned-out".formatted(account);

        assertThat(first.post("/withdrawals", end, money(account, "99")).status())
                .isEqualTo(400);
        assertThat(Shell.on(cluster.directory(), "deposit 12 1 USD --reference " + end)
                        .output())
                .contains("kept for withdrawals");
        assertThat(first.post("/withdrawals/ned-out/approve", "x", "").text("state"))
                .isEqualTo("approved");
    }

    @Test
    void aHoldThatWasRefusedForItsAssetStaysRefused() {
        int account = signUp("ola", "1");
        String coins = money(account, "5").replace("USD", "OLA");
        assertThat(first.post("/withdrawals", "ola-out", coins).text("code")).isEqualTo("UnknownAsset");
        succeed("list-asset OLA 6");
        succeed("deposit " + account + " 5 OLA --reference ola-coins");
        balance(account);

        assertThat(first.post("/withdrawals", "ola-out", coins).text("code")).isEqualTo("AlreadyRefused");
    }

    @Test
    void soDoesAnyOtherChangeUntilANewAttempt() {
        String deposit = money(88_000, "10");
        assertThat(first.post("/deposits", "quin-in", deposit).text("code")).isEqualTo("UnknownAccount");
        succeed("open-account 88000");
        assertThat(second.post("/deposits", "quin-in", deposit).text("code")).isEqualTo("AlreadyRefused");
        assertThat(second.post("/deposits", "quin-in", money(88_000, "10.00").replace("USD", "usd"))
                        .text("code"))
                .isEqualTo("AlreadyRefused");
        assertThat(second.post("/deposits", "quin-in", again(deposit)).status()).isEqualTo(201);

        String hold = money(88_000, "15");
        assertThat(first.post("/withdrawals", "quin-out", hold).status()).isEqualTo(422);
        first.post("/deposits", "quin-more", deposit);
        assertThat(first.post("/withdrawals", "quin-out", money(88_000, "15.00"))
                        .text("code"))
                .isEqualTo("AlreadyRefused");
        assertThat(first.post("/withdrawals", "quin-out", again(hold)).text("state"))
                .isEqualTo("held");

        succeed("freeze 88000");
        balance(88_000);
        assertThat(first.post("/withdrawals/quin-out/approve", "x", "").text("code"))
                .isEqualTo("WithdrawalsFrozen");
        succeed("freeze 88000 --release");
        balance(88_000);
        assertThat(first.post("/withdrawals/quin-out/approve", "x", "").text("code"))
                .isEqualTo("AlreadyRefused");
        assertThat(first.post("/withdrawals/quin-out/approve", "y", "").text("state"))
                .isEqualTo("approved");
    }

    private static String again(String body) {
        return body.replace("}", ",\"attempt\":2}");
    }

    @Test
    void aCancelledHoldRepaysWhatItHasHiddenFromAReversal() {
        int account = signUp("ray", "1000");
        first.post("/deposits", "for-ray", money(0, "1000"));
        first.post("/withdrawals", "ray-out", money(account, "1000"));
        first.post("/deposits/ray-in/reverse", "x", "");

        assertThat(first.post("/withdrawals/ray-out/approve", "x", "").text("code"))
                .isEqualTo("LossUnpaid");
        assertThat(first.post("/withdrawals/ray-out/cancel", "x", "").text("state"))
                .isEqualTo("cancelled");

        assertThat(balance(account)).isZero();
        assertThat(first.post("/deposits/for-ray/reverse", "x", "").status()).isEqualTo(200);
        List<JsonNode> events = eventsSoFar();
        assertThat(sum(events, "to", account)).isEqualByComparingTo(sum(events, "from", account));
    }

    @Test
    void aRequestThatGets401HasDoneNothing() {
        int account = signUp("pam", "1000");
        succeed("open-session 49 --kind operator --roles custody --orders-per-second 0");
        OfficeDesk leaving =
                new OfficeDesk(firstPort, "49:" + cluster.passwords().of(49));
        AtomicInteger keys = new AtomicInteger();
        List<CompletableFuture<String>> refused = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> Stream.generate(() -> "pam-" + keys.incrementAndGet())
                                .filter(key -> OfficeDesk.send(leaving.request(
                                                        "POST", "/withdrawals", key, money(account, "0.001")))
                                                .status()
                                        == 401)
                                .findFirst()
                                .orElseThrow(),
                        work -> new Thread(work).start()))
                .limit(16)
                .toList();
        Await.found("holds", PATIENCE, "too few", () -> Optional.of(keys.get()).filter(count -> count > 48));

        succeed("disable-session 49");
        refused.forEach(CompletableFuture::join);
        balance(account);

        assertThat(refused)
                .allMatch(key -> first.get("/withdrawals/" + key.join()).status() == 404);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void throughAFailoverEachWithdrawalEndsOneWayAndTheStreamHasEverything() {
        int account = signUp("gus", "100");
        Shell.succeedInTime(cluster.directory(), "order sell 0.01 BTC-USD 60000 --session 12");
        Shell.succeedInTime(cluster.directory(), "order buy 0.01 BTC-USD 60000 --session 11");
        List<JsonNode> events = new ArrayList<>();
        String cursor = read(first, "", events);
        int approved = 0;
        for (int round = 0; round < 10; round++) {
            String path = "/withdrawals/gus-" + round;
            first.post("/withdrawals", "gus-" + round, money(account, "1"));
            var approval = CompletableFuture.supplyAsync(() -> first.post(path + "/approve", "x", ""));
            var cancel = CompletableFuture.supplyAsync(() -> Await.found(
                    "the hold",
                    PATIENCE,
                    "it is unknown",
                    () -> Optional.of(second.post(path + "/cancel", "x", ""))
                            .filter(answer -> answer.status() != 404)));
            if (round == 5) {
                cluster.process(cluster.cluster().awaitLeader(PATIENCE).node().name())
                        .kill();
            }
            assertThat(List.of(approval.join().status(), cancel.join().status()))
                    .containsExactlyInAnyOrder(200, 409);
            approved += approval.join().status() == 200 ? 1 : 0;
        }
        assertThat(succeed("reconcile")).contains("no difference");
        long end = cluster.venue().presentSequence();
        while (Long.parseLong(cursor.split("-", -1)[1]) < end) {
            cursor = read(second, "&after=" + cursor, events);
        }

        assertThat(balance(account)).isEqualByComparingTo(BigDecimal.valueOf(100 - approved));
        assertThat(sum(events, "to", account).subtract(sum(events, "from", account)))
                .isEqualByComparingTo(balance(account));
        assertThat(sum(events, "to", HOLDING).subtract(sum(events, "from", HOLDING)))
                .isEqualByComparingTo(balance(HOLDING));
        assertThat(events).extracting(event -> event.get("sequence").asLong()).isSorted();
        assertThat(events)
                .doesNotHaveDuplicates()
                .anyMatch(event -> event.get("type").asText().equals("fill"));
    }

    private List<JsonNode> eventsSoFar() {
        long end = cluster.venue().presentSequence();
        List<JsonNode> events = new ArrayList<>();
        String cursor = read(first, "", events);
        while (Long.parseLong(cursor.split("-", -1)[1]) < end) {
            cursor = read(first, "&after=" + cursor, events);
        }
        return events;
    }

    private static String read(OfficeDesk desk, String after, List<JsonNode> events) {
        Answer page = desk.get("/events?limit=7&wait=1" + after);
        page.body().get("events").forEach(events::add);
        return page.text("next");
    }

    private static BigDecimal sum(List<JsonNode> events, String side, int account) {
        return events.stream()
                .filter(event -> event.path(side).asInt() == account)
                .map(event -> new BigDecimal(event.get("amount").asText()))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private int signUp(String name, String deposit) {
        int account = first.post("/accounts", name, "{}").body().get("account").asInt();
        assertThat(first.post("/deposits", name + "-in", money(account, deposit))
                        .status())
                .isIn(200, 201);
        return account;
    }

    private BigDecimal balance(int account) {
        long now = cluster.venue().presentSequence();
        JsonNode body = Await.found(
                "a fresh answer",
                PATIENCE,
                "it is old",
                () -> Optional.of(first.get("/accounts/" + account).body())
                        .filter(answer -> answer.get("sequence").asLong() >= now));
        return new BigDecimal(body.at("/balances/0/balance").asText("0"));
    }

    private Shell.Result load(String command, String text) throws IOException {
        return Shell.on(cluster.directory(), "load-" + command + " " + Files.writeString(home.resolve("a.csv"), text));
    }

    private int serve(int holdingAccountId) {
        OfficeServer server = OfficeDesk.serverOf(cluster, holdingAccountId);
        servers.add(server);
        return OfficeDesk.start(server);
    }

    private String staff(int sessionId, String roles) {
        succeed("open-session " + sessionId + " --kind operator --roles " + roles);
        return sessionId + ":" + cluster.passwords().of(sessionId);
    }

    private String succeed(String command) {
        return Shell.succeed(cluster.directory(), command);
    }
}
