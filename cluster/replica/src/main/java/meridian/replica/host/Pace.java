package meridian.replica.host;

import java.util.concurrent.TimeUnit;

/** How a role's thread waits. Being woken costs both threads a system call, and a nap adds to the wait of whatever comes. */
enum Pace {
    /** Output keeps coming, and no order waits for it. It is taken in batches, and only a ring that is filling up wakes the thread. */
    BATCHING(TimeUnit.MILLISECONDS.toNanos(1)),
    /** Woken for its own output and answers. It sees by itself that other records have been certified. */
    ATTENTIVE(TimeUnit.MILLISECONDS.toNanos(10)),
    /** Nothing happened in its last cycle. Woken whenever anything is certified. */
    ASLEEP(Long.MAX_VALUE);

    final long napNanos;

    Pace(long napNanos) {
        this.napNanos = napNanos;
    }
}
