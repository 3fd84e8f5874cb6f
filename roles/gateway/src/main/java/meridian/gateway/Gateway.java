package meridian.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.gateway.clients.FrontDesk;
import meridian.gateway.clients.Reception;
import meridian.gateway.venue.VenueFeed;
import meridian.gateway.venue.VenueRole;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.RoleFactory;
import meridian.stream.ingress.SequencerClient;

/**
 * Order entry. Each {@link FrontDesk} is a thread with some of the clients' sockets and its own way into the sequence, so
 * a request never waits for the core. The {@link VenueRole}, on the replica's thread, passes each the certified responses
 * of its sessions. A node needs an instance of its own.
 */
public final class Gateway implements RoleFactory {
    private record Desk(FrontDesk duty, Network network) {}

    /** They outlive the roles, of which a replica opens a new one each time it is rebuilt. */
    private final List<Desk> desks = new ArrayList<>();

    @Override
    public Set<Channel> channels() {
        return Set.of(Channel.RESPONSE);
    }

    @Override
    public boolean onOrderPath() {
        return true;
    }

    @Override
    public boolean readsCore() {
        return true;
    }

    @Override
    public Role open(ReplicaContext replica) {
        if (desks.isEmpty()) {
            openDesks(replica.node());
        }
        List<VenueFeed> feeds = new ArrayList<>();
        for (Desk desk : desks) {
            VenueFeed feed = new VenueFeed(replica.network(), desk.network());
            desk.duty().follow(feed);
            feeds.add(feed);
        }
        return new VenueRole(replica, feeds);
    }

    private void openDesks(Node node) {
        Reception reception = new Reception(node);
        for (int number = 1; number <= reception.deskCount(); number++) {
            Network network = node.newNetwork();
            FrontDesk desk = reception.openDesk(network, new SequencerClient(node, network));
            desks.add(new Desk(desk, network));
            node.run("clients-" + number, network, desk);
        }
    }
}
