package meridian.sequencer.apply;

import meridian.platform.Miniature;
import meridian.sequencer.rejoin.Report;

/**
 * Where the applier's thread and the consensus thread meet: the one notes its fingerprint after each entry, the other
 * compares them with peers' and leaves its verdicts.
 */
public final class Fingerprints {
    public static final long NO_INDEX = -1;

    private static final int KEPT = Miniature.size(1 << 16, 1 << 10);

    private final long[] recent = new long[KEPT];
    private final long[] sequences = new long[KEPT];
    private long firstIndex;
    private long lastIndex = NO_INDEX;
    private long confirmedIndex = NO_INDEX;
    private long confirmedSequence;
    private boolean disputed;
    private Doubt doubt;

    /** @param outvoted a majority agrees on something else; otherwise there is no majority either way */
    record Doubt(long index, long fingerprint, long firstSuspectSequence, boolean outvoted) {}

    /** Forgets everything: the applier starts again from a checkpoint. */
    synchronized void restartAt(long index, long fingerprint, long sequence) {
        firstIndex = Math.max(index, 0);
        confirmedIndex = index;
        disputed = false;
        doubt = null;
        confirmedSequence = sequence;
        add(index, fingerprint, sequence);
    }

    synchronized void add(long index, long fingerprint, long sequence) {
        // Odd, so that it is never taken for "none".
        recent[(int) index & (KEPT - 1)] = fingerprint | 1;
        sequences[(int) index & (KEPT - 1)] = sequence;
        lastIndex = index;
    }

    public synchronized long lastIndex() {
        return lastIndex;
    }

    public synchronized long at(long index) {
        boolean known = index >= firstIndex && index <= lastIndex && lastIndex - index < KEPT;
        return known ? recent[(int) index & (KEPT - 1)] : Report.NO_FINGERPRINT;
    }

    /** A verdict names the fingerprint that it is about, which may have been replaced since. */
    public synchronized void confirm(long index, long fingerprint) {
        disputed = false;
        if (at(index) == fingerprint && index > confirmedIndex) {
            confirmedIndex = index;
            confirmedSequence = sequences[(int) index & (KEPT - 1)];
        }
    }

    /** A peer has answered otherwise, and there is no verdict yet. */
    public synchronized void dispute() {
        disputed = true;
    }

    synchronized boolean isInQuestion() {
        return disputed || doubt != null;
    }

    public synchronized void doubt(long index, long fingerprint, boolean outvoted) {
        if (at(index) == fingerprint) {
            doubt = new Doubt(index, fingerprint, confirmedSequence + 1, outvoted);
        }
    }

    synchronized long confirmedIndex() {
        return confirmedIndex;
    }

    synchronized long confirmedSequence() {
        return confirmedSequence;
    }

    synchronized Doubt doubt() {
        return doubt;
    }
}
