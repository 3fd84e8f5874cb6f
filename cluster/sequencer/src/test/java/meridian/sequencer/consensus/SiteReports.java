package meridian.sequencer.consensus;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;

/** What the sequencers of two sites say. Each is named by a prefix of its node's name, such as {@code east} for three of them. */
record SiteReports(ClusterConfig cluster, List<Integer> voters) {
    static SiteReports withAnArbiter(String... voters) {
        ClusterConfig cluster = new ClusterLayout(Path.of("unused"))
                .basePort(10_000)
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, 1)
                .atTwoSites()
                .build();
        return new SiteReports(cluster, new SiteReports(cluster, List.of()).ids(voters));
    }

    SiteReports without(String... names) {
        List<Integer> gone = ids(names);
        return new SiteReports(
                cluster.withNodes(cluster.nodes().stream()
                        .filter(node -> !gone.contains(node.id()))
                        .toList()),
                voters);
    }

    List<Integer> ids(String... names) {
        return cluster.nodes(NodeRole.SEQUENCER).stream()
                .filter(node -> Stream.of(names).anyMatch(node.name()::startsWith))
                .map(NodeConfig::id)
                .toList();
    }

    List<Report> of(String name, Flag... flags) {
        return ids(name).stream()
                .map(id -> new Report(
                        id, 1, Position.NONE, Membership.of(voters), Set.of(flags), 0, 0, 0, 0, Lives.UNKNOWN))
                .toList();
    }

    /** The first leads. */
    static List<Report> peersAmong(List<List<Report>> groups) {
        return groups.stream().flatMap(List::stream).skip(1).toList();
    }
}
