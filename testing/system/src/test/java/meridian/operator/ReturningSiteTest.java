package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.LocalProcess;
import meridian.platform.NodeConfig;
import meridian.sequencer.standby.Promotion;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The main site was taken for lost, and comes back. */
@Timeout(900)
class ReturningSiteTest {
    private TwoSites sites;

    @BeforeEach
    void loseTheMainSite(@TempDir Path directory) throws IOException {
        sites = TwoSites.small(directory);
        sites.kill(EAST);
    }

    @AfterEach
    void stopEverything() {
        CloseHelper.close(sites);
    }

    @Test
    void itLearnsOfThePromotionFromTheOtherSitesRelays() {
        sites.promote(WEST);
        sequencersAt(WEST).forEach(LocalProcess::kill);

        sites.start(EAST);

        for (LocalProcess old : sequencersAt(EAST)) {
            Await.until("it to halt", PATIENCE, () -> Await.unless(!old.isAlive(), "it runs"));
            assertThat(old.lastWords()).contains("the other site has been promoted");
        }
    }

    @Test
    void aPromotionThatReachedOneSequencerEndsByItself() {
        Cluster west = sites.at(WEST).cluster();
        NodeConfig alone = west.node("west-sequencer-1");
        Await.until(
                "the lead to lapse",
                PATIENCE,
                () -> Await.unless(
                        west.status(alone).whyNotReady().orElse("").contains("hears no leader"), "it has not"));
        var plan = west.action(alone, "plan-promotion", Map.of()).path("promotion");
        Map<String, String> promotion = new HashMap<>(
                Promotion.of(name -> plan.path(name).asText()).renamed().fields());
        promotion.put("reason", "interrupted");
        west.action(alone, "promote", promotion);

        sites.startUntilReady(EAST);
        sites.startUntilReady(WEST);

        assertThat(west.status(alone).text("timeline")).isNotEqualTo(promotion.get("timeline"));
        Await.until("the move", PATIENCE, () -> {
            Shell.Result move = Shell.on(sites.at(WEST).directory(), "move west");
            return Await.unless(move.status() == 0, move.output());
        });
    }

    private List<LocalProcess> sequencersAt(String site) {
        return Stream.of(1, 2, 3)
                .map(n -> sites.at(site).process(site + "-sequencer-" + n))
                .toList();
    }
}
