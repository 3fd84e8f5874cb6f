package meridian.sequencer.raft;

import java.util.UUID;
import meridian.platform.ClusterConfig;

/** Lets the simulation read the members' requests. */
public final class GroupId {
    private GroupId() {}

    public static UUID of(ClusterConfig cluster) {
        return RaftFiles.groupOf(cluster);
    }
}
