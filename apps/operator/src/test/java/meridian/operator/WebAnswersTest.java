package meridian.operator;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    @ValueSource(strings = {"requests", "reads", "guards", "outages", "loss"})
    void everyScenePasses(String script) throws Exception {
        ccxt.run(script + ".test.js");
    }

    @AfterAll
    static void down() {
        Shell.on(venue, "down --erase");
    }
}
