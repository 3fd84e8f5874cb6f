package meridian.sequencer.numbering;

import java.util.OptionalLong;
import meridian.platform.LoginTickets;
import meridian.protocol.DeskAddress;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.ProvenLoginDecoder;
import meridian.protocol.sbe.TimelineStartedDecoder;
import meridian.protocol.version.KnownVersions;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import meridian.stream.block.RecordCursor;
import meridian.stream.block.Timelines;
import meridian.stream.ingress.Batch;
import org.agrona.DirectBuffer;

/**
 * Turns committed entries into blocks of the stream: drops what must not be numbered, and numbers the rest densely. It
 * depends on nothing but the entries, so every sequencer makes the same blocks.
 */
public final class Numbering {
    /**
     * For each node. Its longest-silent submitter is forgotten for a new one of its own, so that nothing which other nodes do
     * while it sleeps can have a batch numbered twice.
     */
    static final int MAX_SUBMITTERS = 8192;

    /** The writer of ticks, and of each timeline's first record. No node has this ID. */
    private static final int THE_SEQUENCERS = 0;

    /** From this cluster version, a block names the batches of the nodes' own messages. */
    static final int ORIGINS_VERSION = 5;

    private static final long LOGGED_IN = 1;
    /** The holder of a login that came without a ticket, which only a cluster without keys takes. */
    private static final long ANYBODY = 0;

    /** By session ID: its epoch and the logged-in bit, its highest client order ID, and the submitter that holds its login. */
    private final Table sessions;

    private final Table submitters;
    private final SeenBatches seen;

    private final BlockBuilder block = new BlockBuilder();
    private long sequence;
    private long digest;
    private long timeNanos;
    private long leadNanos;
    private long retainFrom;
    private long fingerprint;
    private Timelines timelines;

    public Numbering(NumberingState state) {
        sessions = new Table(state.sessions());
        submitters = new Table(state.submitters());
        seen = new SeenBatches(submitters);
        sequence = state.sequence();
        digest = state.digest();
        timeNanos = state.timeNanos();
        leadNanos = state.leadNanos();
        retainFrom = state.retainFrom();
        fingerprint = state.fingerprint();
        timelines = state.timelines();
        block.inTimeline(timelines.currentId());
    }

    /** Returns the entry's block, valid until the next call, or null if nothing in it earned a number. */
    public Block apply(DirectBuffer entry) {
        KnownVersions.ALL.require(Entry.version(entry), "an entry of the log");
        timeNanos = Math.max(timeNanos, Entry.timeNanos(entry));
        leadNanos = Entry.leadNanos(entry);
        block.begin(sequence + 1, digest);
        if (Entry.beginsTimeline(entry)) {
            beginTimeline(Entry.version(entry), Entry.timelineStart(entry), Entry.missedNanos(entry));
        } else {
            applyInputs(entry);
        }
        Block finished = null;
        if (block.count() > 0) {
            finished = block.finish(timeNanos, retainFrom);
            sequence = finished.lastSequence();
            digest = finished.digest();
            timelines = timelines.through(finished);
        }
        fingerprint = Table.mix(Table.mix(Table.mix(fingerprint, digest), tableHash()), timeNanos + retainFrom);
        return finished;
    }

    private void beginTimeline(int version, TimelineStart proposed, OptionalLong missedNanos) {
        TimelineStart start = proposed.after(timelines, sequence);
        timelines = timelines.upTo(sequence);
        DirectBuffer message = start.message(version, timelines.currentId(), sequence, missedNanos);
        block.inTimeline(start.timelineId()).add(RecordKind.SERVICE, THE_SEQUENCERS, message, 0, message.capacity());
    }

    private void applyInputs(DirectBuffer entry) {
        if (Entry.ticks(entry)) {
            block.add(RecordKind.TICK, THE_SEQUENCERS, entry, 0, Entry.tickBytes(entry));
        }
        for (int batch = Entry.HEADER_BYTES; batch < entry.capacity(); batch += Batch.length(entry, batch)) {
            if (seen.isFirstCopy(Batch.submitter(entry, batch), Batch.number(entry, batch), sequence)) {
                applyBatch(entry, batch);
            }
        }
    }

