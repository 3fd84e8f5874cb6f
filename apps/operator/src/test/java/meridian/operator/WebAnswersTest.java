package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    @ValueSource(strings = {"requests", "reads", "bybit", "copies", "guards", "outages", "loss"})
    void everyScenePasses(String script) throws Exception {
        ccxt.run(script + ".test.js");
    }

    @Test
    @ExpectedToFail("X32: an auth opens connections for its own address, or at another server, until it expires")
    void aCopiedAuthIsRefused() throws Exception {
        ccxt.run("copied-auth.test.js");
    }

    @Test
    @ExpectedToFail("X17: the second is the same as a replay in every byte")
    void likeOrdersOfOneMillisecondBothCount() throws Exception {
        ccxt.run("like-orders.test.js");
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

    @AfterAll
    static void down() {
        Shell.on(venue, "down --erase");
    }
}
