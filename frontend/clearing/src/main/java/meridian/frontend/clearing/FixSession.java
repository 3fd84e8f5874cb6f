package meridian.frontend.clearing;

import meridian.protocol.fix.FixMessage;

/** What a {@link FixConnection} is used for, once its password has been checked. The Logon's TargetCompID decides which kind. */
interface FixSession {
    /** Whether the Logon has been answered. No message is passed on before that. */
    boolean isLoggedOn();

    /** Gives the message its number, and sends it. */
    void send(SessionMessage message);

    void logOut(String reason);

    /** Returns null, or why the session takes no application message of this type. */
    String take(FixMessage message);

    /** @param through 0 for no end */
    void onResendRequest(long from, long through);

    void onLogout(String text);

    /** A new message has come that is no rejection. It is told before anything else about that message. */
    default void onHeard() {}

    /** For each message whose header is sound, before it is acted on. */
    default void beforeMessage(FixMessage message) {}

    /** The session layer has finished with a message, whatever became of it. */
    default void afterMessage() {}

    /** A message has used its number, and gets a Reject. */
    default void onUnreadable(FixMessage message, long msgSeqNum) {}

    default void onHeartbeat(String testRequestId) {}

    /** A SequenceReset has passed over messages that the venue has not seen, of which this is the last. */
    default void onSkipped(long lastMsgSeqNum) {}

    /** A Reject or a BusinessMessageReject. */
    default void onRejection(FixMessage rejection, boolean isResent) {}

    /** Whether the client may confirm that with another Logon. */
    default boolean hasResetNumbers() {
        return false;
    }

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
