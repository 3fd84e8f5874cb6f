package meridian.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.net.Network;

/** Threads that are events: each cycle of a duty, and each background task, runs whole at a moment of chance's choosing. */
public final class SimulatedProcess implements Clock {
    /** A thread takes this long to wake, unless a frame from afar is what wakes it. */
    public static final long CYCLE_NANOS = 50_000;

    private static final long LONGEST_UPTIME_NANOS = TimeUnit.DAYS.toNanos(1_000);

    private final Scheduler scheduler;
    private final Fabric fabric;
    private final Host host;
    private final long oversleepNanos;
    private final long uptimeNanos;
    private final Consumer<Throwable> onFailure;
    private final List<SimulatedNetwork> networks = new ArrayList<>();
    private final List<Runnable> heldUp = new ArrayList<>();

    private long leastDiskNanos;
    private long mostDiskNanos;
    private long clockErrorNanos;
    private int pauses;
    private boolean alive = true;
    private boolean failed;

    /** @param oversleepNanos an idle duty wakes up to this much late, which also keeps a run cheap */
    public SimulatedProcess(
            Scheduler scheduler, Fabric fabric, Host host, long oversleepNanos, Consumer<Throwable> onFailure) {
        this.scheduler = scheduler;
        this.fabric = fabric;
        this.host = host;
        this.oversleepNanos = oversleepNanos;
        this.onFailure = onFailure;
        uptimeNanos = scheduler.upTo(LONGEST_UPTIME_NANOS);
    }

    public SimulatedNetwork newNetwork() {
        SimulatedNetwork network = new SimulatedNetwork(fabric, host);
        networks.add(network);
        return network;
    }

    public void run(SimulatedNetwork network, Duty duty) {
        network.setAlarm(new DutyCycle(network, duty)::wakeAt);
        network.wakeUp();
    }

    /** Tasks may overtake each other, as on a pool of threads. */
    public void inBackground(Runnable task) {
        long diskNanos = leastDiskNanos + scheduler.nanosBetweenMicros(20, 10_000);
        scheduler.after(diskNanos + scheduler.upTo(mostDiskNanos - leastDiskNanos), () -> perform(task));
    }

    /** Returns what undoes it. Pauses may overlap. */
    public Runnable pause() {
        pauses++;
        return () -> {
            pauses--;
            heldUp.forEach(task -> scheduler.after(scheduler.nanosBetweenMicros(1, 1_000), () -> perform(task)));
            heldUp.clear();
        };
    }

    /** Nothing is flushed or closed but its sockets. */
    public void kill() {
        alive = false;
        networks.forEach(SimulatedNetwork::close);
    }

    /** Reported in an event of its own, since the caller may be inside a future that would swallow an exception. */
    void fail(Throwable failure) {
        if (failed) {
            return; // A real process would not have come back from its first halt.
        }
        failed = true;
        kill();
        scheduler.after(0, () -> onFailure.accept(failure));
    }

    public void resetLinks(BooleanSupplier chosen) {
        networks.forEach(network -> network.resetLinks(chosen));
    }

    /** Background tasks take up to this much longer. */
    public void slowDisk(long nanos) {
        slowDisk(0, nanos);
    }

    public void slowDisk(long leastNanos, long mostNanos) {
        leastDiskNanos = leastNanos;
        mostDiskNanos = mostNanos;
    }

    public void skewClock(long errorNanos) {
        clockErrorNanos = errorNanos;
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isRunning() {
        return alive && pauses == 0;
    }

    public Host host() {
        return host;
    }

    @Override
    public long nanoTime() {
        return uptimeNanos + scheduler.nanoTime();
    }

    @Override
    public long epochNanos() {
        return scheduler.epochNanos() + clockErrorNanos;
    }

    private void perform(Runnable task) {
        if (isRunning()) {
            try {
                task.run();
            } catch (RuntimeException failure) {
                fail(failure);
            }
        } else if (alive) {
            heldUp.add(task);
        }
    }

    private final class DutyCycle {
        private static final long ASLEEP = Long.MAX_VALUE;

        private final Network network;
        private final Duty duty;
        private final Runnable cycle = this::cycle;
        private final Runnable onAlarm = this::onAlarm;
        private long nextNanos = ASLEEP;

        DutyCycle(Network network, Duty duty) {
            this.network = network;
            this.duty = duty;
        }

        void wakeAt(long dueNanos) {
            long wakeNanos = Math.max(dueNanos, scheduler.nanoTime() + CYCLE_NANOS);
            if (wakeNanos < nextNanos) {
                nextNanos = wakeNanos;
                scheduler.after(wakeNanos - scheduler.nanoTime(), onAlarm);
            }
        }

        private void onAlarm() {
            if (nextNanos == scheduler.nanoTime()) {
                perform(cycle);
            }
        }

        private void cycle() {
            // A pause may have caught the thread just after its poll, with everything since still unread.
            boolean pollsFirst = nextNanos == scheduler.nanoTime() || scheduler.oneIn(2);
            nextNanos = ASLEEP;
            if (pollsFirst) {
                network.poll(0);
            }
            boolean busy = duty.doWork(nanoTime()) > 0 || !pollsFirst;
            wakeAt(scheduler.nanoTime() + (busy ? 0 : duty.idleNanos() + scheduler.upTo(oversleepNanos)));
        }
    }
}
