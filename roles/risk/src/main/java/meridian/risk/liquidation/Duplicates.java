package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.core.trading.Liquidations;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Keeps back a proposal whose like another replica has already put into the sequence, beyond what this one has seen the result of. The
 * core would ignore it. The {@link Liquidator} goes on as if it had been sent, so every replica stays ready to do all the work.
 *
 * <p>Replicas that keep up propose at the same moment. So one that mostly comes second waits a little, and then always does. It waits only
 * while another's proposals keep coming, and nothing is kept back unless there is a wave of them. See {@code journal/1421}.
 */
final class Duplicates implements Proposer.Preview {
    /** Somewhat more than a proposal takes to come back in the sequence. */
    static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** So many proposals make a wave, which ends when they have taken longer than the time below. */
    private static final int WAVE = 500;

    private static final long WAVE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** By then a ranking has taken back all that it handed out, and so has begun a new line. */
    private static final long LINE_LASTS_NANOS = 3 * DistressedAccount.IGNORED_AFTER_NANOS;

    private static final int MOST_KEPT_FOR_LINES = 16_384;
    private static final double WEIGHT_OF_ONE_RACE = 1.0 / 64;
    private static final int MESSAGE_BYTES = MessageHeaderDecoder.ENCODED_LENGTH + LiquidateDecoder.BLOCK_LENGTH;

    private static final class Waiting {
        final byte[] bytes = new byte[MESSAGE_BYTES];
        int length;
        long seenSequence;
        long sinceNanos;
    }

    /** Even a proposal that the core ignores puts its names in line, so these must go before any other of their line. */
    private static final class Line {
        final List<Waiting> keptBack = new ArrayList<>();
        long usedNanos;
    }

    private final Proposer proposer;
    private final AtomicLong sent;
    private final OthersProposals others = new OthersProposals();
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final Deque<Waiting> spares = new ArrayDeque<>();
    private final Long2ObjectHashMap<Line> lines = new Long2ObjectHashMap<>();
    private final UnsafeBuffer message = new UnsafeBuffer();
    private final LiquidateDecoder proposal = new LiquidateDecoder();

    private long nowNanos;
    private long seenSequence;
    private int counted;
    private long countedSinceNanos;
    private long waveUntilNanos;
    private long heardOthersNanos;
    private long tidiedNanos;
    private int keptForLines;
    /** The share of this replica's latest proposals that another made first. */
    private double beaten;

    /** @param sent counts the messages that go */
    Duplicates(Proposer proposer, AtomicLong sent, long nowNanos) {
        this.proposer = proposer;
        this.sent = sent;
        this.nowNanos = countedSinceNanos = waveUntilNanos = heardOthersNanos = tidiedNanos = nowNanos;
    }

    /** The proposals that follow rest on the records up to this one. */
    void onSeen(long sequence) {
        seenSequence = sequence;
    }

    void offer(DirectBuffer made) {
        if (decode(made, 0).accountId() == Liquidations.ROLL_CALL) {
            send(made);
            return;
        }
        if (++counted == WAVE) {
            waveUntilNanos = nowNanos - countedSinceNanos < WAVE_NANOS ? nowNanos + 2 * WAVE_NANOS : waveUntilNanos;
            counted = 0;
        }
        countedSinceNanos = counted == 1 ? nowNanos : countedSinceNanos;
        if (waveUntilNanos - nowNanos <= 0 && isEmpty()) {
            send(made);
            return;
        }
        Waiting next = spares.isEmpty() ? new Waiting() : spares.pop();
        next.length = made.capacity();
        made.getBytes(0, next.bytes, 0, next.length);
        next.seenSequence = seenSequence;
        next.sinceNanos = nowNanos;
        waiting.add(next);
    }

    /** Whether it has nothing that it may yet have to send. */
    boolean isEmpty() {
        return waiting.isEmpty() && lines.isEmpty();
    }

    void beginStep(long atNanos) {
        nowNanos = atNanos;
    }

    /** Sends or drops what has waited long enough. */
    void endStep() {
        if (!waiting.isEmpty() && proposer.hasRoom()) {
            proposer.preview(waiting.element().seenSequence, this);
            boolean othersPropose = nowNanos - heardOthersNanos < LONGEST_WAIT_NANOS;
            long waitNanos = othersPropose ? (long) (LONGEST_WAIT_NANOS * (2 * beaten - 1)) : 0;
            while (!waiting.isEmpty() && nowNanos - waiting.element().sinceNanos >= waitNanos) {
                settle(waiting.remove());
            }
        }
        if (nowNanos - tidiedNanos >= WAVE_NANOS) {
            tidiedNanos = nowNanos;
            forgetOldLines();
        }
    }

    @Override
    public void onProposal(long sequence, boolean own, DirectBuffer record, int offset) {
        if (decode(record, offset).accountId() == Liquidations.ROLL_CALL) {
            return;
        }
        if (own) {
            noteRace(others.newestLike(proposal) != 0);
        } else {
            others.add(proposal, sequence);
            heardOthersNanos = nowNanos;
        }
    }

    private void noteRace(boolean lost) {
        beaten += WEIGHT_OF_ONE_RACE * ((lost ? 1 : 0) - beaten);
    }

    private void settle(Waiting next) {
        message.wrap(next.bytes, 0, next.length);
        // One that is no newer than what this replica has seen was ignored, and is no reason to keep this one back.
        boolean isDuplicate = others.newestLike(decode(message, 0)) > next.seenSequence;
        long lineNumber = next.length == MESSAGE_BYTES ? proposal.line() : 0;
        boolean joinsLine = lineNumber != 0 && proposal.joining() != 0;
        if (!isDuplicate || (joinsLine && keptForLines == MOST_KEPT_FOR_LINES)) {
            Line line = lines.remove(lineNumber);
            if (line != null) {
                keptForLines -= line.keptBack.size();
                line.keptBack.forEach(this::sendAndRecycle);
            }
            sendAndRecycle(next);
            return;
        }
        noteRace(true);
        Line line = joinsLine ? lines.computeIfAbsent(lineNumber, number -> new Line()) : lines.get(lineNumber);
        if (line != null) {
            line.usedNanos = nowNanos;
        }
        if (joinsLine) {
            keptForLines++;
            line.keptBack.add(next);
        } else {
            spares.push(next);
        }
    }

    private void forgetOldLines() {
        long unsettledSinceNanos = waiting.isEmpty() ? nowNanos : waiting.element().sinceNanos;
        for (var each = lines.values().iterator(); each.hasNext(); ) {
            Line line = each.next();
            if (unsettledSinceNanos - line.usedNanos > LINE_LASTS_NANOS) {
                keptForLines -= line.keptBack.size();
                spares.addAll(line.keptBack);
                each.remove();
            }
        }
    }

    private void sendAndRecycle(Waiting next) {
        message.wrap(next.bytes, 0, next.length);
        send(message);
        spares.push(next);
    }

    private void send(DirectBuffer made) {
        proposer.propose(made);
        sent.incrementAndGet();
    }

    private LiquidateDecoder decode(DirectBuffer buffer, int offset) {
        return proposal.wrap(
                buffer,
                offset + MessageHeaderDecoder.ENCODED_LENGTH,
                LiquidateDecoder.BLOCK_LENGTH,
                LiquidateDecoder.SCHEMA_VERSION);
    }
}
