package meridian.frontend.clearing;

import meridian.protocol.fix.FixMessage;

/** What a {@link FixConnection} is used for, once its password has been checked. The Logon's TargetCompID decides which kind. */
interface FixSession {
    /** Whether the Logon has been answered. No message is passed on before that. */
    boolean isLoggedOn();

    void onMessage(FixMessage message);

    /** Does a bounded amount of work, and returns how much. */
    int serve(long nowNanos);

    /** Nothing more will be sent. It may be called twice. */
    void stop();

    /** A replica that has just been shown the password sends what follows this number of the session's stream. */
    default void onSuppliedAfter(long number) {}

    /** Whether the connection must be read until the client closes it. */
    default boolean mustBeHeardOut() {
        return false;
    }

    /** Whether it may be closed all the same. */
    default boolean hasSaidAll(long silentNanos) {
        return false;
    }

    /** Whether so much is left to do that no more is to be read. */
    default boolean isBacklogged() {
        return false;
    }
}
