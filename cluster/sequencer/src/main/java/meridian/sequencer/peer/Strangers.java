package meridian.sequencer.peer;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** What a sequencer can tell of disks that are another cluster's, its own included. Any thread may call. */
public final class Strangers {
    /**
     * A disk brings its own list of voters. Those of a shorter list could all be on wrong disks while most of the cluster's are
     * sound, and no change of members ends in one.
     */
    private static final int FEWEST_VOTERS = 3;

    private final Origin origin;
    private final List<Peer> peers;
    private volatile List<Integer> voters = List.of();

    Strangers(Origin origin, List<Peer> peers) {
        this.origin = origin;
        this.peers = peers;
    }

    /** By this member's own log. */
    public void onVoters(List<Integer> newVoters) {
        voters = newVoters;
    }

    /** Whether the cluster's history may be with sequencers that this one's voters can do without. Allocates nothing. */
    public boolean mayOutnumberIt() {
        int strangers = 0;
        for (int i = 0; i < peers.size(); i++) {
            if (isAwaited(peers.get(i))) {
                return true;
            }
            strangers += peers.get(i).hasAnotherHistory() ? 1 : 0;
        }
        return 2 * strangers > peers.size() + 1;
    }

    private boolean isAwaited(Peer peer) {
        return voters.size() < FEWEST_VOTERS && peer.mayHaveAnotherHistory() && !voters.contains(peer.id());
    }

    /** Whether this member has no history yet, and its peers offer it more than one. */
    public boolean offerItSeveral() {
        return origin.digest() == Origin.UNKNOWN
                && peers.stream()
                                .mapToLong(Peer::origin)
                                .filter(digest -> digest != Origin.UNKNOWN)
                                .distinct()
                                .count()
                        > 1;
    }

    /** Why nobody should say where history ends until the disks have been looked at. */
    public Optional<String> doubt() {
        List<Integer> others = ids(Peer::hasAnotherHistory);
        if (!others.isEmpty()) {
            return Optional.of("sequencers " + others + " have another history, so some disk is another cluster's");
        }
        if (offerItSeveral()) {
            return Optional.of("sequencers " + ids(peer -> peer.origin() != Origin.UNKNOWN)
                    + " do not all have the same history, so some disk is another cluster's");
        }
        List<Integer> awaited = voters.isEmpty() ? List.of() : ids(this::isAwaited);
        return awaited.isEmpty()
                ? Optional.empty()
                : Optional.of("its disk has only the voters " + voters + ", so until sequencers " + awaited
                        + " have answered it may be another cluster's");
    }

    private List<Integer> ids(Predicate<Peer> test) {
        return peers.stream().filter(test).map(Peer::id).toList();
    }
}
