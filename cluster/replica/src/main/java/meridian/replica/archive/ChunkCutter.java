package meridian.replica.archive;

import java.util.ArrayDeque;
import java.util.Queue;
import meridian.core.DamagedStateException;
import org.agrona.DirectBuffer;

/**
 * Gathers one kind of a core's output into batches, each of which becomes a chunk. Of what lies before the end of its store, it
 * gathers only the gaps. For the replica's thread.
 */
final class ChunkCutter {
    interface Sink {
        /** Takes a full batch, and returns an empty one. */
        OutputBatch onCut(ChunkStore store, Span records, OutputBatch batch);
    }

    private final ChunkStore store;
    private final int batchBytes;
    private final Sink sink;

    /** The runs of records whose output is to be written. The last has no end. */
    private final Queue<Span> wanted = new ArrayDeque<>();

    private OutputBatch filling = new OutputBatch();
    private long wantedThrough;
    private long cutSequence;
    private long writtenThrough;
    private long outputSequence;

    ChunkCutter(ChunkStore store, long afterSequence, int batchBytes, Sink sink) {
        this.store = store;
        this.batchBytes = batchBytes;
        this.sink = sink;
        long held = store.throughSequence();
        wanted.addAll(store.holdings().gaps(afterSequence, held));
        wanted.add(new Span(Math.max(afterSequence, held), Long.MAX_VALUE));
        beginNextRun();
    }

    void add(long sequence, long stream, long number, DirectBuffer message, int offset, int length) {
        if (sequence <= writtenThrough) {
            throw new DamagedStateException("output of record " + sequence + " came after its chunk had ended");
        }
        endGapsThrough(sequence - 1);
        if (sequence <= cutSequence) {
            return; // A replay of what is archived already.
        }
        if (sequence != outputSequence && filling.bytes() >= batchBytes) {
            cut(sequence - 1);
        }
        outputSequence = sequence;
        filling.add(stream, number, message, offset, length);
    }

    void cut(long throughSequence) {
        endGapsThrough(throughSequence);
        endChunk(throughSequence);
    }

    /** The chunk may end later than its gap, since any output in between would have ended it sooner. */
    void endGapsThrough(long sequence) {
        while (wantedThrough <= sequence) {
            endChunk(sequence);
            beginNextRun();
        }
    }

    private void beginNextRun() {
        Span run = wanted.remove();
        cutSequence = Math.max(cutSequence, run.afterSequence());
        wantedThrough = run.throughSequence();
    }

    private void endChunk(long throughSequence) {
        if (throughSequence > cutSequence) {
            filling = sink.onCut(store, new Span(cutSequence, throughSequence), filling);
            cutSequence = throughSequence;
            writtenThrough = throughSequence;
        }
    }
}
