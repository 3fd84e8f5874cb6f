package meridian.simulation;

import java.util.Optional;
import meridian.platform.NodeRole;

/** As {@link MissedFeed}, for the gateway replicas and the front ends for orders. */
public final class MissedResponses {
    private MissedResponses() {}

    public static Optional<String> violation(long seed) {
        return MissedFeed.violation(seed, NodeRole.GATEWAY);
    }
}
