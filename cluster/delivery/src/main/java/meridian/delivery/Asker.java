package meridian.delivery;

import org.agrona.DirectBuffer;

/** Whoever in a front end waits for an answer. */
@FunctionalInterface
public interface Asker {
    /** Called once, with bytes that are valid only during the call. */
    void onAnswer(DirectBuffer answer, int offset, int length);

    /** Once this is false the question may be withdrawn, so that it costs the replicas no more. */
    default boolean isWanted() {
        return true;
    }
}