    /**
     * Goes on with a block whose entry is lost. Its records say what it did to the sessions, and its origins which batches of the nodes'
     * own messages it has. False if it does not follow the last.
     */
    public boolean adopt(Block next) {
        if (next.firstSequence() != sequence + 1 || next.previousDigest() != digest) {
            return false;
        }
        new RecordCursor()
                .open(next, next.firstSequence())
                .deliver(
                        (number, time, kind, writerId, payload, offset, length) ->
                                redo(kind, writerId, holderOf(payload, offset, length)),
                        Long.MAX_VALUE);
        next.forEachOrigin((origin, number) -> seen.isFirstFrom(origin, number, sequence));
        sequence = next.lastSequence();
        digest = next.digest();
        timelines = timelines.through(next);
        block.inTimeline(timelines.currentId());
        timeNanos = Math.max(timeNanos, next.timeNanos());
        retainFrom = Math.max(retainFrom, next.retainFrom());
        fingerprint = Table.mix(fingerprint, digest);
        return true;
    }

    /** The leader has checked that a proven login names the node that wrote it. Which of its submitters did is lost. */
    private static long holderOf(DirectBuffer login, int offset, int length) {
        if (length < Envelope.HEADER_BYTES + ProvenLoginDecoder.BLOCK_LENGTH
                || Envelope.templateId(login, offset) != ProvenLoginDecoder.TEMPLATE_ID) {
            return ANYBODY;
        }
        return Batch.anySubmitterOf(DeskAddress.nodeId(new ProvenLoginDecoder()
                .wrapAndApplyHeader(login, offset, new MessageHeaderDecoder())
                .gatewayId()));
    }

    private void redo(RecordKind kind, int sessionId, long holder) {
        if (kind == RecordKind.TICK || kind == RecordKind.SERVICE) {
            return;
        }
        int row = sessions.find(sessionId) == Table.ABSENT ? sessions.add(sessionId) : sessions.find(sessionId);
        long epoch = sessions.first(row) >> 1;
        switch (kind) {
            case REQUEST -> sessions.set(row, sessions.first(row), sessions.second(row) + 1);
            case LOGIN -> sessions.set(row, (epoch + 1) << 1 | LOGGED_IN, sessions.second(row), holder);
            default -> sessions.set(row, epoch << 1, sessions.second(row));
        }
    }

    private void applyBatch(DirectBuffer entry, int batch) {
        int length = Batch.length(entry, batch);
        if (!Batch.isWellFormed(entry, batch, length)) {
            throw new IllegalStateException("the log holds a batch that this binary cannot read");
        }
        retainFrom = Math.max(retainFrom, Math.min(sequence + 1, Batch.releaseBefore(entry, batch)));
        boolean hasService = false;
        // Each session's row is a wait for memory, and in a loop this short the waits overlap.
        for (int input = batch + Batch.HEADER_BYTES; input < batch + length; input = Batch.nextInput(entry, input)) {
            sessions.touch(Batch.writerId(entry, input));
            hasService |= Batch.kind(entry, input) == RecordKind.SERVICE
                    && !isForged(RecordKind.SERVICE, Batch.writerId(entry, input), entry, input);
        }
        long submitter = Batch.submitter(entry, batch);
        boolean repeatsService = Entry.version(entry) >= ORIGINS_VERSION
                && hasService
                && !nameOrigin(submitter, Batch.number(entry, batch));
        for (int input = batch + Batch.HEADER_BYTES; input < batch + length; input = Batch.nextInput(entry, input)) {
            RecordKind kind = Batch.kind(entry, input);
            int writerId = Batch.writerId(entry, input);
            if (!isForged(kind, writerId, entry, input)
                    && !(repeatsService && kind == RecordKind.SERVICE)
                    && admits(
                            kind, submitter, writerId, Batch.epoch(entry, input), Batch.clientOrderId(entry, input))) {
                block.add(kind, writerId, entry, input + Batch.INPUT_HEADER_BYTES, Batch.payloadBytes(entry, input));
            }
        }
    }

