package meridian.operator.cli.history;

import java.util.List;
import meridian.history.sql.Progress;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeRole;
import meridian.stream.block.Timelines;

/** Where the venue's history ends, by the relays that hear the sequencers. A number means nothing without its timeline. */
final class RelayHeads {
    private final List<NodeStatus> relays;

    RelayHeads(Cluster cluster) {
        relays = cluster.statuses(cluster.config().nodes(NodeRole.RELAY)).stream()
                .filter(status -> status.answered() && status.number("timeline_current") == 1)
                .toList();
    }

    /** Whether the venue is known to be on the database's last timeline, so that it has given up none of its records. */
    boolean vouchFor(Progress database) {
        String timeline = Timelines.nameOf(database.timelines().currentId());
        List<NodeStatus> heard = notOvertakenBy(database);
        return !heard.isEmpty()
                && heard.stream().allMatch(relay -> relay.text("timeline").equals(timeline));
    }

    /** Whether the venue is known to have records that the database lacks. */
    boolean areBeyond(Progress database) {
        List<NodeStatus> heard = notOvertakenBy(database);
        return !heard.isEmpty()
                && (!vouchFor(database) || heard.stream().anyMatch(relay -> relay.sequence() > database.sequence()));
    }

    /** A site that has been taken over may still be running. */
    private List<NodeStatus> notOvertakenBy(Progress database) {
        List<String> ended = database.timelines().all().stream()
                .filter(timeline -> timeline.id() != database.timelines().currentId())
                .map(timeline -> Timelines.nameOf(timeline.id()))
                .toList();
        return relays.stream()
                .filter(relay -> !ended.contains(relay.text("timeline")))
                .toList();
    }
}
