package meridian.harness.core;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import meridian.core.ChainListener;
import meridian.core.Core;
import meridian.core.ReadAhead;
import meridian.core.wire.Transcript;
import meridian.operator.OperatorException;
import meridian.platform.Daemons;
import meridian.protocol.RecordHandler;
import meridian.replica.HandOver;
import meridian.replica.SlabSupply;

/**
 * The one place where a number of threads becomes a way of giving the core its records.
 *
 * @param finish returns when every record given so far has been applied
 */
record Feeding(RecordHandler records, Runnable finish) {
    static void requireSupported(int threads) {
        if (threads != 1 && threads != 2) {
            throw new OperatorException("the core runs on one thread or two, so --threads cannot be " + threads);
        }
    }

    /** As a replica does it: in batches, reading ahead, and with fresh memory made in the background. */
    static Feeding of(Core core, int threads) {
        return of(core, threads, core::decide);
    }

    /** @param decider has the core decide each record */
    static Feeding of(Core core, int threads, RecordHandler decider) {
        requireSupported(threads);
        SecondThread second = threads == 1 ? null : new SecondThread(core);
        ReadAhead readAhead = core.readingAhead(decider);
        SlabSupply slabs = new SlabSupply(Executors.newSingleThreadExecutor(new Daemons("slabs")));
        Runnable endBatch = () -> {
            readAhead.flush();
            if (second == null) {
                core.publish(ChainListener.NOBODY);
            } else {
                second.handOver();
            }
            slabs.poll(core);
        };
        RecordHandler records = (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            readAhead.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            if (sequence % HandOver.RECORDS_PER_SLOT == 0) {
                endBatch.run();
            }
        };
        return new Feeding(records, () -> {
            endBatch.run();
            if (second != null) {
                second.finish();
            }
        });
    }

    /** Stands in for the replica's own thread, and like that sleeps when it has caught up. */
    private static final class SecondThread {
        private final Core core;
        private final HandOver<Transcript> transcripts = new HandOver<>(Transcript::new);
        private final Executor thread = Executors.newSingleThreadExecutor(new Daemons("publishing"));
        private CompletableFuture<Void> published = CompletableFuture.completedFuture(null);

        SecondThread(Core core) {
            this.core = core;
        }

        void handOver() {
            if (transcripts.toFill() == null) {
                finish();
            }
            core.handOver(transcripts.toFill());
            transcripts.onFilled();
            published = published.thenRunAsync(this::publishOne, thread);
        }

        private void publishOne() {
            core.publisher().publish(transcripts.toEmpty(), ChainListener.NOBODY);
            transcripts.onEmptied();
        }

        void finish() {
            published.join();
        }
    }
}
