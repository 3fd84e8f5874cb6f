package meridian.operator;

import java.io.IOException;
import meridian.dropcopy.DropCopy;
import meridian.gateway.Gateway;
import meridian.marketdata.MarketData;
import meridian.platform.Node;
import meridian.replica.Replica;
import meridian.replica.RoleFactory;
import meridian.risk.Risk;
import meridian.sequencer.Sequencer;
import meridian.stream.relay.Relay;

/** The one place that knows what each role runs. */
public final class Roles {
    private Roles() {}

    /** @param newCluster true only for a founding sequencer's very first start */
    public static void start(Node node, boolean newCluster) throws IOException {
        switch (node.config().role()) {
            case SEQUENCER -> Sequencer.start(node, newCluster);
            case RELAY -> Relay.start(node);
            case MATCHING, SNAPSHOTTER -> Replica.start(node, RoleFactory.NONE);
            case GATEWAY -> Replica.start(node, new Gateway());
            case RISK -> Replica.start(node, new Risk());
            case MARKETDATA -> Replica.start(node, new MarketData());
            case DROPCOPY -> Replica.start(node, new DropCopy());
        }
    }
}
