package meridian.replica;

import meridian.core.ChainListener;
import meridian.core.Core;
import meridian.core.wire.Publisher;
import meridian.delivery.Outlets;
import meridian.platform.Miniature;
import meridian.protocol.OutputHandler;
import meridian.replica.archive.ArchiveWriter;
import meridian.replica.certify.ChainHistory;
import meridian.replica.host.Standing;
import meridian.replica.lineage.Stamp;

/**
 * The second half of applying a record, on the replica's thread: it hashes what the core has decided, extends the chain, and hands
 * the output on. That thread had to be woken to attest in any case, so an order waits for no further thread ({@code journal/330}).
 * {@link OutputFlow} may let the core's thread publish a small batch itself.
 */
final class Publishing implements ArchiveWriter.LastRecord {
    private static final int CHAINS_KEPT = Miniature.size(1 << 22, 1 << 12);

    private final HandOver<Batch> batches;
    private final Publisher publisher;
    private final CoreOutput output;
    private final OutputHandler toRoles;
    private final ChainListener afterRecord = this::afterRecord;
    private final ChainHistory chains;
    private final Standing standing;
    /** Null between batches, unless a handler has thrown. */
    private Batch open;

    private Stamp last;
    private long runningSeconds;
    private boolean lentOut;
    private volatile boolean expectsMore;
    private volatile CoreSummary summary;

    Publishing(Core core, Stamp start, CoreSummary summary, HandOver<Batch> batches, CoreOutput output) {
        this.batches = batches;
        this.output = output;
        this.summary = summary;
        toRoles = output::toRoles;
        publisher = core.publisher();
        ChainHistory history = new ChainHistory(CHAINS_KEPT, core.sequence(), core.chain());
        chains = history;
        // Not by way of this object, which refers to the core.
        standing =
                new Standing(core.sequence(), core.timeNanos(), sequence -> history.atOr(sequence, Outlets.NO_CHAIN));
        last = start;
        runningSeconds = core.control().storage().runningSeconds();
    }

    /** Publishes what has been decided, up to one cycle's output. Returns whether the core's thread may be waiting for that. */
    boolean publish() {
        boolean madeRoom = false;
        long bytes = 0;
        for (Batch batch = batches.toEmpty(); batch != null && open == null; batch = batches.toEmpty()) {
            if (bytes > 0 && output.hasEnoughForOneCycle(bytes + batch.transcribedBytes)) {
                break;
            }
            bytes += batch.transcribedBytes;
            publish(batch);
            madeRoom |= batches.onEmptied();
        }
        return madeRoom;
    }

    /** For a core that has been given up, whose chain is wanted for the search for the first wrong number. */
    void finishUnheard() {
        output.disconnect();
        while (open == null && hasMore()) {
            publish();
        }
    }

    boolean hasMore() {
        return batches.toEmpty() != null;
    }

    /** How many batches. For either thread. */
    int waiting() {
        return batches.waiting();
    }

    /** Whether the last batch was full, as it is when the core has a backlog. */
    boolean expectsMore() {
        return expectsMore;
    }

    /** The chain comes last: once it is out, its records may be certified at any moment. */
    private void publish(Batch batch) {
        open = batch;
        runningSeconds = batch.runningSeconds;
        batch.takeWarnings(chains.newest() + 1, toRoles);
        publisher.publish(batch.transcript, afterRecord);
        expectsMore = batch.last.sequence() - last.sequence() == HandOver.RECORDS_PER_SLOT;
        last = batch.last;
        output.endBatch();
        standing.onApplied(last.sequence(), batch.timeNanos);
        chains.publish();
        summary = batch.summary;
        lentOut |= batch.lendsCoreOut;
        batch.clear();
        open = null;
    }

    private void afterRecord(long sequence, long chain) {
        chains.add(sequence, chain);
        if (open.markers.containsLong(sequence)) {
            output.onMarker(sequence);
        }
        open.takeWarnings(sequence + 1, toRoles);
    }

    /** For the record that was published last, or one that is being published. */
    @Override
    public Stamp stampAt(long sequence) {
        return sequence == last.sequence() ? last : open.stampAt(sequence);
    }

    @Override
    public long runningSeconds() {
        return runningSeconds;
    }

    boolean isLentOut() {
        return lentOut;
    }

    void onGivenBack() {
        lentOut = false;
    }

    CoreSummary summary() {
        return summary;
    }

    ChainHistory chains() {
        return chains;
    }

    Standing standing() {
        return standing;
    }
}
