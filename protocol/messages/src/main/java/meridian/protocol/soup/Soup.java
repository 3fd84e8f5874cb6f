package meridian.protocol.soup;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * SoupBinTCP 3.0. Throughout this package a <em>packet</em> is a type byte and its payload: the 16-bit length that
 * precedes it on the wire is the link's business.
 */
public final class Soup {
    public static final byte DEBUG = '+';

    public static final byte LOGIN_ACCEPTED = 'A';
    public static final byte LOGIN_REJECTED = 'J';
    public static final byte SEQUENCED_DATA = 'S';
    public static final byte SERVER_HEARTBEAT = 'H';

    public static final byte LOGIN_REQUEST = 'L';
    public static final byte UNSEQUENCED_DATA = 'U';
    public static final byte CLIENT_HEARTBEAT = 'R';
    public static final byte LOGOUT_REQUEST = 'O';

    /** The payloads of {@link #LOGIN_REJECTED}. */
    public static final byte NOT_AUTHORIZED = 'A';

    public static final byte SESSION_NOT_AVAILABLE = 'S';

    /** Either side sends a heartbeat after this long without sending anything. */
    public static final long HEARTBEAT_NANOS = 1_000_000_000L;

    /** Either side may give up on a peer that has been silent for this long. */
    public static final long SILENCE_LIMIT_NANOS = 15_000_000_000L;

    private Soup() {}

    /** A whole packet with a short, fixed payload or none, to be kept in a constant. */
    public static DirectBuffer packet(byte... typeAndPayload) {
        return new UnsafeBuffer(typeAndPayload);
    }

    /** Writes a data packet at the start of {@code packet} and returns its length. */
    public static int data(MutableDirectBuffer packet, byte type, DirectBuffer message, int offset, int length) {
        packet.putByte(0, type);
        packet.putBytes(1, message, offset, length);
        return 1 + length;
    }
}
