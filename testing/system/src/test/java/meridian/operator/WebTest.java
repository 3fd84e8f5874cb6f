package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tests in testing/ccxt against the venue that {@code up} makes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WebTest {
    @TempDir
    private static Path home;

    private static Path directory;
    private static Ccxt ccxt;

    @BeforeAll
    static void up() throws IOException {
        Ccxt.node();
        directory = home.resolve("venue");
        ccxt = Ccxt.up(directory);
    }

    @AfterAll
    static void down() {
        if (directory != null) {
            Shell.on(directory, "down --erase");
        }
    }

    @Test
    @Order(1)
    void theReleasedCcxtTradesAndWatchesItsAccountOnSpotAndPerpetuals() throws Exception {
        ccxt.run("private.test.js");
        assertThat(ccxt.secrets()).hasSizeGreaterThan(1);
    }

    @Test
    @Order(2)
    void nothingIsLostOrDoubledThroughAKilledLeaderFrontEndAndWebServer() throws Exception {
        try {
            ccxt.run("failover.test.js");
        } finally {
            Shell.succeed(directory, "up");
        }
    }

    @Test
    @Order(3)
    void anOrderThatIsReplacedByFixHasItsNewNameInStreamsAndHistory() throws Exception {
        ccxt.run("fix.test.js");
    }

    @Test
    @Order(4)
    void afterARestoreEachKeyIsToldAndNoIdNamesASecondThing() throws Exception {
        ccxt.run("restore.test.js");
    }

    @Test
    @Order(5)
    void aNewStreamNamesTheOrderOfEveryFill() throws Exception {
        ccxt.run("new-streams.test.js");
    }

    /** It leaves no front end running. */
    @Test
    @Order(6)
    void theReleasedCcxtReadsAndWatchesSpotAndPerpetuals() throws Exception {
        ccxt.run("public.test.js");
    }
}
