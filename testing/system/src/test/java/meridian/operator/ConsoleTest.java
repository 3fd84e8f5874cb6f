package meridian.operator;

import static meridian.operator.venue.ExampleVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.operator.console.Console;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Passwords;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One page, never reloaded, on a cluster of real processes that has a bad day. */
class ConsoleTest {
    private static final Launch LAUNCH = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");

    private Browser page;
    private LocalCluster cluster;

    @Test
    void anOpenPageTellsTheStoryAndOutlivesItsNode(@TempDir Path directory) throws Exception {
        var layout = Layout.SPREAD
                .withTwoFrontEnds(directory)
                .nodes(NodeRole.GATEWAY, 1)
                .count("frontend", 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.RISK, 1)
                .nodes(NodeRole.DROPCOPY, 0)
                .nodes(NodeRole.SNAPSHOTTER, 1);
        try (Browser browser = new Browser();
                LocalCluster local = LocalCluster.create(layout, node -> LAUNCH)) {
            page = browser;
            cluster = local;
            cluster.form(Set.of());
            cluster.awaitReady(Duration.ofMinutes(3));
            ExampleVenue.seed(cluster.venue());
            cluster.indexFeed().start(LAUNCH, List.of());
            page.open(Console.address(cluster.config()));

            showsTheNodesAndATrade();
            usesNothingFromElsewhereAndLetsNoOtherSiteRead();
            disablesAndEnablesASession();
            showsTraffic();
            outlivesAFrozenAndADeadNode();
            recordsWhatHappens();
            admitsThatItKnowsNothing();
        }
    }

    private void showsTheNodesAndATrade() {
        page.await("verdict", "Trading: all 13 nodes are ready");
        page.await("nodes", "matching-2\tmatching\tready\t\\d+\tagrees at [\\d,]+\t\\w+\twitness, rules 2 of 2");
        page.await("nodes", "frontend-1\torders, feeds, queries\tready\t.*served by \\d replicas");
        page.await("asks", "60030.00\t1.00000000\t1.00000000$");
        page.await("bids", "^59970.00\t1.00000000\t1.00000000\n59940.00\t2.00000000\t3.00000000");

        meridian("order buy 0.01 BTC-USD");
        page.await("trades", "^60030.00\t0.01000000");
        page.await("asks", "60030.00\t0.99000000\t0.99000000$");
        assertThat(page.run("return document.querySelector('#trades td').className"))
                .isEqualTo("buy");

        page.run("document.getElementById('instrument').value = 2");
        page.await("bids", "^2998.50\t1.000");
    }

    private void usesNothingFromElsewhereAndLetsNoOtherSiteRead() throws IOException, InterruptedException {
        String address = Console.address(cluster.config());
        assertThat(page.requestedUrls()).isNotEmpty().allMatch(url -> url.startsWith("http://127.0.0.1:"));
        var fromAnotherSite = HttpRequest.newBuilder(URI.create(address + "view/cluster"))
                .header("Origin", "http://example.com")
                .build();
        var reply = HttpClient.newHttpClient().send(fromAnotherSite, HttpResponse.BodyHandlers.discarding());
        assertThat(reply.headers().firstValue("Access-Control-Allow-Origin")).isEmpty();
    }

    private void disablesAndEnablesASession() {
        String password = cluster.passwords().of(Passwords.FIRST_OPERATOR);
        press("disable", "guess");
        page.await("session-result", "the password is wrong");
        meridian("order buy 0.01 BTC-USD");

        press("disable", password);
        page.await("session-result", "^Session " + ALICE + " is disabled");
        assertThat(Shell.on(cluster.directory(), "order buy 0.01 BTC-USD").output())
                .contains("the session is disabled");
        page.await("timeline", "asked for /admin/disable-session");
        assertThat(page.text("timeline")).doesNotContain(password);

        press("enable", password);
        page.await("session-result", "^Session " + ALICE + " is enabled");
        meridian("order buy 0.01 BTC-USD");

        meridian("disable-session " + ALICE);
        assertThat(Shell.on(cluster.directory(), "order buy 0.01 BTC-USD").output())
                .contains("the session is disabled");
        meridian("disable-session " + ALICE + " --undo");
        meridian("order buy 0.01 BTC-USD");
    }

    private void press(String button, String password) {
        page.type("session", ALICE);
        page.type("password", password);
        page.click(button);
    }

    private void showsTraffic() {
        cluster.traders().start(LAUNCH, List.of());
        page.await("rate", "^[1-9]");
        page.await("p99", "^[\\d.]+ m?s$");
        page.awaitChange("trades");
    }

    private void outlivesAFrozenAndADeadNode() {
        page.await("source", "marketdata-1");
        cluster.process("marketdata-1").pause();
        page.await("nodes", "marketdata-1\tmarketdata\tdown");
        page.awaitChange("trades");

        cluster.process("marketdata-1").kill();
        page.await("verdict", "Trading: 12 of 13");
        page.awaitChange("sequence");
        page.awaitChange("trades");
    }

    private void recordsWhatHappens() {
        meridian("snapshot");
        page.await("timeline", "snapshot\t[\\d,]+\tsnapshotter-1");
        meridian("rollback");
        page.await("timeline", "switch\t[\\d,]+\t7 nodes\tto rules 1");
        cluster.cluster().fault(cluster.cluster().node("matching-3"), "corrupt", Map.of());
        page.await("timeline", "fence\t[\\d,]+\tmatching-3");

        String leader = cluster.cluster().awaitLeader(Duration.ofMinutes(1)).name();
        cluster.process(leader).kill();
        page.await("leader", "^(?!" + leader + ")sequencer");
        page.await("timeline", "election\t[\\d,]+\t" + page.text("leader"));

        cluster.process(page.text("leader")).kill();
        page.await("verdict", "Not trading");
        page.await(
                "nodes",
                "relay-1\trelay\tnot ready\t\\S+\tno majority\t\\w+\tno majority of sequencers: it hears only");
    }

    private void admitsThatItKnowsNothing() {
        cluster.erase();
        page.await("verdict", "No node has answered");
    }

    private void meridian(String command) {
        Shell.succeed(cluster.directory(), command);
    }
}
