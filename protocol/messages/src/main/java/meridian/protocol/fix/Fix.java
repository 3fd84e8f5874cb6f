package meridian.protocol.fix;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** Message types and framing constants of FIX 4.4. */
public final class Fix {
    /** Begins the TestReqID of a firm that measures its own lag, and so keeps its session when its reports are late. */
    public static final String AS_OF = "AS_OF";

    /** The CompID of every drop copy replica. */
    public static final String VENUE = "MERIDIAN";

    /** The CompID of the session in which a firm fetches reports by their numbers. */
    public static final String OPERATOR = "MERIDIAN-OPERATOR";

    public static final String RECOVERY = "MERIDIAN-RECOVERY";

    /** The CompID of order entry. */
    public static final String ORDERS = "MERIDIAN-ORDERS";

    /** How the Text of a Logout begins when the engine expects a number that this history cannot have led it to. */
    public static final String CANNOT_RESUME = "cannot resume: ";

    /** How the Text of a refusal ends when it answers a ResendRequest that can never be met. */
    public static final String NOT_RETAINED = "no longer retained";

    public static final char HEARTBEAT = '0';
    public static final char TEST_REQUEST = '1';
    public static final char RESEND_REQUEST = '2';
    public static final char REJECT = '3';
    public static final char SEQUENCE_RESET = '4';
    public static final char LOGOUT = '5';
    public static final char EXECUTION_REPORT = '8';
    public static final char ORDER_CANCEL_REJECT = '9';
    public static final char LOGON = 'A';
    public static final char NEW_ORDER_SINGLE = 'D';
    public static final char ORDER_CANCEL_REQUEST = 'F';
    public static final char ORDER_CANCEL_REPLACE_REQUEST = 'G';
    public static final char ORDER_STATUS_REQUEST = 'H';
    public static final char ORDER_MASS_CANCEL_REQUEST = 'q';
    public static final char ORDER_MASS_CANCEL_REPORT = 'r';
    public static final char BUSINESS_REJECT = 'j';
    public static final String COLLATERAL_ASSIGNMENT = "AY";
    public static final String COLLATERAL_RESPONSE = "AZ";
    public static final String COLLATERAL_REPORT = "BA";
    public static final String REPORT_REQUEST = "AD";
    public static final String REPORT_REQUEST_ACK = "AQ";

    /** Any whole number up to this one can be read. */
    public static final long MAX_NUMBER = 100_000_000_000_000_000L;

    /** A SessionRejectReason. */
    public static final int BAD_SENDING_TIME = 10;

    /** A BusinessRejectReason. */
    public static final int UNSUPPORTED_MSG_TYPE = 3;

    /** The TargetSubID of a Logon whose sender counts in 64 bits and rejects no report. Its numbers are never reset. */
    public static final String LIFELONG = "LIFELONG";

    /** The TargetSubID of a Logon whose sender does not count a Logout that has the wrong number, and so can be refused with one. */
    public static final String LOGOUTS = "LOGOUTS";

    /** On the Reject that ends a connection out of turn. Some engines count a Logout whatever its number, and skip a report. */
    public static final long NO_NUMBER = 0;

    static final byte SEPARATOR = 1;
    static final byte[] PREFIX = "8=FIX.4.4\u00019=".getBytes(StandardCharsets.US_ASCII);
    static final int TRAILER_BYTES = "10=000\u0001".length();
    static final int MAX_BODY_BYTES = 4096;
    static final int SUFFIX_DIGITS = 10;

    /** Eight bytes of an array at once, with the first of them lowest. */
    static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final long EVERY_OTHER_BYTE = 0x00FF_00FF_00FF_00FFL;

    private Fix() {}

    /** Returns a SenderCompID that a session may be given, and throws for any other. An empty one stands for none. */
    public static String checkCompId(String name) {
        if (!name.matches("[ -~]{0,64}")) {
            throw new IllegalArgumentException("a SenderCompID is at most 64 characters of printable ASCII");
        }
        return name;
    }

    static int checksum(byte[] bytes, int from, int to) {
        long fourSums = 0;
        int index = from;
        for (; index + Long.BYTES <= to; index += Long.BYTES) {
            long word = (long) WORDS.get(bytes, index);
            fourSums = (fourSums + ((word & EVERY_OTHER_BYTE) + ((word >>> 8) & EVERY_OTHER_BYTE))) & EVERY_OTHER_BYTE;
        }
        int sum = (int) (fourSums + (fourSums >>> 16) + (fourSums >>> 32) + (fourSums >>> 48));
        for (; index < to; index++) {
            sum += bytes[index];
        }
        return sum & 0xFF;
    }
}
