package meridian.delivery;

import org.agrona.DirectBuffer;

/** Whoever in a front end waits for an answer. */
@FunctionalInterface
public interface Asker {
    /** Called once, unless each replica is asked, with bytes that are valid only during the call. */
    void onAnswer(DirectBuffer answer, int offset, int length);

    /** If this answer only says that its replica has nothing so old, the oldest that it has; else 0. A refusal is not passed on. */
    default long oldestKeptIfRefusal(DirectBuffer answer, int offset) {
        return 0;
    }

    /**
     * In place of an answer: the oldest that any replica has, of those that have answered.
     *
     * @param byAll false if one that might help has not answered in time
     */
    default void onRefused(long oldestKept, boolean byAll) {}

    /** Once this is false the question may be withdrawn, so that it costs the replicas no more. */
    default boolean isWanted() {
        return true;
    }

    /** How much longer than usual its answer may take, before the other replica is asked too. */
    default long extraPatienceNanos() {
        return 0;
    }
}
