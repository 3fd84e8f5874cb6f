package meridian.operator;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The web API of a venue that has this release, and has not activated cluster version 5. */
class WebOnVersionFourTest {
    private static final String GENESIS = "cluster/replica/src/main/java/meridian/replica/Announcer.java";

    @Test
    void cancelAllSaysWhenOrdersRemain(@TempDir Path home) throws Exception {
        Ccxt.node();
        Path venue = home.resolve("venue");
        var release = PatchedRelease.of(home, GENESIS, "genesis\\.clusterVersion\\(.*", "genesis.clusterVersion(4);");
        try {
            Ccxt.up(venue, release.classPath()).run("version-four.test.js");
        } finally {
            Shell.on(venue, "down --erase");
        }
    }
}
