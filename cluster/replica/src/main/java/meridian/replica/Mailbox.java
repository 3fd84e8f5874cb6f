package meridian.replica;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import meridian.platform.net.Network;

/** Runs tasks from other threads on the one that polls it, in the order given. */
public final class Mailbox implements Executor {
    private static final int TASKS_PER_CYCLE = 16;

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Network network;

    public Mailbox(Network network) {
        this.network = network;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        network.wakeUp();
    }

    public int poll() {
        int done = 0;
        for (Runnable task; done < TASKS_PER_CYCLE && (task = tasks.poll()) != null; done++) {
            task.run();
        }
        return done;
    }
}
