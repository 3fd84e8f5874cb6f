package meridian.gateway;

import java.util.Set;
import meridian.protocol.Channel;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.RoleFactory;

/** The gateway role: supplies the front ends for order entry with certified responses. See docs/front-ends.md. */
public final class Gateway implements RoleFactory {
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
        return new ResponseRouter(replica);
    }
}
