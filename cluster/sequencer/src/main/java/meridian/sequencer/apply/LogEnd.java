package meridian.sequencer.apply;

import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import meridian.sequencer.numbering.Numbering;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.raft.Committed;
import meridian.sequencer.raft.RaftServer;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.stream.block.Block;
import meridian.stream.block.HistoryEnd;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Where the stream would end if all of a Raft log were committed. The stream files cannot say: they lack what was not yet
 * applied, and after a power cut what was not yet forced.
 *
 * @param digests of the newest blocks, by their last number
 */
public record LogEnd(Position position, Membership membership, NumberingState state, NavigableMap<Long, Long> digests) {
    /** Far more than a leader logs without committing. */
    private static final int DIGESTS_KEPT = 4096;

    /** Numbers the log without writing anything. Blocks. Empty if the log changes meanwhile, or it is no longer wanted. */
    static Optional<LogEnd> of(RaftServer log, Position last, Checkpoint checkpoint, BooleanSupplier wanted) {
        return of(log, last, checkpoint, wanted, block -> {});
    }

    /** The same, showing each block that follows the checkpoint. */
    public static Optional<LogEnd> of(
            RaftServer log, Position last, Checkpoint checkpoint, BooleanSupplier wanted, Consumer<Block> blocks) {
        Numbering numbering = new Numbering(checkpoint.state());
        NavigableMap<Long, Long> digests = new TreeMap<>();
        for (long index = checkpoint.position().index() + 1; index <= last.index(); index++) {
            Committed entry = wanted.getAsBoolean() ? log.asIfCommitted(index) : null;
            if (entry == null) {
                return Optional.empty();
            }
            ByteBuffer input = entry.input();
            Block block = input == null
                    ? null
                    : numbering.apply(new UnsafeBuffer(input, input.position(), input.remaining()));
            if (block != null) {
                blocks.accept(block);
                digests.put(block.lastSequence(), block.digest());
            }
            if (digests.size() > DIGESTS_KEPT) {
                digests.pollFirstEntry();
            }
        }
        return Optional.of(new LogEnd(last, Membership.of(log.membership().voters()), numbering.state(), digests))
                .filter(end -> log.last().equals(last));
    }

    /** Whether a stream that ends at this number is too old to hold anything that this log would give otherwise. */
    boolean settles(long sequence) {
        return sequence <= state.sequence() && (digests.isEmpty() || sequence < digests.firstKey());
    }

    boolean holds(HistoryEnd other) {
        return state.end().includes(other);
    }

    boolean gives(Block block) {
        return Long.valueOf(block.digest()).equals(digests.get(block.lastSequence()));
    }
}
