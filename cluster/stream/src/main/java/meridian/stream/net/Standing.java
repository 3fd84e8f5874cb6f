package meridian.stream.net;

import java.util.List;
import meridian.protocol.links.Confirmation;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;

/** What a server's word is worth. Asked on the server's thread. */
public interface Standing {
    /** That of one who has no vote. */
    Standing NONE = new Fixed(List.of(), 0, false, Timelines.NONE);

    /**
     * The IDs, ascending, of the sequencers that vote as of {@link #appliedIndex}. Empty unless this node vouches for its stream and timelines.
     * A relay, which has no vote, names those that vouched for its last block.
     */
    List<Integer> voters();

    /** The newest committed Raft entry that this node has applied. */
    long appliedIndex();

    boolean leads();

    /** Those that this node's stream belongs to. The same object until they change. */
    Timelines timelines();

    /** Of a relay. */
    default Confirmation confirmation() {
        return Confirmation.NONE;
    }

    /** Whether a relay may have passed on records beyond the end of its stream. */
    default boolean mayHaveForgotten() {
        return false;
    }

    /** The last record that a relay has found behind damage and could not prove, or 0. */
    default long unprovedSequence() {
        return 0;
    }

    /** Whether a promotion is under way that may keep none of what this node takes from now on. */
    default boolean isFenced() {
        return false;
    }

    /** A {@link SightingReporter} says how far it knows the history to have gone. */
    default void onSighting(int senderId, HistoryEnd seen) {}

    record Fixed(List<Integer> voters, long appliedIndex, boolean leads, Timelines timelines) implements Standing {}
}
