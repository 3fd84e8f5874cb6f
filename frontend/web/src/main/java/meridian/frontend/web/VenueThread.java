package meridian.frontend.web;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import meridian.platform.Duty;
import meridian.platform.net.ClientNetwork;

/** One thread with the connections of many keys to the venue. */
final class VenueThread implements Runnable, Executor {
    /** For heartbeats and timeouts. Requests and responses do not wait for it. */
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final ClientNetwork network;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Set<Duty> duties = new HashSet<>();
    private final Set<Duty> due = new LinkedHashSet<>();

    VenueThread(ClientNetwork network) {
        this.network = network;
    }

    /** The one method that other threads may call. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        network.wakeUp();
    }

    ClientNetwork network() {
        return network;
    }

    /** It gets a turn after the tasks that have come so far, and then one in each round. */
    void attend(Duty duty) {
        duties.add(duty);
        due.add(duty);
    }

    /** Before this thread runs. The duty is given an executor, after whose tasks it gets a turn. */
    <D extends Duty> D start(Function<Executor, D> duty) {
        AtomicReference<D> made = new AtomicReference<>();
        made.set(duty.apply(task -> execute(() -> {
            task.run();
            attend(made.get());
        })));
        attend(made.get());
        return made.get();
    }

    void remove(Duty duty) {
        duties.remove(duty);
    }

    @Override
    public void run() {
        try (network) {
            for (long roundNanos = System.nanoTime();
                    !Thread.currentThread().isInterrupted();
                    network.poll(ROUND_NANOS)) {
                for (int left = tasks.size(); left > 0; left--) {
                    tasks.remove().run();
                }
                long nowNanos = System.nanoTime();
                if (nowNanos - roundNanos >= ROUND_NANOS) {
                    roundNanos = nowNanos;
                    due.addAll(duties);
                }
                List<Duty> turns = List.copyOf(due);
                turns.forEach(due::remove);
                turns.forEach(duty -> duty.doWork(nowNanos));
            }
            List.copyOf(duties).forEach(Duty::close);
        }
    }
}
