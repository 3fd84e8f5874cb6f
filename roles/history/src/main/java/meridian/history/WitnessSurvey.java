package meridian.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.replica.peer.PeerClient;
import meridian.stream.block.Timelines;

/** Makes a checkpoint twice a second, by asking the matching replicas for their chain values near the head of the stream. */
final class WitnessSurvey {
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MOST_WITNESSES = 5;

    /** Replicas that have started from a later snapshot will never have an answer. */
    private static final int ROUNDS_OF_PATIENCE = 10;

    private final PeerClient peers;
    private final List<NodeConfig> replicas;
    private final Checkpoints checkpoints;
    /** The quickest answers may then be a standby's, which have no vote, so the others have until the next round. */
    private final boolean hasStandby;

    private final Set<Integer> beingAsked = new HashSet<>();
    private Checkpoint.Asked open;
    private int roundsOpen;
    private long headAtLastRound;
    private long nextRoundNanos;

    WitnessSurvey(Node node, PeerClient peers, Checkpoints checkpoints) {
        this.peers = peers;
        this.checkpoints = checkpoints;
        hasStandby = node.cluster().hasStandby();
        replicas = node.cluster().nodes(NodeRole.MATCHING);
        nextRoundNanos = node.clock().nanoTime();
    }

    /** It asks about the head of a round ago, which the witnesses have had time to reach. */
    void poll(long nowNanos, long head, Timelines venue) {
        if (nowNanos - nextRoundNanos < 0) {
            return;
        }
        nextRoundNanos = nowNanos + ROUND_NANOS;
        if (open == null || hasEnoughAnswers(open) || ++roundsOpen == ROUNDS_OF_PATIENCE) {
            if (roundsOpen == ROUNDS_OF_PATIENCE || (hasStandby && open != null)) {
                checkpoints.add(open); // One answer is enough if there is only one witness.
            }
            open = new Checkpoint.Asked(headAtLastRound, venue.idAt(headAtLastRound), new HashMap<>());
            roundsOpen = 0;
        }
        headAtLastRound = head;
        if (open.sequence() == 0) {
            open = null;
        } else {
            replicas.forEach(replica -> ask(replica, open));
        }
    }

    private void ask(NodeConfig replica, Checkpoint.Asked asked) {
        if (asked.chains().containsKey(replica.id()) || !beingAsked.add(replica.id())) {
            return;
        }
        var unused = peers.chains(replica, asked.sequence(), asked.sequence()).whenComplete((chains, failure) -> {
            beingAsked.remove(replica.id());
            if (failure == null && chains.length == 1) {
                asked.chains().put(replica.id(), chains[0]);
            }
            if (hasEnoughAnswers(asked) && !hasStandby) {
                checkpoints.add(asked);
            }
        });
    }

    /** A guess, since only a core at that record knows who the witnesses are. */
    private boolean hasEnoughAnswers(Checkpoint.Asked asked) {
        return asked.chains().size() > Math.min(replicas.size(), MOST_WITNESSES) / 2;
    }
}
