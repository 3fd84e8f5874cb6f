package meridian.stream.net;

import java.util.List;

/** What a server's word is worth. Asked on the server's thread. */
public interface Standing {
    /** That of one who has no vote. */
    Standing NONE = new Fixed(List.of(), 0, false);

    /** The IDs, ascending, of the sequencers that vote as of {@link #appliedIndex}. Empty if this node cannot say. */
    List<Integer> voters();

    /** The newest committed Raft entry that this node has applied. */
    long appliedIndex();

    boolean leads();

    /** Of a sequencer: whether its stream may hold fetched blocks that nothing has proved yet. It then reports no voters. */
    default boolean mayHoldUnprovenBlocks() {
        return false;
    }

    /** Of a relay: whether a majority of sequencers has vouched for its stream since its start. Its disk may be of another history. */
    default boolean isVouchedFor() {
        return false;
    }

    record Fixed(List<Integer> voters, long appliedIndex, boolean leads) implements Standing {}
}
