package meridian.dropcopy;

import java.util.Set;
import meridian.protocol.Channel;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.RoleFactory;

/** The drop copy role: a FIX 4.4 acceptor that reports each clearing firm's fills. See docs/drop-copy.md. */
public final class DropCopy implements RoleFactory {
    /** Kept here because it must not start again when a rebuilt replica opens a new role. */
    private int reservations;

    @Override
    public Set<Channel> channels() {
        return Set.of(Channel.CLEARING);
    }

    @Override
    public boolean readsCore() {
        return true;
    }

    @Override
    public Role open(ReplicaContext replica) {
        long incarnation = replica.node().incarnation();
        return new Acceptor(replica, () -> incarnation << Integer.SIZE | Integer.toUnsignedLong(++reservations));
    }
}