    /** False if a block that was adopted has named this batch already. */
    private boolean nameOrigin(long submitter, long number) {
        long origin = seen.originOf(submitter);
        boolean isFirst = seen.isFirstFrom(origin, number, sequence);
        if (isFirst) {
            block.addOrigin(origin, number);
        }
        return isFirst;
    }

    /** Whether a node has written what only the sequencers may. */
    private static boolean isForged(RecordKind kind, int writerId, DirectBuffer entry, int input) {
        return kind == RecordKind.SERVICE
                && (writerId == THE_SEQUENCERS
                        || (Batch.payloadBytes(entry, input) >= Envelope.HEADER_BYTES
                                && Envelope.templateId(entry, input + Batch.INPUT_HEADER_BYTES)
                                        == TimelineStartedDecoder.TEMPLATE_ID));
    }

    private boolean admits(RecordKind kind, long submitter, int writerId, int epoch, long clientOrderId) {
        return switch (kind) {
            case REQUEST -> admitsRequest(submitter, writerId, epoch, clientOrderId);
            case LOGIN -> admitsLogin(clientOrderId == LoginTickets.NONE ? ANYBODY : submitter, writerId, epoch);
            case LOGOUT -> admitsLogout(submitter, writerId, epoch, clientOrderId == Batch.ONLY_IF_HELD);
            case SERVICE -> true;
            case TICK -> false;
        };
    }

    private boolean admitsRequest(long submitter, int sessionId, int epoch, long clientOrderId) {
        int row = sessions.find(sessionId);
        if (!isLoggedIn(row, epoch) || clientOrderId != sessions.second(row) + 1 || !isHeldBy(row, submitter)) {
            return false;
        }
        sessions.set(row, sessions.first(row), clientOrderId);
        return true;
    }

    private boolean admitsLogin(long holder, int sessionId, int replacedEpoch) {
        int row = sessions.find(sessionId);
        long epoch = row == Table.ABSENT ? 0 : sessions.first(row) >> 1;
        if (replacedEpoch != epoch) {
            return false;
        }
        if (row == Table.ABSENT) {
            row = sessions.add(sessionId);
        }
        sessions.set(row, (epoch + 1) << 1 | LOGGED_IN, sessions.second(row), holder);
        return true;
    }

    private boolean admitsLogout(long submitter, int sessionId, int epoch, boolean onlyIfHeld) {
        int row = sessions.find(sessionId);
        if (!isLoggedIn(row, epoch) || (onlyIfHeld && !isHeldBy(row, submitter))) {
            return false;
        }
        sessions.set(row, (long) epoch << 1, sessions.second(row));
        return true;
    }

    private boolean isLoggedIn(int row, int epoch) {
        return row != Table.ABSENT && sessions.first(row) == ((long) epoch << 1 | LOGGED_IN);
    }

    /**
     * Every desk hears of every login, so knowing an epoch proves nothing. Nor does the node's key, which may have been copied
     * while the node runs on. A submitter's ID is known only to itself and the sequencers.
     */
    private boolean isHeldBy(int row, long submitter) {
        long holder = sessions.third(row);
        return holder == submitter || holder == ANYBODY || holder == Batch.anySubmitterOf(Batch.nodeOf(submitter));
    }

    public long sequence() {
        return sequence;
    }

    public Timelines timelines() {
        return timelines;
    }

    /** Chained over every entry so far: it covers the blocks, and also the state that no block shows. */
    public long fingerprint() {
        return fingerprint;
    }

    public NumberingState state() {
        return new NumberingState(
                sequence,
                digest,
                timeNanos,
                retainFrom,
                fingerprint,
                tableHash(),
                sessions.copyOfCells(),
                submitters.copyOfCells(),
                timelines,
                leadNanos);
    }

    /** For fault injection: moves every high-water mark and the time, as damaged memory might. */
    public void corrupt() {
        sessions.damageEveryRow();
        timeNanos += 1_000_000_000;
    }

    private long tableHash() {
        return sessions.hash() + submitters.hash();
    }
}
