package meridian.stream;

import java.util.Optional;
import meridian.platform.Miniature;
import meridian.protocol.RecordHandler;
import meridian.stream.block.Timelines;

/**
 * A replica's view of the sequence through the relays of its machine. It moves to another relay when one stalls, and
 * only ever yields records that a majority of sequencers vouch for.
 */
public interface StreamTail extends AutoCloseable {
    /** Every witness attests each multiple of this, so that even under load their words can be compared. */
    int ATTESTED_BY_ALL = Miniature.size(4096, 16);

    /** Sets the number of the next record to be read. */
    void seek(long sequence);

    /** After a seek: yields nothing unless the record before lies in a block with this digest. */
    void insistOn(long digest);

    /** Of the block that holds a record. That must be one that was lately handed over, or the one before the first of those. */
    long digestAt(long sequence);

    /** The venue's timelines. Empty unless a running relay of this machine has a majority's word for them now. */
    Optional<Timelines> timelines();

    /** The timeline of a record that has been handed over, or of any before it. */
    long timelineAt(long sequence);

    /** Goes back to a record that the last {@link #poll} handed over. Unlike a seek, it holds on to the history read so far. */
    default void rewind(long sequence) {
        seek(sequence);
    }

    /** Hands over up to {@code limit} records and returns how many. */
    int poll(RecordHandler handler, int limit);

    /** How long the reader may sleep in its network's poll once it has read everything. New records may end that sleep. */
    default long idleNanos() {
        return 1_000_000;
    }

    /** The newest number known to exist; 0 before any relay has been heard from. */
    long head();

    /** The oldest number that can still be read. A reader behind it needs a snapshot. */
    long oldest();

    /** Tells every machine, at once, this witness's chain value at a number. */
    void attest(long sequence, long chain);

    /** Hands over attestations that have reached this machine. They may be repeated, reordered or missed. */
    int pollAttestations(AttestationHandler handler);

    @Override
    void close();

    @FunctionalInterface
    interface AttestationHandler {
        void onAttestation(int witnessId, long sequence, long chain);
    }
}
