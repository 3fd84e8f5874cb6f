package meridian.replica;

import java.util.Set;
import meridian.protocol.Channel;

/** Describes a role to the replica that will run it. */
public interface RoleFactory {
    /** The channels whose output the role wants, and that the replica keeps recent history of. */
    Set<Channel> channels();

    /** Whether orders wait for this role, so that it is worth waking often. */
    default boolean onOrderPath() {
        return false;
    }

    Role open(ReplicaContext replica);
}
