package meridian.platform.node;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;

/** Alternates one duty with its network, and sleeps only in the network's poll. */
final class DutyThread implements AutoCloseable {
    private static final long STOP_TIMEOUT_MILLIS = TimeUnit.SECONDS.toMillis(10);

    private final Network network;
    private final Duty duty;
    private final Clock clock;
    private final Consumer<Throwable> onFailure;
    private final long spinNanos;
    private final Thread thread;
    private volatile boolean running = true;

    DutyThread(String name, Network network, Duty duty, Clock clock, long spinNanos, Consumer<Throwable> onFailure) {
        this.network = network;
        this.duty = duty;
        this.clock = clock;
        this.spinNanos = spinNanos;
        this.onFailure = onFailure;
        this.thread = NettyNetwork.newPollingThread(name, this::cycleUntilStopped);
    }

    void start() {
        thread.start();
    }

    private void cycleUntilStopped() {
        try (network;
                duty) {
            try {
                while (running) {
                    int work = duty.doWork(clock.nanoTime());
                    await(work > 0 ? 0 : duty.idleNanos());
                }
            } catch (Throwable failure) {
                onFailure.accept(failure); // Before anything is closed, which could flush a broken duty's output.
            }
        }
    }

    private void await(long nanos) {
        long spunNanos = Math.min(spinNanos, nanos);
        if (spunNanos > 0) {
            for (long startNanos = clock.nanoTime(); clock.nanoTime() - startNanos < spunNanos; Thread.onSpinWait()) {
                if (network.poll(0) > 0) {
                    return;
                }
            }
        }
        network.poll(nanos - spunNanos);
    }

    @Override
    public void close() throws InterruptedException {
        running = false;
        network.wakeUp();
        if (Thread.currentThread() != thread) {
            thread.join(STOP_TIMEOUT_MILLIS);
        }
    }
}
