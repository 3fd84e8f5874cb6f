package meridian.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.core.Core;
import meridian.core.ReadAhead;
import meridian.core.UnknownVersionException;
import meridian.history.rows.Batch;
import meridian.history.rows.RecordOutput;
import meridian.history.rows.Recorder;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.replica.poison.RecordGate;
import org.agrona.DirectBuffer;

/**
 * One core's way through the stream. It holds its rows back until it reaches a checkpoint that certifies them. If they grow too many
 * first, as after the node has been away, it drops them and notes its chain values instead. Once a checkpoint has certified those,
 * they are checkpoints themselves, close enough together for another core to make the rows again.
 */
final class CertifiedReplay implements RecordHandler {
    /** @param rowsHeld in all, while they wait for a checkpoint */
    record Limits(int rowsPerBatch, int rowsHeld) {
        static final Limits USUAL = new Limits(500_000, 2_000_000);
    }

    @FunctionalInterface
    interface Source {
        /** Hands over at most so many records, and returns how many. */
        int deliver(long first, long most, RecordHandler handler);
    }

    static final class RecordFailure extends RuntimeException {
        private static final long serialVersionUID = 1;

        final long sequence;

        RecordFailure(long sequence, Throwable cause) {
            super("record " + sequence + " throws " + cause, cause);
            this.sequence = sequence;
        }
    }

    private final Core core;
    private final Recorder recorder;
    private final ReadAhead readAhead;
    private final RecordGate gate;
    private final Checkpoints checkpoints;
    private final Limits limits;
    private final Consumer<Batch> database;
    private final List<Batch> held = new ArrayList<>();
    private final List<Checkpoint> passed = new ArrayList<>();
    private final long after;
    private Checkpoint next;
    private long uncertifiedRows;
    private boolean mustBeRepeated;

    /** @param after the last record that the database has */
    CertifiedReplay(
            Core core,
            RecordOutput output,
            long after,
            RecordGate gate,
            Checkpoints checkpoints,
            Limits limits,
            Consumer<Batch> database) {
        this.core = core;
        this.after = after;
        this.gate = gate;
        this.checkpoints = checkpoints;
        this.limits = limits;
        this.database = database;
        recorder = new Recorder(core, output, after);
        readAhead = core.readingAhead(this);
    }

    long sequence() {
        return core.sequence();
    }

    /** How many more records it takes just now. */
    long room() {
        if (mustBeRepeated) {
            return 0;
        }
        next = checkpoints.firstAfter(Math.max(after, core.sequence()));
        return Math.max(0, (next == null ? after : next.sequence()) - core.sequence());
    }

    /** Takes as many records as the source has and it has room for, up to a limit, and returns how many. It is quicker than one by one. */
    int take(int most, Source source) {
        long first = core.sequence() + 1;
        long wanted = Math.min(most, room());
        int taken = 0;
        while (taken < wanted) {
            int delivered = source.deliver(first + taken, wanted - taken, readAhead);
            if (delivered == 0) {
                break;
            }
            taken += delivered;
        }
        readAhead.flush();
        return taken;
    }

    boolean mustBeRepeated() {
        return mustBeRepeated;
    }

    /** @throws HistoryException if the witnesses have another chain value */
    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        if (!gate.admits(sequence)) {
            mustBeRepeated = true; // It has applied a record that later votes have rejected.
        }
        if (mustBeRepeated) {
            return;
        }
        try {
            recorder.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
        } catch (UnknownVersionException e) {
            throw new HistoryException(e.getMessage());
        } catch (RuntimeException | StackOverflowError | AssertionError e) {
            throw new RecordFailure(sequence, e);
        }
        if (kind == RecordKind.SERVICE) {
            gate.afterNodeRecord(sequence, writerId, payload, offset, length);
        }
        if (core.control().witnessesJustChanged()) {
            gate.witnessesChanged(sequence, core.control().witnesses());
        }
        if (next != null && sequence == next.sequence()) {
            cut();
            next.certifiedChain(core.control().witnesses()).ifPresent(this::onCertified);
        } else if (recorder.rowCount() >= limits.rowsPerBatch()) {
            cut();
        }
    }

    private void cut() {
        uncertifiedRows += recorder.rowCount();
        held.add(recorder.cut());
        passed.add(new Checkpoint.Passed(core.sequence(), core.control().timelineId(), core.chain()));
        if (hasDroppedRows()) {
            held.forEach(Batch::release);
            held.clear();
        }
    }

    private boolean hasDroppedRows() {
        return uncertifiedRows > limits.rowsHeld() && passed.size() > 1;
    }

    private void onCertified(long chain) {
        if (chain != core.chain()) {
            checkpoints.drop(next); // The votes that reject a record may lie beyond it.
            throw new HistoryException("its hash at " + core.sequence() + " is not that of the witnesses");
        }
        mustBeRepeated = hasDroppedRows();
        passed.forEach(checkpoints::add);
        held.forEach(database);
        passed.clear();
        held.clear();
        uncertifiedRows = 0;
    }
}
