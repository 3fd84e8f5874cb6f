package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import meridian.client.Order;
import meridian.client.TraderClient;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.protocol.sbe.Side;
import meridian.stream.log.StreamLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
class LostPoisonTest extends BackupScene {
    @Test
    void anUpgradeNamesAHaltAndAListOfLossesLeavesOutARejectedRecord(@TempDir Path classes) throws IOException {
        Distribution faulty = PlantedBug.buildIn(classes);
        cluster = LocalCluster.create(
                layout().count("history", 0),
                node -> Launch.supervised().with(faulty).withFlags("-XX:TieredStopAtLevel=1"));
        form();
        succeed("backup --to " + home.resolve("backup"));
        try (TraderClient alice = cluster.venue().as(ExampleVenue.ALICE).trader(response -> {})) {
            var order = alice.place(Order.limit(1, Side.Buy, 5_900_000, PlantedBug.FATAL_QUANTITY));
            Await.until(
                    "the halt",
                    PATIENCE,
                    () -> Await.unless(
                            status("matching-1").number("halted_at") > 0
                                    && !status("matching-1").ready(),
                            "there is none"));
            long poisoned = status("matching-1").number("halted_at");

            assertThat(refusal(cluster.directory(), "upgrade"))
                    .contains("nothing was stopped", "halted at record " + poisoned);

            Await.until(
                    "the rejection",
                    PATIENCE,
                    () -> Optional.of(Shell.on(cluster.directory(), "reject-record " + poisoned + " --reason planted"))
                            .filter(result -> result.status() != 0 && !order.isDone())
                            .map(Shell.Result::output));
            assertThat(order).failsWithin(PATIENCE);
        }
        deposit(1);
        cluster.stop();
        Path abandoned = Files.createDirectory(home.resolve("abandoned"));
        Files.move(
                StreamLog.directoryIn(cluster.cluster().node("sequencer-1").directory()),
                abandoned.resolve("0123456789abcdef"));
        cluster.config().nodes().forEach(node -> cluster.wipe(node.name()));
        succeed("restore --from " + home.resolve("backup"));
        cluster.config().nodes().forEach(node -> cluster.start(node.name(), Distribution.current()));
        cluster.awaitReady(PATIENCE);

        succeed("lost " + abandoned + " --to " + home.resolve("lost"));

        assertThat(home.resolve("lost/order_events.csv")).content().doesNotContainIgnoringCase("accepted");
        assertThat(home.resolve("lost/transfers.csv")).content().hasLineCount(2);
    }
}
