package meridian.operator;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BotsTest {
    @Test
    void theirCallsAreServed(@TempDir Path home) throws Exception {
        Path venue = home.resolve("venue");
        try {
            Ccxt ccxt = Ccxt.up(venue);
            ccxt.run("figures.test.js");
            ccxt.run("bots.test.js");
        } finally {
            Shell.on(venue, "down --erase");
        }
    }
}
