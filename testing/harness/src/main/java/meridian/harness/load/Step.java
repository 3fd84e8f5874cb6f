package meridian.harness.load;

/** The stages of a run, in order. Every load process finishes one before any is told to begin the next. */
public enum Step {
    CONNECT,
    OPEN_OFFLINE_POSITIONS,
    OPEN_POSITIONS,
    FILL_BOOKS,
    MAKE_HISTORY,
    /** Subscribers join. With history, it is only from here on that anything is recorded. */
    WATCH,
    /** The argument is the first phase's start on the {@link RunClock}. */
    RUN,
    /** Everybody reads again, until every request has its outcome or none has come for a long time. */
    AWAIT_OUTCOMES,
    /** The argument is a sequence number, all of whose output must be received. */
    DRAIN,
    /** The recording is closed and the measurements are sent. */
    FINISH
}
