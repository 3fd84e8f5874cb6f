package meridian.harness.core;

import java.util.concurrent.Executors;
import meridian.core.ChainListener;
import meridian.core.Core;
import meridian.core.ReadAhead;
import meridian.operator.OperatorException;
import meridian.platform.Daemons;
import meridian.protocol.RecordHandler;
import meridian.replica.Publishing;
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

    /** As a replica does it: in cycles, reading ahead, and with fresh memory made in the background. */
    static Feeding of(Core core, int threads) {
        requireSupported(threads);
        Publishing publishing = new Publishing(
                core,
                ChainListener.NOBODY,
                threads == 1 ? Runnable::run : Executors.newCachedThreadPool(new Daemons("publishing")));
        ReadAhead readAhead = core.readingAhead((sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            publishing.beforeRecord();
            core.decide(sequence, timeNanos, kind, writerId, payload, offset, length);
        });
        Runnable endCycle = () -> {
            readAhead.flush();
            publishing.finish();
        };
        SlabSupply slabs = new SlabSupply(Executors.newSingleThreadExecutor(new Daemons("slabs")));
        RecordHandler records = (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            readAhead.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            if (sequence % Publishing.RECORDS_PER_CYCLE == 0) {
                endCycle.run();
                slabs.poll(core);
            }
        };
        return new Feeding(records, endCycle);
    }
}
