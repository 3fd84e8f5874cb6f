package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.client.query.GuestQueries;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The web API answers rightly or refuses. Each scene of these scripts in testing/ccxt has accounts of its own. */
class WebAnswersTest {
    private static Path venue;
    private static Ccxt ccxt;

    @BeforeAll
    static void up(@TempDir Path home) throws IOException {
        venue = home.resolve("venue");
        Ccxt.node();
        ccxt = Ccxt.up(venue);
    }

    @ParameterizedTest
    @ValueSource(strings = {"requests", "reads", "bybit", "readers", "copies", "guards", "outages", "loss"})
    void everyScenePasses(String script) throws Exception {
        ccxt.run(script + ".test.js");
    }

    @Test
    @ExpectedToFail("X32: an auth opens connections for its own address until it expires")
    void aCopiedAuthIsRefused() throws Exception {
        ccxt.run("copied-auth.test.js");
    }

    @Test
    void likeOrdersOfOneMillisecondMakeOneOrderForEachAcceptance() throws Exception {
        ccxt.run("like-orders.test.js");
    }

    @Test
    void aLongListOfOrdersIsListedStreamedAndCancelledWhole() throws Exception {
        ccxt.run("long-list.test.js");
    }

    @Test
    void anAuctionsOrderHasOneValue() throws Exception {
        ccxt.run("auction-value.test.js");
    }

    @Test
    void commandsOnTheSameVenueNameAMistakenAccountOrAmount() {
        assertThat(Shell.on(venue, "fills 99999").output()).contains("nothing of account 99999");
        assertThat(Shell.on(venue, "statement 99999").output()).contains("nothing of account 99999");
        assertThat(Shell.on(venue, "protect --notional 0").output()).contains("--notional must be positive");
        assertThat(Shell.on(venue, "move-funds -5 USD --from 11 --to 12").output())
                .contains("must be positive");
    }

    @Test
    void aMachinesLanguageChangesNothingThatACommandPrints() throws Exception {
        List<String> command = new ArrayList<>(Ccxt.command(venue, "api-key", "create", "11"));
        command.addAll(1, List.of("-Duser.language=ar", "-Duser.country=EG"));
        Process arabic = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(arabic.getInputStream()).asString(StandardCharsets.UTF_8).contains("for account 11 ");
    }

    @Test
    void aGuestOfAConnectionHasItsOwnRightsAndNotThoseOfItsHost() throws IOException {
        JsonNode key = new ObjectMapper().readTree(Shell.succeed(venue, "api-key create 12 --json"));
        int sessionId = key.get("session").asInt();
        try (LocalCluster cluster = LocalCluster.attach(venue, any -> Launch.supervised());
                SharedConnection host = new SharedConnection(
                        cluster.config().serviceAddresses(NodeRole.QUERIES),
                        11,
                        cluster.passwords().of(11))) {
            GuestQueries guest = host.guest(sessionId, key.get("password").asText());

            assertThat(guest.account(0).accountId()).isEqualTo(12);
            assertThatThrownBy(() -> guest.account(11)).hasMessageContaining("NotPermitted");
            assertThatThrownBy(() -> host.guest(sessionId, "wrong").account(0)).hasMessageContaining("NotPermitted");

            Shell.succeed(venue, "api-key revoke " + key.get("key").asText());

            assertThatThrownBy(() -> Stream.generate(() -> guest.account(0)).forEach(account -> {}))
                    .hasMessageContaining("NotPermitted");
            assertThat(host.guest(11, cluster.passwords().of(11)).account(0).accountId())
                    .isEqualTo(11);
        }
    }

    @AfterAll
    static void down() {
        Shell.on(venue, "down --erase");
    }
}
