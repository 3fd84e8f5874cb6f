package meridian.frontend.orders;

import meridian.delivery.DeliveryStatus;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.stream.ingress.SequencerClient;

/** Starts the role. Each {@link FrontDesk} is a thread with some of the clients' sockets, and its own links to the cluster. */
public final class OrderFrontEnd {
    private OrderFrontEnd() {}

    public static void start(Node node, DeliveryStatus delivery) {
        Reception reception = new Reception(node, delivery);
        for (int number = 1; number <= reception.deskCount(); number++) {
            Network network = node.newNetwork();
            node.run("orders-" + number, network, reception.openDesk(network, new SequencerClient(node, network)));
        }
    }
}
