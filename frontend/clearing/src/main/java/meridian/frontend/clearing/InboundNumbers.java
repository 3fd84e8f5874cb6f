package meridian.frontend.clearing;

/** An engine's own MsgSeqNums on one connection. They may start anywhere. What it has skipped is asked for, one range at a time. */
final class InboundNumbers {
    /** An engine reads its store for each one that is asked for. So many cover 18 hours of Logons that nobody answered. */
    private static final int MOST_ASKED_FOR = 1 << 16;

    /** Whether no number may be passed over, because it may be an order's. */
    private final boolean needsAll;

    private long last;
    private boolean mayStartAgain;

    // What the venue has yet to see lies between these.
    private long firstMissed = 1;
    private long lastMissed;
    private long lastAskedFor;

    InboundNumbers(long logon, boolean needsAll) {
        this.needsAll = needsAll;
        last = logon;
    }

    /**
     * Returns the ResendRequest for what the venue has missed, or null.
     *
     * @param received how far the core knows the engine's messages to have been acted on
     */
    SessionMessage askForMissed(long received) {
        firstMissed = received + 1;
        lastMissed = last - 1;
        return askForGap();
    }

    /** Null if nothing is missing, or the answer to the last ResendRequest is still to come. */
    SessionMessage askForGap() {
        if (firstMissed > lastMissed || firstMissed <= lastAskedFor) {
            return null;
        }
        firstMissed = needsAll ? firstMissed : Math.max(firstMissed, lastMissed + 1 - MOST_ASKED_FOR);
        lastAskedFor = lastMissed;
        return SessionMessage.resendRequest(firstMissed, lastMissed);
    }

    boolean takeIfNew(long number) {
        if (mayStartAgain && number <= last) {
            mayStartAgain = false;
            last = 0;
            lastMissed = 0;
            lastAskedFor = 0;
        }
        if (number > last + 1) {
            firstMissed = firstMissed <= lastMissed ? firstMissed : last + 1;
            lastMissed = number - 1;
        }
        boolean isNew = number > last;
        last = Math.max(last, number);
        return isNew;
    }

    /** For a message that is sent again, and stands for the numbers up to but not including the next. */
    boolean takeIfMissed(long number, long next) {
        boolean wasMissed = number <= lastMissed && next > firstMissed;
        firstMissed = wasMissed && (number <= firstMissed || !needsAll) ? next : firstMissed;
        return wasMissed;
    }

    /** For a message beyond a gap for which there is no room. It is asked for once the gap has been filled. */
    void miss(long number) {
        lastMissed = Math.max(lastMissed, number);
    }

    long lastMissed() {
        return lastMissed;
    }

    boolean hasGap() {
        return firstMissed <= lastMissed;
    }

    /** For when a part of the answer was garbled too. */
    SessionMessage askAgain() {
        lastAskedFor = 0;
        return askForGap();
    }

    void skipTo(long next) {
        last = Math.max(last, next - 1);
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
