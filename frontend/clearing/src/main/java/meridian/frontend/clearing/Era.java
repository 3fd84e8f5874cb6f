package meridian.frontend.clearing;

/**
 * The part of a clearing stream between two resets of MsgSeqNum, which engines keep in 32 bits. Eras begin at fixed numbers of the
 * stream, so every front end knows them and nothing is stored.
 *
 * @param base what is taken from a number of the stream to make it a MsgSeqNum
 * @param last the stream's last number in this era
 */
record Era(long base, long last) {
    static final Era LIFELONG = new Era(0, Long.MAX_VALUE);

    /** The few above it are for the messages that lead up to a reset, which have no place in the stream. */
    static final long LAST_MSG_SEQ_NUM = (1L << 31) - 128;

    /** The Logon that resets has MsgSeqNum 1, so the stream goes on at 2. */
    private static final long LENGTH = LAST_MSG_SEQ_NUM - 1;

    static Era of(long number) {
        long base = Math.max(0, number - 2) / LENGTH * LENGTH;
        return new Era(base, base + LAST_MSG_SEQ_NUM);
    }

    /** A trader's engine resets its numbers itself, and they count from where it last did. */
    static Era from(long origin) {
        return new Era(origin, Long.MAX_VALUE);
    }

    Era next() {
        return of(last + 1);
    }

    Era previous() {
        return of(base);
    }

    /** Whether a firm that expects a higher MsgSeqNum than this number's has missed the last reset, rather than being ahead. */
    boolean isMissedBy(long expectedMsgSeqNum, long number) {
        return base > 0 && last != Long.MAX_VALUE && expectedMsgSeqNum - (number - base) > LENGTH / 2;
    }
}
