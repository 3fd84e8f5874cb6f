package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sequencers of this checkout and of the last release in one group. Each that is killed starts again as the other release. */
class MixedSequencersTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final List<String> ALL = List.of("sequencer-1", "sequencer-2", "sequencer-3", "sequencer-4");

    private final Map<String, Boolean> isNewer = new HashMap<>();
    private Distribution older;
    private LocalCluster cluster;

    @Test
    @Timeout(900)
    void eitherReleaseLeadsTheOtherAndOpensItsDiskAlsoInTheMiddleOfAChange(@TempDir Path directory) throws IOException {
        older = Distribution.at(OldCluster.builtBy("../../.ci/old-release", "previous"));
        ALL.forEach(name -> isNewer.put(name, ALL.indexOf(name) % 2 == 0));
        Launch launch = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");
        ClusterLayout layout = new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, ALL.size());
        try (LocalCluster created = LocalCluster.create(layout, node -> launch.with(releaseOf(node.name())))) {
            cluster = created;
            cluster.form(Set.of());
            for (boolean newer : List.of(true, false)) {
                String killed = giveTheLeadTo(newer);
                killAndSwap(List.of(killed));
                cluster.awaitReady(PATIENCE);
                killAndSwap(List.of(killed));

                String leader = giveTheLeadTo(newer);
                List<String> staying = ALL.stream()
                        .filter(name -> !name.equals(ALL.get((ALL.indexOf(leader) + 1) % ALL.size())))
                        .toList();
                killAllInTheMiddleOfAChangeTo(staying, leader);
                cluster.awaitReady(staying.stream().map(this::node).toList(), PATIENCE);
                Shell.succeed(directory, "members --set " + String.join(",", ALL));
            }
            cluster.awaitReady(PATIENCE);
            for (String name : ALL) {
                assertThat(Files.readString(cluster.process(name).log())).doesNotContain(": damage: ", ": diverged: ");
            }
        }
    }

    private String giveTheLeadTo(boolean newer) {
        cluster.awaitReady(PATIENCE);
        String chosen = ALL.stream()
                .filter(name -> isNewer.get(name) == newer)
                .findFirst()
                .orElseThrow();
        Await.until(
                chosen + " to lead",
                PATIENCE,
                () -> cluster.cluster().status(node(chosen)).leads()
                        ? Optional.empty()
                        : Optional.of(Shell.on(cluster.directory(), "transfer " + chosen)
                                .output()));
        cluster.awaitReady(PATIENCE);
        return chosen;
    }

    /** Only the leader's disk gets the entry that names both sets. It refuses the change if it has noticed the stalls first. */
    private void killAllInTheMiddleOfAChangeTo(List<String> staying, String leader) {
        List<String> followers =
                ALL.stream().filter(name -> !name.equals(leader)).toList();
        while (true) {
            followers.forEach(name -> cluster.cluster().fault(node(name), "stall", Map.of("ms", 600_000)));
            CompletableFuture<?> change = CompletableFuture.runAsync(() ->
                    cluster.cluster().action(node(leader), "members", Map.of("set", String.join(",", staying))));
            Await.until(
                    "the change to be logged or refused",
                    PATIENCE,
                    () -> Await.unless(change.isDone() || hasLogged(leader, staying), "it is neither"));
            if (hasLogged(leader, staying)) {
                killAndSwap(ALL);
                return;
            }
            followers.forEach(name -> cluster.cluster().fault(node(name), "stall", Map.of("ms", 0)));
            makeAllMembersAgain();
            giveTheLeadTo(isNewer.get(leader));
        }
    }

    /** A leader that loses the lead ends the action, although the change may be in its log and be committed later. */
    private void makeAllMembersAgain() {
        Await.until("all to be members", PATIENCE, () -> {
            Shell.Result result = Shell.on(cluster.directory(), "members --set " + String.join(",", ALL));
            return Await.unless(result.status() == 0, result.output());
        });
    }

    private boolean hasLogged(String leader, List<String> members) {
        var status = cluster.cluster().status(node(leader));
        return status.texts("members").equals(members) && status.number("raft_unsynced") == 0;
    }

    private void killAndSwap(List<String> names) {
        names.forEach(name -> cluster.process(name).kill());
        for (String name : names) {
            isNewer.put(name, !isNewer.get(name));
            cluster.start(name, releaseOf(name));
        }
    }

    private Distribution releaseOf(String name) {
        return isNewer.get(name) ? Distribution.current() : older;
    }

    private NodeConfig node(String name) {
        return cluster.cluster().node(name);
    }
}
