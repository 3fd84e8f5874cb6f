package meridian.platform.net;

import static java.nio.ByteOrder.BIG_ENDIAN;

import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;

/** One TCP connection. Only its network's thread may use it. */
public interface Link {
    /** The {@link #peerId} of a client, and of every node in a cluster without keys. */
    int UNPROVEN = 0;

    /** If a partition begins within a handshake, TCP's own retries until then end no more than 1.6 s after it. */
    long HANDSHAKE_PATIENCE_NANOS = 4_000_000_000L;

    /** Copies one frame into the outgoing queue, adding the wire's length prefix. Ignored unless the link is open. */
    void send(DirectBuffer frame, int offset, int length);

    /** For {@link Wire#SOUP}: copies whole packets that have their length prefixes already, as bytes that many links share do. */
    default void sendPackets(DirectBuffer packets, int offset, int length) {
        for (int at = offset; at < offset + length; ) {
            int packetLength = Short.toUnsignedInt(packets.getShort(at, BIG_ENDIAN));
            send(packets, at + Short.BYTES, packetLength);
            at += Short.BYTES + packetLength;
        }
    }

    /** Hands all queued frames to the socket, without blocking. */
    void flush();

    /** Bytes sent that the socket has not taken yet. The queue has no bound of its own: senders must watch this. */
    long queuedBytes();

    /** While paused no frame is delivered, not even one already read, and TCP holds the peer back. */
    void pauseReading(boolean paused);

    /** A poll then reads as much of it as of so many clients' links, within the bound for one link. */
    default void readAsMuchAs(int clients) {}

    /** About how many bytes have arrived and wait to be delivered. It costs a system call or two. */
    long unreadBytes();

    boolean isOpen();

    /**
     * Whether its dialler should stop waiting. A TLS handshake that is under way has longer: it is slow when processors
     * are short, and giving it up wastes what both ends have spent on it, and starts another.
     */
    default boolean isOverdue(long silentNanos, long patienceNanos) {
        return silentNanos > patienceNanos && (silentNanos > HANDSHAKE_PATIENCE_NANOS || !isHandshaking());
    }

    /** Whether TCP has connected, and TLS not yet. */
    default boolean isHandshaking() {
        return false;
    }

    /** Whether its handshake waits behind others of its network, of which the server has finished one within this time. */
    default boolean hasMovedUpWithin(long nanos) {
        return false;
    }

    /** Whether it is open only because frames that came before the connection ended, or before a Logout Request, wait for a pause to end. */
    default boolean isEnding() {
        return false;
    }

    InetSocketAddress remoteAddress();

    /** The node whose key the other end of an open link holds. */
    default int peerId() {
        return UNPROVEN;
    }

    /** Whether the other end may speak under this node's ID. Without keys, anybody may. */
    default boolean maySpeakFor(int nodeId) {
        return peerId() == UNPROVEN || peerId() == nodeId;
    }

    /** Writes what the socket takes at once, then closes. No further frame is delivered. */
    void close();

    void attach(Object attachment);

    Object attachment();

    /** Whether the authority of the other end's key has been retired since the handshake. */
    default boolean hasRetiredKey() {
        return false;
    }
}
