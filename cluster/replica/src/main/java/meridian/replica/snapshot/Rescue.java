package meridian.replica.snapshot;

import java.util.Comparator;
import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/**
 * Says when a replica must save its own state outside the snapshotters' schedule, because no snapshot is left to start from or
 * because nobody else makes one. Each replica waits a round longer than the one before it, so the first that can spares the rest.
 */
public final class Rescue {
    private final int patienceRounds;

    private int neededRounds;
    private boolean wanted;
    private boolean onlyCopy;
    private boolean holdsLastState;

    Rescue(ClusterConfig cluster, NodeConfig self) {
        List<Integer> inTurn = cluster.nodes().stream()
                .filter(NodeConfig::isReplica)
                .sorted(Comparator.comparing(replica -> !replica.has(NodeRole.MATCHING)))
                .map(NodeConfig::id)
                .toList();
        patienceRounds = 1 + inTurn.indexOf(self.id());
    }

    void onRound(boolean needed, boolean startOnOffer) {
        neededRounds = needed ? neededRounds + 1 : 0;
        wanted = neededRounds > patienceRounds;
        onlyCopy = !startOnOffer;
    }

    void onLastState(boolean held) {
        holdsLastState = held;
    }

    /** As of the last round. The file may have been lost or damaged since it was written. */
    public boolean holdsLastState() {
        return holdsLastState;
    }

    public boolean isWanted() {
        return wanted;
    }

    public void onBegun() {
        wanted = false;
        neededRounds = 0;
    }

    /** Whether no replica in reach has a snapshot to start from, so that no witness may come back to certify anything. */
    public boolean isOnlyCopy() {
        return onlyCopy;
    }
}
