package meridian.gateway;

import java.util.Set;
import meridian.gateway.clients.FrontDesk;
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
 * Order entry, in two duties. The {@link FrontDesk} has the clients' sockets and its own way into the sequence, so a
 * request never waits for the core. The {@link VenueRole}, on the replica's thread, passes it the certified responses of
 * its sessions. A node needs an instance of its own.
 */
public final class Gateway implements RoleFactory {
    /** Outlives the roles, of which a replica opens a new one each time it is rebuilt. */
    private FrontDesk desk;

    private Network deskNetwork;

    @Override
    public Set<Channel> channels() {
        return Set.of(Channel.RESPONSE);
    }

    @Override
    public boolean onOrderPath() {
        return true;
    }

    @Override
    public Role open(ReplicaContext replica) {
        if (desk == null) {
            Node node = replica.node();
            deskNetwork = node.newNetwork();
            desk = new FrontDesk(node, deskNetwork, new SequencerClient(node, deskNetwork));
            node.run("clients", deskNetwork, desk);
        }
        VenueFeed feed = new VenueFeed(replica.network(), deskNetwork);
        desk.follow(feed);
        return new VenueRole(replica, feed);
    }
}
