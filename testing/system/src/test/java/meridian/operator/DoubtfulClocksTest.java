package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.operator.cluster.Await;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** All the sequencers restart. One has a wild clock, and one stays away, so nobody can say how long the venue was down. */
@Timeout(600)
class DoubtfulClocksTest extends HistoryScene {
    @Test
    void theBooksWaitForTheThirdClockAndNoOrderEndsEarly() {
        create(new ClusterLayout(home.resolve("cluster"))
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.RISK, NodeRole.SNAPSHOTTER), 1)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1));
        form();
        Shell.succeedInTime(cluster.directory(), "order buy 0.01 BTC-USD 55000 --tag bid --expires 8h");
        List<String> sequencers = List.of("sequencer-1", "sequencer-2", "sequencer-3");
        sequencers.forEach(name -> Await.until(
                name, PATIENCE, () -> Await.unless(status(name).number("sealed") == 1, "it is not sealed")));
        sequencers.forEach(name -> cluster.process(name).kill());

        cluster.start("sequencer-1");
        Await.until("its log", PATIENCE, () -> {
            String why = status("sequencer-1").whyNotReady().orElse("it is ready");
            return Await.unless(why.contains("there is no leader"), why);
        });
        cluster.cluster().fault(cluster.cluster().node("sequencer-1"), "clock", Map.of("offset_s", "32400"));
        cluster.start("sequencer-2");

        awaitOutput("resume BTC-USD", "ClocksInDoubt");
        awaitOutput("order sell 0.01 BTC-USD 55000 --session 12", "InstrumentNotOpen");

        cluster.start("sequencer-3");

        awaitOutput("order buy 0.01 BTC-USD 54000 --session 12", "rests in the book");
        assertThat(succeed("orders --tag bid")).contains("resting");
    }

    private void awaitOutput(String command, String words) {
        Await.until(command, PATIENCE, () -> {
            String output = Shell.on(cluster.directory(), command).output();
            return Await.unless(output.contains(words), output);
        });
    }
}
