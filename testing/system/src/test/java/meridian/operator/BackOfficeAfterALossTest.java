package meridian.operator;

import static meridian.operator.OfficeDesk.money;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import meridian.operator.OfficeDesk.Answer;
import meridian.operator.cluster.Await;
import meridian.operator.office.Clerk;
import meridian.operator.office.Errand;
import meridian.operator.office.NewAccount;
import meridian.operator.office.http.OfficeServer;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.MasterKeyFile;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** A restore loses the last changes that the back office has confirmed, and the venue's systems repeat them. */
class BackOfficeAfterALossTest extends BackupScene {
    private static final int HOLDING = 7;
    private static final int STAFF = 40;

    @Test
    void noWithdrawalIsPaidTwiceAndNoRevokedKeyComesBack() {
        open();
        Answer kept;
        Answer lost;
        try (OfficeServer server = OfficeDesk.serverOf(cluster, HOLDING)) {
            OfficeDesk desk = deskAt(server);
            kept = desk.post("/accounts", "ann", "{}");
            desk.post("/withdrawals", "paid", money(ExampleVenue.ALICE, "900"));
            desk.post("/withdrawals", "waiting", money(ExampleVenue.ALICE, "50"));
            desk.post("/deposits", "recalled", money(ExampleVenue.BOB, "10"));
            assertThat(desk.post("/deposits/recalled/reverse", "x", "").status())
                    .isEqualTo(200);
            backUp();

            assertThat(desk.post("/withdrawals/paid/approve", "x", "").text("state"))
                    .isEqualTo("approved");
            lost = desk.post("/accounts", "ben", "{}");
            assertThat(desk.call("DELETE", "/keys/" + lost.text("key"), "x", "").status())
                    .isEqualTo(200);
        }
        restore();

        try (OfficeServer server = OfficeDesk.serverOf(cluster, HOLDING)) {
            OfficeDesk desk = deskAt(server);
            SoftAssertions softly = new SoftAssertions();
            softly.assertThat(desk.post("/deposits/recalled/reverse", "x", "").text("repeated"))
                    .isEqualTo("true");
            softly.assertThat(succeed("reference recalled")).contains("taken back");
            softly.assertThat(desk.post("/withdrawals/paid/cancel", "x", "").status())
                    .isEqualTo(410);
            reopen();
            softly.assertThat(desk.post("/withdrawals/paid/cancel", "x", "").status())
                    .isEqualTo(410);
            softly.assertThat(desk.post("/withdrawals/paid/approve", "x", "").text("state"))
                    .isEqualTo("approved");
            softly.assertThat(desk.post("/withdrawals/waiting/cancel", "x", "{\"unpaid\":true}")
                            .text("state"))
                    .isEqualTo("cancelled");
            desk.post("/withdrawals", "later", money(ExampleVenue.ALICE, "5"));
            softly.assertThat(desk.post("/withdrawals/later/cancel", "x", "").text("state"))
                    .isEqualTo("cancelled");

            desk.post("/account-numbers", "x", "{\"highest\":" + lost.text("account") + "}");
            Answer again = desk.post("/accounts", "ben", "{}");
            softly.assertThat(again.text("secret")).isNotEmpty().isNotEqualTo(lost.text("secret"));
            softly.assertThat(desk.post("/accounts", "ben", "{}").text("key")).isEqualTo(again.text("key"));
            softly.assertThat(desk.post("/accounts", "ann", "{}").text("key")).isEqualTo(kept.text("key"));
            softly.assertAll();
        }
    }

    @Test
    void aServerThatLivesThroughItUsesNothingThatItHasReadBefore() {
        open();
        succeed("open-account 999999");
        succeed("open-session 41 --kind operator --roles members");
        try (OfficeServer server = OfficeDesk.serverOf(cluster, HOLDING);
                Clerk clerk =
                        new Clerk(cluster.cluster(), 41, cluster.passwords().of(41), new AtomicLong())) {
            OfficeDesk desk = deskAt(server);
            backUp();
            succeed("list-asset DOGE 8");
            succeed("deposit 12 5 DOGE --reference chain-1");
            Await.found(
                    "the deposit",
                    Duration.ofMinutes(2),
                    "it is not shown",
                    () -> Optional.of(desk.get("/accounts/12"))
                            .filter(answer -> answer.body().toString().contains("DOGE")));
            Errand waiting = new Errand(clerk);
            assertThat(waiting.losses()).isEmpty();

            restore();
            reopen();
            succeed("list-asset WBTC 8");
            succeed("list-asset DOGE 8");

            SoftAssertions softly = new SoftAssertions();
            softly.assertThatThrownBy(() -> waiting.carryOut(new NewAccount(500, 0, 1, 0)))
                    .hasMessageContaining("another timeline");
            softly.assertThat(succeed("open-account 500")).contains("500");
            Await.found(
                    "the listing",
                    Duration.ofMinutes(2),
                    "it is not shown",
                    () -> Optional.of(desk.post(
                                    "/deposits", "chain-2", money(11, "1000").replace("USD", "DOGE")))
                            .filter(answer -> answer.status() < 300));
            softly.assertThat(succeed("reference chain-2")).contains("DOGE");

            desk.post("/account-numbers", "x", "{\"highest\":600}");
            softly.assertThat(desk.post("/accounts", "ann", "{}").text("account"))
                    .isEqualTo("602");
            desk.post("/account-numbers", "x", "{\"highest\":700}");
            softly.assertThat(desk.post("/accounts", "ben", "{}").text("account"))
                    .isEqualTo("702");
            softly.assertAll();
        }
    }

    private void open() {
        create(layout());
        form();
        if (!MasterKeyFile.beside(cluster.clusterFile()).exists()) {
            succeed("api-key init");
        }
        succeed("open-account " + HOLDING);
        succeed("kill-switch " + HOLDING);
        succeed("open-session " + STAFF + " --kind operator --roles custody,members");
    }

    private void backUp() {
        succeed("snapshot");
        succeed("backup --to " + home.resolve("backup"));
    }

    /** It ends once queries show the new timeline. */
    private void restore() {
        cluster.config().nodes().forEach(node -> cluster.wipe(node.name()));
        succeed("restore --from " + home.resolve("backup"));
        startAll();
        long now = cluster.venue().presentSequence();
        assertThat(cluster.venue()
                        .query(client -> client.atLeast(now).reference())
                        .timelines()
                        .newestAfterLoss())
                .isPresent();
    }

    private OfficeDesk deskAt(OfficeServer server) {
        return new OfficeDesk(
                OfficeDesk.start(server), STAFF + ":" + cluster.passwords().of(STAFF));
    }
}
