package meridian.replica;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import meridian.core.ChainListener;
import meridian.core.Core;
import meridian.core.wire.Publisher;
import meridian.core.wire.Transcript;
import meridian.platform.Miniature;

/**
 * Has a second thread hash and hand on a core's outputs while the core decides the next records. It helps only within a long
 * cycle, and is done by the end of it. So a short cycle wakes nobody, and between cycles the outputs belong to the core's thread.
 * That thread does for itself whatever the second has not begun.
 */
public final class Publishing {
    /** The most in one cycle. The core's thread publishes the end of each itself, so a short limit would cost throughput. */
    public static final int RECORDS_PER_CYCLE = Miniature.size(2_048, 256);

    private static final int RECORDS_PER_TRANSCRIPT = Miniature.size(128, 16);
    private static final int TRANSCRIPTS = 8;

    private final Core core;
    private final Publisher publisher;
    private final ChainListener listener;
    private final Executor secondThread;
    private final Runnable help = this::help;
    private final AtomicBoolean helping = new AtomicBoolean();
    private final Transcript[] queue =
            Stream.generate(Transcript::new).limit(TRANSCRIPTS).toArray(Transcript[]::new);
    private int decided;

    private volatile long handedOver;
    private volatile long published;

    // Guarded by this.
    private RuntimeException failure;

    public Publishing(Core core, ChainListener listener, Executor secondThread) {
        this.core = core;
        this.publisher = core.publisher();
        this.listener = listener;
        this.secondThread = secondThread;
    }

    /** Must come before each {@link Core#decide}. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    public void beforeRecord() {
        if (decided++ < RECORDS_PER_TRANSCRIPT) {
            return;
        }
        if (handedOver - published == TRANSCRIPTS) {
            catchUp();
        }
        core.handOver(queue[(int) (handedOver % TRANSCRIPTS)]);
        handedOver++;
        decided = 1;
        if (helping.compareAndSet(false, true)) {
            secondThread.execute(help);
        }
    }

    /** Returns once all that has been decided is published, or throws what a handler threw. */
    public void finish() {
        if (published < handedOver) {
            catchUp();
        }
        decided = 0;
        core.publish(listener);
    }

    private void help() {
        boolean sound;
        do {
            sound = publishQueue() == null;
            helping.set(false);
        } while (sound && published < handedOver && helping.compareAndSet(false, true));
    }

    private void catchUp() {
        RuntimeException failed = publishQueue();
        if (failed != null) {
            throw failed;
        }
    }

    /** After a failure, which it returns, it publishes nothing more. */
    private synchronized RuntimeException publishQueue() {
        try {
            for (; failure == null && published < handedOver; published++) {
                publisher.publish(queue[(int) (published % TRANSCRIPTS)], listener);
            }
        } catch (RuntimeException e) {
            failure = e;
        }
        return failure;
    }
}
