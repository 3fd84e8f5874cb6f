package meridian.reference.record;

/** What a client saw or did. {@link Recorder} says what an event's party, numbers and message are for each kind. */
public enum EventKind {
    LOGIN_ACCEPTED,
    REQUEST_SENT,
    INVALID_REQUEST_SENT,
    RESPONSE_RECEIVED,
    NOTICE_RECEIVED,
    READING_PAUSED,
    READING_RESUMED,
    FEED_SUBSCRIBED,
    FEED_RECEIVED,
    REPORT_RECEIVED,
    DIGEST_SUBSCRIBED,
    DIGEST_OF_SNAPSHOT,
    DIGEST_OF_RUN,
    DIGEST_OF_LEVELS
}
