package meridian.sequencer.raft;

import java.nio.ByteBuffer;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;

/**
 * One committed entry of the Raft log.
 *
 * @param input what a leader's intake logged, or null for one of Raft's own entries
 * @param membership null unless the entry states it, as the first of every term does
 */
public record Committed(Position position, ByteBuffer input, Membership membership) {}
