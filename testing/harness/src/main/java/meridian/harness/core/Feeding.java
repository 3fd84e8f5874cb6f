package meridian.harness.core;

import java.util.concurrent.Executors;
import meridian.core.Core;
import meridian.core.ReadAhead;
import meridian.operator.OperatorException;
import meridian.platform.Daemons;
import meridian.protocol.RecordHandler;
import meridian.replica.SlabSupply;

/**
 * The one place where a number of threads becomes a way of giving the core its records.
 *
 * @param finish returns when every record given so far has been applied
 */
record Feeding(RecordHandler records, Runnable finish) {
    static void requireSupported(int threads) {
        if (threads != 1) {
            throw new OperatorException("the core runs on one thread, so --threads cannot be " + threads);
        }
    }

    /** As a replica does it: reading ahead, and with fresh memory made in the background. */
    static Feeding of(Core core, int threads) {
        requireSupported(threads);
        ReadAhead readAhead = core.readingAhead(core);
        SlabSupply slabs = new SlabSupply(Executors.newSingleThreadExecutor(new Daemons("slabs")));
        RecordHandler records = (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
            readAhead.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            if (sequence % 1_024 == 0) {
                slabs.poll(core);
            }
        };
        return new Feeding(records, readAhead::flush);
    }
}
