package meridian.simulation;

import static meridian.platform.NodeRole.CLEARING;
import static meridian.platform.NodeRole.DROPCOPY;
import static meridian.platform.NodeRole.FEEDS;
import static meridian.platform.NodeRole.GATEWAY;
import static meridian.platform.NodeRole.MARKETDATA;
import static meridian.platform.NodeRole.MATCHING;
import static meridian.platform.NodeRole.ORDERS;
import static meridian.platform.NodeRole.QUERIES;
import static meridian.platform.NodeRole.RISK;
import static meridian.platform.NodeRole.SNAPSHOTTER;

import java.util.Set;
import meridian.platform.config.ClusterLayout;
import meridian.simulator.Scheduler;

/** How the roles of replicas and front ends are shared out among processes. */
enum Layout {
    COMPACT,
    SPREAD;

    /** In pairs, since the odd seeds are also run with more threads. */
    static Layout of(long seed) {
        return Math.abs(seed) / 2 % 2 == 0 ? COMPACT : SPREAD;
    }

    /** Some clusters only take orders, which makes their runs cheaper. */
    ClusterLayout drawNodes(ClusterLayout cluster, Scheduler scheduler) {
        int witnesses = scheduler.between(3, 4);
        int orders = scheduler.between(2, 3);
        if (this == SPREAD) {
            int others = scheduler.oneIn(3) ? 2 : 0;
            Set.of(MARKETDATA, DROPCOPY, RISK, FEEDS, QUERIES, CLEARING).forEach(role -> cluster.nodes(role, others));
            return cluster.nodes(MATCHING, witnesses)
                    .nodes(GATEWAY, scheduler.between(2, 3))
                    .nodes(SNAPSHOTTER, 2)
                    .nodes(ORDERS, orders);
        }
        cluster.nodes(Set.of(MATCHING, GATEWAY, MARKETDATA, DROPCOPY), witnesses)
                .nodes(Set.of(RISK, SNAPSHOTTER), 2);
        return switch (scheduler.between(1, 3)) {
            case 1 -> cluster.nodes(ORDERS, orders);
            case 2 -> cluster.nodes(ORDERS, orders).nodes(Set.of(FEEDS, QUERIES, CLEARING), 2);
            default -> cluster.nodes(Set.of(ORDERS, FEEDS, QUERIES, CLEARING), orders);
        };
    }
}
