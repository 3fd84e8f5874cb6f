package meridian.client;

/**
 * The session could not start, or has ended. A request that fails with this was not rejected and may have executed: to
 * find out, log in again and resume from the last response handled.
 */
public final class SessionException extends RuntimeException {
    private final boolean historyLost;
    private final boolean inAnotherTimeline;

    public SessionException(String message) {
        this(message, false);
    }

    SessionException(String message, boolean historyLost) {
        this(message, historyLost, false);
    }

    private SessionException(String message, boolean historyLost, boolean inAnotherTimeline) {
        super(message);
        this.historyLost = historyLost;
        this.inAnotherTimeline = inAnotherTimeline;
    }

    static SessionException inAnotherTimeline(int sessionId) {
        return new SessionException(
                "session " + sessionId + " has ended, since the venue has begun another timeline", false, true);
    }

    public SessionException(String message, Throwable cause) {
        super(message, cause);
        historyLost = cause instanceof SessionException ending && ending.historyLost;
        inAnotherTimeline = cause instanceof SessionException ending && ending.inAnotherTimeline;
    }

    /** Whether it has ended for being {@link SessionConfig#onlyIn} one. */
    public boolean isInAnotherTimeline() {
        return inAnotherTimeline;
    }

    /** Whether responses that the program has handled are no longer in the venue's history, or may not be because it named no timeline. It must reconcile, and cannot resume. */
    public boolean isHistoryLost() {
        return historyLost;
    }
}
