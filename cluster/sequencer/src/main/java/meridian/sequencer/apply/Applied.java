package meridian.sequencer.apply;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Predicate;
import meridian.sequencer.numbering.Entry;
import meridian.stream.block.Block;
import meridian.stream.log.StreamLog;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What the stream on disk says about the Raft log beside it. A block is made only from entries that were committed and
 * on this disk, and its time is the latest of theirs. So a log with no entry that late has lost more than a torn tail.
 *
 */
public final class Applied {

    private Applied() {}

    /** Recognises an entry as late as the stream's last block; empty if the checkpoint accounts for that. */
    public static Optional<Predicate<ByteBuffer>> beyond(Checkpoint checkpoint, StreamLog stream) {
        return stream.lastBlock()
                .filter(last -> last.lastSequence() > checkpoint.state().sequence())
                .map(Block::timeNanos)
                .filter(timeNanos -> timeNanos > checkpoint.state().timeNanos())
                .map(timeNanos -> input ->
                        Entry.timeNanos(new UnsafeBuffer(input, input.position(), input.remaining())) >= timeNanos);
    }
}
