package meridian.platform;

/** One thread's duty cycle. It never blocks or starts threads, so a simulation can step it. */
public interface Duty extends AutoCloseable {
    /** Does a bounded amount of work and returns how much. */
    int doWork(long nowNanos);

    /** How long the thread may wait on its network after a cycle that found no work. */
    default long idleNanos() {
        return 1_000_000;
    }

    /** Whether orders wait for this thread to wake, so that it spins if the cluster file allows. */
    default boolean isOnOrderPath() {
        return false;
    }

    @Override
    default void close() {}
}
