package meridian.stream.net;

import java.util.List;

/** What a server's word is worth. Asked on the server's thread. */
public interface Standing {
    /** That of a relay, which has no vote. */
    Standing NONE = new Fixed(List.of(), 0, false);

    /** The IDs, ascending, of the sequencers that vote as of {@link #appliedIndex}. Empty if this node cannot say. */
    List<Integer> voters();

    /** The newest committed Raft entry that this node has applied. */
    long appliedIndex();

    boolean leads();

    record Fixed(List<Integer> voters, long appliedIndex, boolean leads) implements Standing {}
}
