package meridian.replica;

import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.DirectBuffer;

/**
 * What a replica does with the core's output. All calls come on the replica's thread, which the role must never block.
 * A role is opened once its replica has caught up and agrees with the witnesses, and is closed if the replica is fenced;
 * a rebuilt replica opens a new one.
 */
public interface Role extends OutputHandler, AutoCloseable {
    /**
     * Certified output of the role's channels, in order, from the first record after {@link
     * ReplicaContext#certified()} as it was when the role was opened. Earlier output is in {@link
     * ReplicaContext#history()}.
     */
    @Override
    default void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {}

    /** Once in each duty cycle, after that cycle's output: the time to flush. Returns the work done. */
    int poll(long nowNanos);

    /** Drops every client and stops listening, without sending anything more. */
    @Override
    void close();
}
