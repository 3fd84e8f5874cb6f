package meridian.platform.net;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import meridian.platform.Daemons;

/** A few threads for the arithmetic of TLS handshakes, at which callers take turns. Any thread may use it. */
final class HandshakeThreads {
    private static final Executor THREADS = Executors.newCachedThreadPool(new Daemons("handshake"));

    private final int maxThreads;
    private final Groups<Object, Runnable> waiting = new Groups<>();

    /** These have every other turn, however many addresses a flood has. */
    private final Groups<Object, Runnable> known = new Groups<>();

    private boolean isTurnOfKnown;
    private int threads;

    HandshakeThreads(int maxThreads) {
        this.maxThreads = maxThreads;
    }

    synchronized void submit(Object caller, boolean isKnown, Runnable task) {
        (isKnown ? known : waiting).add(caller, task);
        if (threads < maxThreads) {
            threads++;
            THREADS.execute(this::work);
        }
    }

    synchronized void cancel(Object caller, Runnable task) {
        waiting.remove(caller, task);
        known.remove(caller, task);
    }

    private void work() {
        for (Runnable task = next(); task != null; task = next()) {
            task.run();
        }
    }

    private synchronized Runnable next() {
        isTurnOfKnown = known.size() > 0 && (!isTurnOfKnown || waiting.size() == 0);
        Runnable task = (isTurnOfKnown ? known : waiting).takeInTurn();
        if (task == null) {
            threads--;
        }
        return task;
    }
}
