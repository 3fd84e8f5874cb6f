package meridian.client.shared;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import meridian.platform.Duty;
import meridian.platform.net.ClientNetwork;

/** The work of a thread that has one network and any number of duties. Other threads may only give it tasks, and stop it. */
public final class DutyLoop implements Runnable, Executor {
    /** More than one poll can bring, or those that are left over would wait ever longer while the sockets are read on. */
    private static final int TASKS_PER_CYCLE = 1 << 17;

    private final ClientNetwork network;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Timetable timetable = new Timetable(System.nanoTime());
    private volatile Thread thread;
    private volatile boolean isStopped;

    public DutyLoop(ClientNetwork network) {
        this.network = network;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (Thread.currentThread() != thread) {
            network.wakeUp();
        }
    }

    public void stop() {
        isStopped = true;
        network.wakeUp();
    }

    public ClientNetwork network() {
        return network;
    }

    /** On this loop's thread, or before it runs. */
    public Timetable.Entry add(Duty duty) {
        return timetable.add(duty);
    }

    /** The same for a duty that other threads give tasks. It is made with an executor, after whose tasks it gets a turn. */
    public <D extends Duty> D start(Function<Executor, D> maker) {
        AtomicReference<Timetable.Entry> entry = new AtomicReference<>();
        D duty = maker.apply(task -> execute(() -> {
            task.run();
            entry.get().attend();
        }));
        entry.set(add(duty));
        return duty;
    }

    /** Until it is stopped or interrupted. It then closes the duties and the network. */
    @Override
    public void run() {
        thread = Thread.currentThread();
        try (network) {
            try {
                while (!isStopped && !Thread.currentThread().isInterrupted()) {
                    cycle();
                }
            } finally {
                timetable.closeAll();
            }
        }
    }

    private void cycle() {
        int done = 0;
        for (Runnable task; done < TASKS_PER_CYCLE && (task = tasks.poll()) != null; done++) {
            task.run();
        }
        long nowNanos = System.nanoTime();
        timetable.doWork(nowNanos);
        network.poll(tasks.isEmpty() && !isStopped ? timetable.idleNanos(nowNanos) : 0);
    }
}
