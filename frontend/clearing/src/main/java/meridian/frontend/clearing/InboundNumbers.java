package meridian.frontend.clearing;

/** An engine's own MsgSeqNums on one connection. They may start anywhere, and need only rise. */
final class InboundNumbers {
    /** An engine reads its store for each one that is asked for. So many cover 18 hours of Logons that nobody answered. */
    private static final int MOST_ASKED_FOR = 1 << 16;

    private long last;
    private boolean mayStartAgain;

    // What it sent before its Logon, and the venue has yet to see.
    private long firstMissed = 1;
    private long lastMissed;

    InboundNumbers(long logon) {
        last = logon;
    }

    /**
     * Returns the ResendRequest for what the venue has missed, or null.
     *
     * @param received how far the core knows the engine's messages to have been acted on
     */
    SessionMessage askForMissed(long received) {
        firstMissed = Math.max(received + 1, last - MOST_ASKED_FOR);
        lastMissed = last - 1;
        return firstMissed <= lastMissed ? SessionMessage.resendRequest(firstMissed, lastMissed) : null;
    }

    boolean takeIfNew(long number) {
        if (mayStartAgain && number <= last) {
            mayStartAgain = false;
            last = 0;
            lastMissed = 0;
        }
        boolean isNew = number > last;
        last = Math.max(last, number);
        return isNew;
    }

    /** For a message that is sent again, and stands for the numbers up to but not including the next. */
    boolean takeIfMissed(long number, long next) {
        boolean wasMissed = number <= lastMissed && next > firstMissed;
        firstMissed = wasMissed ? next : firstMissed;
        return wasMissed;
    }

    /** The venue has reset the numbers, and the engine will follow. */
    void onReset() {
        mayStartAgain = true;
    }

    long expected() {
        return last + 1;
    }

    /** Up to here nothing is missing. */
    long received() {
        return firstMissed <= lastMissed ? firstMissed - 1 : last;
    }
}
