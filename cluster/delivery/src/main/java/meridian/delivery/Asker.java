package meridian.delivery;

import org.agrona.DirectBuffer;

/** Whoever in a front end waits for an answer. */
@FunctionalInterface
public interface Asker {
    /** Called once, unless each replica is asked, with bytes that are valid only during the call. */
    void onAnswer(DirectBuffer answer, int offset, int length);

    /** Whether this answer only says that its replica cannot help. The other is then asked before anything is passed on. */
    default boolean isRefusal(DirectBuffer answer, int offset) {
        return false;
    }

    /** Once this is false the question may be withdrawn, so that it costs the replicas no more. */
    default boolean isWanted() {
        return true;
    }
}
