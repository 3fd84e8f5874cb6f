package meridian.protocol.fix;

/** Why a Reject was sent (tag 373). */
public enum SessionRejectReason {
    REQUIRED_TAG_MISSING(1),
    TAG_WITHOUT_VALUE(4),
    INCORRECT_VALUE(5),
    INCORRECT_FORMAT(6),
    COMP_ID_PROBLEM(9),
    SENDING_TIME_ACCURACY(Fix.BAD_SENDING_TIME),
    INVALID_MSG_TYPE(11),
    OTHER(99);

    private final int code;

    SessionRejectReason(int code) {
        this.code = code;
    }

    public int code() {
        return code;
    }
}
