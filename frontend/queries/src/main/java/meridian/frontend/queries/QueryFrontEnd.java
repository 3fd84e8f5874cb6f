package meridian.frontend.queries;

import meridian.delivery.DeliveryStatus;
import meridian.frontend.common.ClientConnection;
import meridian.frontend.common.ClientPort;
import meridian.frontend.common.FrontEnd;
import meridian.frontend.common.SoupConnection;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;

/** The front end for queries, which the risk replicas answer. See docs/queries.md. */
public final class QueryFrontEnd extends FrontEnd {
    private static final int MAX_CLIENTS = 1_024;
    private static final int MAX_PER_ACCOUNT = 16;

    public QueryFrontEnd(Node node, Network network, DeliveryStatus delivery) {
        super(
                new ClientPort(node, NodeRole.QUERIES, Wire.SOUP, delivery, MAX_CLIENTS, MAX_PER_ACCOUNT),
                network,
                SoupConnection.CLIENT_HEARTBEAT);
    }

    public static void start(Node node, DeliveryStatus delivery) {
        Network network = node.newNetwork();
        node.run("queries", network, new QueryFrontEnd(node, network, delivery));
    }

    @Override
    protected ClientConnection accept(Link link) {
        return new QueryConnection(this, link);
    }
}
