package meridian.replica;

import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.DirectBuffer;

/**
 * What a replica does with the core's output. All calls come on the role's own thread, which it must never block. A role
 * is opened once its replica has caught up and agrees with the witnesses. It is closed if the replica is fenced, or if it falls
 * behind by more output than its memory holds; a new one is then opened.
 */
public interface Role extends OutputHandler, AutoCloseable {
    /**
     * Certified output of the role's channels, in order, from the first record after {@link
     * ReplicaContext#certified()} as it was when the role was opened. Earlier output is in {@link
     * ReplicaContext#history()}.
     */
    @Override
    default void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {}

    /**
     * Whether a witness may give it output a moment before that is certified, because it only passes that to front ends which compare
     * witnesses themselves. Looks are still answered only once their record is certified. It is asked in each cycle.
     */
    default boolean takesUncertified() {
        return false;
    }

    /** Once in each duty cycle, after that cycle's output: the time to flush. Returns the work done. */
    int poll(long nowNanos);

    /**
     * How long its timers can wait. Output, answers and sockets have it polled sooner, and it is polled within 10 ms of any cycle
     * in which it did work, and of any rise in what is certified.
     */
    default long idleNanos() {
        return 50_000_000;
    }

    /** Drops every client and stops listening, without sending anything more. */
    @Override
    void close();
}
