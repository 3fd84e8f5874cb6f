package meridian.operator;

import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import meridian.delivery.DeliveryStatus;
import meridian.dropcopy.DropCopy;
import meridian.frontend.clearing.Clearing;
import meridian.frontend.feeds.Feeds;
import meridian.frontend.orders.OrderFrontEnd;
import meridian.frontend.queries.QueryFrontEnd;
import meridian.gateway.Gateway;
import meridian.marketdata.MarketData;
import meridian.operator.warmup.SequencerWarmUp;
import meridian.operator.warmup.WarmUp;
import meridian.platform.NodeRole;
import meridian.platform.node.LiveNode;
import meridian.replica.Replica;
import meridian.replica.RoleFactory;
import meridian.risk.Risk;
import meridian.sequencer.Sequencer;
import meridian.stream.ingress.DiskReporter;
import meridian.stream.relay.Relay;

/** The one place that knows what each of the venue's roles runs. The history stands apart, with a file of its own. */
public final class Roles {
    private Roles() {}

    /** @param newCluster true only for a founding sequencer's very first start */
    public static void start(LiveNode node, boolean newCluster) throws IOException {
        if (node.config().isFrontEnd()) {
            startFrontEnd(node);
            return;
        }
        NodeRole role = node.config().role();
        // The other roles can serve without a disk.
        if (!role.isReplica() || node.config().has(NodeRole.SNAPSHOTTER)) {
            node.diskRoom().await();
        }
        if (role == NodeRole.RELAY) {
            DiskReporter.start(node);
        }
        switch (role) {
            case SEQUENCER -> {
                Sequencer.startAsProcess(node, newCluster);
                SequencerWarmUp.start(node, newCluster);
            }
            case RELAY -> Relay.start(node);
            default -> {
                Set<NodeRole> roles = node.config().roles();
                Replica.start(node, factories(roles), WarmUp.start(node, factories(roles)), UnaryOperator.identity());
            }
        }
    }

    public static void startFrontEnd(LiveNode node) {
        DeliveryStatus delivery = new DeliveryStatus(node.admin());
        if (node.config().has(NodeRole.ORDERS)) {
            OrderFrontEnd.start(node, delivery);
        }
        if (node.config().has(NodeRole.FEEDS)) {
            Feeds.start(node, delivery);
        }
        if (node.config().has(NodeRole.QUERIES)) {
            QueryFrontEnd.start(node, delivery);
        }
        if (node.config().has(NodeRole.CLEARING)) {
            Clearing.start(node, delivery);
        }
    }

    /** For those of a replica's roles that serve somebody. New ones each time, since a factory belongs to one node. */
    public static Map<NodeRole, RoleFactory> factories(Set<NodeRole> replicaRoles) {
        Map<NodeRole, RoleFactory> factories = new EnumMap<>(NodeRole.class);
        for (NodeRole role : replicaRoles) {
            switch (role) {
                case GATEWAY -> factories.put(role, new Gateway());
                case RISK -> factories.put(role, new Risk());
                case MARKETDATA -> factories.put(role, new MarketData());
                case DROPCOPY -> factories.put(role, new DropCopy());
                default -> {}
            }
        }
        return factories;
    }
}
