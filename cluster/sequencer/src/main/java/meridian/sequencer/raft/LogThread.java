package meridian.sequencer.raft;

import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;

/** The thread that writes the log. Orders wait for it, so it spins if the cluster file allows, and is handed work without allocating. */
final class LogThread implements Executor, AutoCloseable {
    /** An opening of the log has one round waiting at most. */
    private final Queue<Runnable> rounds = new ManyToOneConcurrentArrayQueue<>(16);

    private final long spinNanos;
    private final Thread thread;
    private volatile boolean closed;

    LogThread(long spinNanos, Thread.UncaughtExceptionHandler onError) {
        this.spinNanos = spinNanos;
        thread = new Thread(this::run, "raft-log");
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler(onError);
        thread.start();
    }

    @Override
    public void execute(Runnable round) {
        rounds.add(round);
        LockSupport.unpark(thread);
    }

    private void run() {
        for (long idleSinceNanos = System.nanoTime(); !closed; ) {
            Runnable round = rounds.poll();
            if (round != null) {
                round.run();
                idleSinceNanos = System.nanoTime();
            } else if (System.nanoTime() - idleSinceNanos < spinNanos) {
                Thread.onSpinWait();
            } else {
                LockSupport.park();
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }
}
