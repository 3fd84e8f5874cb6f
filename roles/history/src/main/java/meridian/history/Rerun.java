package meridian.history;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import meridian.core.Core;
import meridian.history.rows.Batch;
import meridian.history.rows.RecordOutput;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.replica.poison.RecordGate;
import meridian.stream.block.Timelines;

/** Makes the rows of past records once more, for a command. As in the role, only those that the witnesses certify are passed on. */
public final class Rerun {
    /** What the venue still keeps. */
    public interface Records {
        /** The earliest state from which they can be replayed. */
        Core earliestCore(OutputHandler output);

        Timelines timelines();

        void read(long from, long to, RecordHandler handler);
    }

    private Rerun() {}

    /**
     * @param after records up to here make no rows
     * @param chains each matching replica's chain value at {@code through}, by node ID
     */
    public static void run(Records records, long after, long through, Map<Integer, Long> chains, Consumer<Batch> rows) {
        Checkpoint end = new Checkpoint.Asked(through, Timelines.NO_ID, chains);
        Checkpoints checkpoints = new Checkpoints();
        checkpoints.add(end);
        Set<Long> rejected = new HashSet<>();
        AtomicLong passedOn = new AtomicLong(after);
        CertifiedReplay replay;
        do {
            RecordOutput output = new RecordOutput();
            Core core = records.earliestCore(output);
            passedOn.accumulateAndGet(core.sequence(), Math::max);
            RecordGate gate = new RecordGate(core, new TreeSet<>(rejected), rejected, records.timelines()::idAt);
            replay = new CertifiedReplay(
                    core,
                    output,
                    passedOn.get(),
                    gate,
                    checkpoints,
                    CertifiedReplay.Limits.USUAL,
                    rows.andThen(batch -> passedOn.set(batch.through())));
            records.read(core.sequence() + 1, through, withRoom(replay));
        } while (replay.mustBeRepeated());
        if (passedOn.get() < through) {
            throw new HistoryException("too few witnesses have given their hash at " + through);
        }
    }

    private static RecordHandler withRoom(CertifiedReplay replay) {
        return (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            if (replay.room() > 0) {
                replay.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            }
        };
    }
}
