package meridian.operator;

import static meridian.operator.venue.ExampleVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import meridian.operator.console.Console;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Passwords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The layout of {@code meridian up} under faults. What the banner says is checked by sending the orders. */
class ConsoleFaultsTest {
    private static final Launch LAUNCH = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");
    private static final String HEALTHY = "^Trading: all 12 nodes are ready$";
    private static final String SPOT = "order buy 0.01 BTC-USD";
    private static final String PERPETUAL = "order buy 0.01 BTC-PERP";
    private static final List<String> BOOKS = List.of("BTC-USD", "ETH-USD", "BTC-PERP", "ETH-PERP");

    private Browser page;
    private LocalCluster cluster;

    @Test
    void thePageSaysWhatTheVenueWouldDo(@TempDir Path directory) throws Exception {
        try (Browser browser = new Browser();
                LocalCluster local = LocalCluster.create(Layout.COMPACT.withTwoFrontEnds(directory), node -> LAUNCH)) {
            page = browser;
            cluster = local;
            cluster.form(Set.of());
            cluster.awaitReady(Duration.ofMinutes(3));
            ExampleVenue.seed(cluster.venue());
            page.open(Console.address(cluster.config()));

            showsTheOutcomeOfAnAction();
            namesTheBooksWithoutAPrice();
            showsAPerpetualsMarkAndOpenInterest();
            namesTheBooksThatAreHalted();
            findsTheTradesThatARestartedReplicaLacks();
            spotTradesWithoutRiskReplicas();
            fitsTheScreen();
            listsOtherAddresses();
            neverShowsAnotherBooksPrices();
            knowsNothingOfDeadNodes();
        }
    }

    private void showsTheOutcomeOfAnAction() {
        String password = cluster.passwords().of(Passwords.FIRST_OPERATOR);
        disable(ALICE, "guess");
        page.await("timeline", "action error\t.*disable-session: .*the password is wrong");
        assertThat(page.text("timeline")).doesNotContain("session disabled");
        page.run("getSelection().selectAllChildren(document.querySelector('#timeline td:last-child'))");
        Object selected = page.run("return getSelection().toString()");
        meridian("snapshot");
        page.awaitChange("timeline");
        assertThat(page.run("return getSelection().toString()"))
                .isNotEqualTo("")
                .isEqualTo(selected);

        disable("9e4", password);
        page.await("session-result", "^there is no session 90000$");
        disable(ALICE, "пароль");
        page.await("session-result", "^A password is printable ASCII");
        disable(12, password);
        page.await("timeline", "session disabled\t.*session 12");
    }

    private void disable(Object sessionId, String password) {
        page.type("session", sessionId);
        page.type("password", password);
        page.click("disable");
    }

    private void namesTheBooksWithoutAPrice() {
        page.await("verdict", "^Trading in part. Only closing orders, .* price: BTC-PERP and ETH-PERP$");
        assertThat(outputOf(PERPETUAL)).containsAnyOf("NoPriceQuorum", "StaleIndex");
        page.await("timeline", "no price quorum");

        cluster.indexFeed().start(LAUNCH, List.of());
        page.await("verdict", HEALTHY);
        meridian(PERPETUAL);
        page.await("timeline", "price quorum back\t.*BTC-PERP");
    }

    private void showsAPerpetualsMarkAndOpenInterest() {
        page.choose("instrument", "BTC-PERP");
        page.await("perpetual", "^Mark [\\d.]+, open interest 0.010*$");
        page.choose("instrument", "BTC-USD");
    }

    private void namesTheBooksThatAreHalted() {
        meridian("halt ETH-USD");
        page.await("verdict", "^Trading in part. Halted: ETH-USD$");
        BOOKS.stream().filter(book -> !book.equals("ETH-USD")).forEach(book -> meridian("halt " + book));
        page.await("verdict", "^Not trading: no book is open");
        assertThat(outputOf(SPOT)).contains("InstrumentNotOpen");
        BOOKS.forEach(book -> meridian("resume " + book));
        page.await("verdict", HEALTHY);
    }

    private void findsTheTradesThatARestartedReplicaLacks() {
        meridian(SPOT);
        meridian("snapshot");
        cluster.process("matching-1").kill();
        page.await("verdict", "but not matching-1. Losing matching-2 or matching-3 would stop trading$");

        cluster.start("matching-1");
        page.await("timeline", "back\t\tmatching-1");
        page.open(Console.address(cluster.config()));
        page.await("trades", "^60030.00\t0.01000000");
    }

    private void spotTradesWithoutRiskReplicas() {
        page.open(Console.addresses(cluster.config()).get(2));
        cluster.process("risk-1").kill();
        page.await("verdict", "but not risk-1. Losing risk-2 would leave perpetuals only closing orders$");
        cluster.process("risk-2").kill();
        page.await("nodes", "frontend-2\t.*\tnot ready");
        page.await("verdict", "^Trading in part. Perpetuals take only closing orders.*would outlast");
        meridian(SPOT);
        assertThat(outputOf(PERPETUAL)).contains("NoRiskReplica");
    }

    private void fitsTheScreen() {
        page.await("trades", "60030.00");
        for (int width : List.of(390, 800, 1200, 1366, 1460, 1600)) {
            page.resize(width);
            assertThat(page.run("""
                    return [...document.querySelectorAll('html, section, form, .tiles > div')]
                      .filter(panel => panel.scrollWidth > panel.clientWidth)
                      .map(panel => panel.id || panel.className || panel.tagName).join()""")).as("panels that are cut at %d px", width).isEqualTo("");
        }
    }

    private void listsOtherAddresses() {
        String address = cluster.config().adminUrl(cluster.cluster().node("relay-2")) + "/";
        assertThat(page.run("return [...document.querySelectorAll('#addresses a')].map(link => link.href).join()"))
                .asString()
                .contains(address);
    }

    private void neverShowsAnotherBooksPrices() {
        page.await("bids", "^59970");
        cluster.process("matching-2").kill();
        cluster.process("matching-3").kill();
        page.await("book-status", "no market data");
        page.choose("instrument", "ETH-USD");
        assertThat(page.text("bids") + page.text("asks") + page.text("trades")).isEmpty();
        page.await("verdict", "^Not trading: no majority of witnesses");
    }

    private void knowsNothingOfDeadNodes() {
        cluster.running().forEach(node -> cluster.process(node.name()).kill());
        page.await("verdict", "^Unknown");
        assertThat(page.text("nodes")).contains("unknown").doesNotContain("ready");
        assertThat(page.text("rate")).isEqualTo("–");

        cluster.start("frontend-1");
        cluster.start("relay-1");
        page.await("rate", "^\\d");
        assertThat(page.run("return document.querySelector('#rate-chart path').getAttribute('d')"))
                .asString()
                .containsPattern("M.*L.*M");
    }

    private void meridian(String command) {
        Shell.succeed(cluster.directory(), command);
    }

    private String outputOf(String command) {
        return Shell.on(cluster.directory(), command).output();
    }
}
