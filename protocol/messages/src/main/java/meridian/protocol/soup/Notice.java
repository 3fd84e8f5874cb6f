package meridian.protocol.soup;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.agrona.DirectBuffer;

/**
 * Advice that is not part of the sequence. It travels as a debug packet, which stock clients ignore, reading {@code CODE
 * NUMBER TEXT}: for example {@code skipped_id 42 the next client order ID is 42}. The text is for people, unless a code says otherwise.
 */
public record Notice(Code code, long number, String text) {
    public enum Code {
        /** Follows Login Accepted. The number is this connection's epoch, which picks out its own {@code LoggedIn}. */
        LOGGED_IN,
        /** The request with this client order ID has an outcome already, so the copy was dropped. */
        ALREADY_SEQUENCED,
        /** This connection has sent this client order ID before and its outcome is to come, so the copy was dropped. */
        ALREADY_PENDING,
        /** A request was dropped because its client order ID is ahead of this, the expected one. */
        SKIPPED_ID,
        /**
         * The venue cannot give outcomes just now. Requests that have none are pending, not rejected. To a scout it says that this
         * front end is not prompt, and the number is about how many milliseconds its outcomes take, or 0 if it gives none.
         */
        UNAVAILABLE,
        /** Follows {@code UNAVAILABLE} when no replica can apply the record with this number. Trading waits for an operator. */
        HALTED,
        /** The trouble may be this front end's alone, and it cannot find out. Stay connected, and ask the others. */
        ASK_OTHERS,
        AVAILABLE,
        /** The session's window is short for the next two seconds. A number other than 0 shortens it further, to so many milliseconds. */
        OVERLOADED,
        /** Venue time in nanoseconds, once a minute, so that an idle client's estimate cannot drift. */
        TIME,
        /**
         * From a subscriber, a reading of its own clock in milliseconds. To that subscriber, the moment of that clock up to which it has now
         * been sent all that was sequenced, or 0 if that is not known.
         */
        AS_OF,
        /**
         * From a subscriber, a request for these. To that subscriber: each feed of which it has been sent a message on this connection now
         * stands between two records.
         */
        WHOLE,
        /**
         * The client has messages that are not in the venue's history. The number is the last that is known to stand. A refusal of the
         * login or the subscription follows.
         */
        HISTORY_LOST,
        /**
         * The client names no timeline, and the numbers after this one have been used both before and after a loss of history. A refusal
         * of the login or the subscription follows.
         */
        TIMELINE_REQUIRED,
        /** Front ends with the same number may be lost together. Sent once on each connection, if the venue names its zones. */
        ZONE,
        /** Follows Login Accepted. Its text is the addresses of the other front ends in this one's zone, as HOST:PORT with spaces between. */
        NEIGHBOURS,
        /** Asked by a client, and answered with 1 if its session would lose no order by moving to another front end, or else with 0. */
        MAY_MOVE,
        /** From a client: while it is owed nothing, a heartbeat after so many milliseconds of silence is enough. */
        HEARTBEAT,
        /** From a client: after so many milliseconds of its silence it is to be taken for dead. */
        PATIENCE,
        /** From a client, as its first packet: the connection is to carry many sessions. */
        SHARE,

        // The connection is closed after each of the rest.

        /** This server is about to stop. Go to another. */
        DRAINING,
        /** This server is cut off or behind. Go to another. */
        CUT_OFF,
        /** The venue has ended this login, whose epoch is the number. Log in again. */
        LOGGED_OUT,
        /** A newer login, whose epoch is the number, has taken the session. */
        REPLACED,
        SLOW_READER,
        /** The client did not log in, or sent nothing, for too long. */
        TIMED_OUT,
        PROTOCOL_ERROR,
        /** The session ID or the password is wrong, or the session is disabled. Do not try again. */
        NOT_AUTHORIZED,
        /** The login may succeed if it is made again, here or elsewhere. */
        TRY_AGAIN,
        /** The message asked for is no longer retained. The number is the oldest that is. */
        GONE,
        /** The message asked for does not exist yet. The number is the newest that does. */
        IN_THE_FUTURE,

        /** Never sent: stands for a debug packet that is not a notice, or is one from a newer server. */
        OTHER;

        private final String label = name().toLowerCase(Locale.ROOT);

        public boolean closes() {
            return compareTo(DRAINING) >= 0 && this != OTHER;
        }
    }

    private static final Map<String, Code> CODES = new HashMap<>();

    static {
        for (Code code : Code.values()) {
            CODES.put(code.label, code);
        }
    }

    /** The packet fills the returned buffer. */
    public DirectBuffer encode() {
        return Fields.packet(Soup.DEBUG, toString());
    }

    public static Notice decode(DirectBuffer packet, int offset, int length) {
        String line = packet.getStringWithoutLengthAscii(offset + 1, length - 1);
        String[] words = line.split(" ", 3);
        Code code = CODES.get(words[0]);
        try {
            if (code != null && words.length == 3) {
                return new Notice(code, Fields.number(words[1]), words[2]);
            }
        } catch (MalformedPacketException e) {
            // SoupBinTCP allows any text in a debug packet.
        }
        return new Notice(Code.OTHER, 0, line);
    }

    @Override
    public String toString() {
        return code.label + ' ' + number + ' ' + text;
    }
}
