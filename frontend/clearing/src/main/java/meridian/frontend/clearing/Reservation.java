package meridian.frontend.clearing;

/**
 * Asks for the next number of a session's stream, and tells the core how far its connection has got.
 *
 * @param token minus the number of a report, for a repeat
 * @param logon the number that answered the connection's Logon
 * @param received the engine's MsgSeqNum up to which all has been acted on, or 0
 * @param confirmed the number of the stream up to which the engine has taken all, or 0
 * @param furtherRepeats how many of the numbers after that report's are repeated too
 */
record Reservation(long token, long logon, long received, long confirmed, int furtherRepeats) {
    static final int MOST_FURTHER_REPEATS = 254;

    static Reservation ofRepeats(long firstOriginal, int count) {
        return new Reservation(-firstOriginal, 0, 0, 0, count - 1);
    }
}
