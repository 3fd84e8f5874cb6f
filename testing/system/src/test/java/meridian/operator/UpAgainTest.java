package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UpAgainTest {
    @Test
    void upWaitsForPricesFromAFeedThatOutlivedTheNodes(@TempDir Path home) throws IOException {
        Path directory = home.resolve("venue");
        try {
            Shell.succeed(directory, "up --base-port 0 --nodes sequencer=1,relay=1,matching=1,frontend=1,risk=1");
            try (LocalCluster cluster = LocalCluster.attach(directory, node -> Launch.supervised())) {
                cluster.indexFeed().pause();
                cluster.config()
                        .nodes()
                        .forEach(node -> cluster.process(node.name()).kill());

                Files.writeString(directory.resolve("history.toml"), "file = \"missing/history.db\"\n");

                assertThat(Shell.succeed(directory, "up")).contains("BTC-PERP has no index", "history-1 is not ready");
                assertThat(Shell.on(directory, "fills 11").output()).contains("there is no directory", "missing");
                cluster.indexFeed().resume();
            }
            assertThat(Shell.succeed(directory, "up")).doesNotContain("no index", "existed already");
            assertThat(Shell.succeed(directory, "up --empty")).contains("existed already", "--empty", "down --erase");
            assertThat(Shell.succeed(directory, "order buy 0.01 BTC-PERP")).containsIgnoringCase("filled");
        } finally {
            Shell.on(directory, "down --erase");
        }
    }

    @Test
    void aVenueOfYourOwnGetsNoSimulatedPricesThoughAnEarlierReleaseStartedThem(@TempDir Path home) {
        Path directory = home.resolve("venue");
        try {
            Shell.succeed(
                    directory, "up --empty --base-port 0 --nodes sequencer=1,relay=1,matching=1,frontend=1,risk=1");
            Shell.succeed(directory, "open-session 2 --kind pricefeed");
            try (LocalCluster cluster = LocalCluster.attach(directory, node -> Launch.supervised())) {
                cluster.indexFeed().start(Launch.supervised(), List.of("--session=2"));
                cluster.indexFeed().kill();
                assertThat(cluster.indexFeed().launch()).isPresent();

                assertThat(Shell.succeed(directory, "up")).doesNotContain("funded traders");

                assertThat(cluster.indexFeed().isAlive()).isFalse();
            }
            assertThat(Shell.on(directory, "index-feed").output()).contains("no example venue");
        } finally {
            Shell.on(directory, "down --erase");
        }
    }
}
