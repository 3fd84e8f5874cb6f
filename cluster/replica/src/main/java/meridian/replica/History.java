package meridian.replica;

import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.DirectBuffer;

/** Certified output that has already gone by: recent output from memory, and older output from the archive. */
public interface History {
    /**
     * Reads consecutive messages of one stream, starting at {@code from}: at most {@code limit}, and perhaps fewer than
     * exist. The reader is called on the role's thread, either before this returns or later, and always ends with
     * {@code onEnd} or {@code onGone}. Nothing else happens between its first message and its end.
     */
    void read(Channel channel, int key, long from, int limit, Reader reader);

    /**
     * Hands over the newest messages of several streams together, in the order in which they were made. Returns false, and hands over
     * none, unless memory has so many.
     */
    default boolean readNewest(Channel channel, int[] keys, int count, OutputHandler handler) {
        return count == 0;
    }

    /** As {@link meridian.replica.output.RecentOutput#readRecords}, for records that are certified. */
    default long readRecords(long after, long through, OutputHandler handler) {
        return after;
    }

    /** Whether the message can be had with no wait for an archive. */
    default boolean hasAtHand(Channel channel, int key, long number) {
        var probe = new Reader() {
            private boolean found;
            private boolean wanted = true;

            @Override
            public void onOutput(Channel of, int stream, long at, DirectBuffer message, int offset, int length) {
                found = true;
            }

            @Override
            public void onEnd() {}

            @Override
            public void onGone(long oldestRetained) {}

            @Override
            public boolean isWanted() {
                return wanted;
            }
        };
        read(channel, key, number, 1, probe);
        probe.wanted = false;
        return probe.found;
    }

    interface Reader extends OutputHandler {
        /** This read is over. If it brought nothing, the output cannot be had just now; ask again shortly. */
        void onEnd();

        /** One archive has dropped the first message, and another cannot say just now. */
        default void onLikelyGone(long oldestInReach) {
            onEnd();
        }

        /** The first message asked for is no longer retained anywhere. */
        void onGone(long oldestRetained);

        /** Once this is false the read may be ended with nothing, so that it does not hold up those who still wait. */
        default boolean isWanted() {
            return true;
        }
    }
}
