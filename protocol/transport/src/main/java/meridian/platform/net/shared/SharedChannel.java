package meridian.platform.net.shared;

import static meridian.platform.net.shared.SharedLink.CLIENTS_WINDOW_BYTES;
import static meridian.platform.net.shared.SharedLink.CREDIT_BYTES;
import static meridian.platform.net.shared.SharedLink.SERVERS_WINDOW_BYTES;

import java.net.InetSocketAddress;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import org.agrona.DirectBuffer;

/**
 * One session's part of a {@link SharedLink}, which behaves as a connection of its own. Credit takes the place of TCP's window: a
 * sender that has none keeps its packets, and a receiver that has paused gives none.
 */
public final class SharedChannel implements Link {
    private static final byte LOGOUT_REQUEST = 'O';

    /** A login, a few notices and heartbeats, and an end. */
    private static final int GREETING_BYTES = 1_024;

    /** Beyond this a front end ends a paused channel that has more than a little, where TCP would have left it in the kernel. */
    private static final int MOST_KEPT_BYTES_PER_THREAD = 64 << 20;

    private final SharedLink shared;
    private final long number;
    private final LinkHandler handler;
    private Object attachment;

    private int creditBytes;
    /** Those that have been handled and not yet credited. */
    private int handledBytes;

    // Each is null while it would be empty.
    private PacketQueue unsent;
    private PacketQueue unread;

    private boolean paused;
    private boolean expectsTraffic;
    private boolean hasSeenLogout;
    private boolean closedLocally;
    private boolean closeReported;
    private String endReason;

    SharedChannel(SharedLink shared, long number, LinkHandler handler) {
        this.shared = shared;
        this.number = number;
        this.handler = handler;
        creditBytes = ownWindowBytes();
    }

    public long number() {
        return number;
    }

    public SharedLink shared() {
        return shared;
    }

    /** From now on a whole window may be on its way when this side closes, and not only a greeting. */
    public void expectTraffic() {
        expectsTraffic = true;
    }

    private int ownWindowBytes() {
        return shared.isServer ? SERVERS_WINDOW_BYTES : CLIENTS_WINDOW_BYTES;
    }

    @Override
    public void send(DirectBuffer packet, int offset, int length) {
        if (endReason != null) {
            return;
        }
        if (unsent == null && Short.BYTES + length <= creditBytes) {
            write(packet, offset, length);
        } else {
            unsent = unsent == null ? new PacketQueue() : unsent;
            unsent.add(packet, offset, length);
        }
    }

    private void write(DirectBuffer packet, int offset, int length) {
        creditBytes -= Short.BYTES + length;
        shared.send(number, packet, offset, length);
    }

    private void writeOldestUnsent() {
        write(unsent.buffer(), unsent.oldestOffset(), unsent.oldestLength());
        unsent.removeOldest();
        unsent = unsent.size() == 0 ? null : unsent;
    }

    void onCredit() {
        creditBytes += CREDIT_BYTES;
        if (creditBytes > ownWindowBytes()) {
            shared.onViolation("credit is given only for packets that have come");
            return;
        }
        while (unsent != null && Short.BYTES + unsent.oldestLength() <= creditBytes) {
            writeOldestUnsent();
        }
    }

    /** The write is left to {@link SharedLinks#flush}, so that it is shared too. */
    @Override
    public void flush() {
        shared.flushIfLarge();
    }

    @Override
    public long queuedBytes() {
        return (unsent == null ? 0 : unsent.size()) + shared.excessBytes();
    }

    void onPacket(DirectBuffer packet, int offset, int length) {
        if (!paused && unread == null) {
            deliver(packet, offset, length);
        } else if (shared.isServer && handledBytes + unreadBytes() + Short.BYTES + length > CLIENTS_WINDOW_BYTES) {
            shared.onViolation("a channel has sent more than its window");
        } else if (shared.isServer
                && shared.thread.keptBytes > MOST_KEPT_BYTES_PER_THREAD
                && unreadBytes() > GREETING_BYTES) {
            close("too much waits for pauses to end");
        } else {
            shared.thread.keptBytes += Short.BYTES + length;
            unread = unread == null ? new PacketQueue() : unread;
            unread.add(packet, offset, length);
            hasSeenLogout |= length > 0 && packet.getByte(offset) == LOGOUT_REQUEST;
        }
    }

    private void deliver(DirectBuffer packet, int offset, int length) {
        for (handledBytes += Short.BYTES + length;
                handledBytes >= CREDIT_BYTES && endReason == null;
                handledBytes -= CREDIT_BYTES) {
            shared.signal(number, SharedLink.CREDIT);
        }
        try {
            handler.onFrame(this, packet, offset, length);
        } catch (Throwable failure) { // Other languages throw checked exceptions from any method.
            onHandlerFailure(failure);
        }
    }

    void reportOpen() {
        try {
            handler.onOpen(this);
        } catch (Throwable failure) {
            onHandlerFailure(failure);
        }
    }

    /** Nobody knows how much of that packet was handled, so the next would follow a gap. */
    private void onHandlerFailure(Throwable failure) {
        close("its handler has thrown " + failure);
        shared.thread.onHandlerFailure(failure);
    }

    /** What the peer sent before it closed is still owed to a handler that has paused. */
    void report() {
        while (unread != null && !paused) {
            PacketQueue waiting = unread;
            int offset = waiting.oldestOffset();
            int length = waiting.oldestLength();
            waiting.removeOldest();
            shared.thread.keptBytes -= Short.BYTES + length;
            unread = waiting.size() == 0 ? null : waiting;
            deliver(waiting.buffer(), offset, length);
        }
        if (endReason != null && unread == null && !closeReported) {
            closeReported = true;
            try {
                handler.onClose(this, endReason);
            } catch (Throwable failure) {
                shared.thread.onHandlerFailure(failure);
            }
        }
    }

    /** At once, so that a front end has ended this login before it reads the session's next, on another channel. */
    void onEnded(String reason) {
        endReason = reason;
        unsent = null;
        report();
    }

    @Override
    public void pauseReading(boolean pause) {
        if (paused && !pause && unread != null) {
            shared.thread.reportSoon(this);
        }
        paused = pause;
    }

    @Override
    public long unreadBytes() {
        return unread == null ? 0 : unread.size();
    }

    @Override
    public boolean isOpen() {
        return !closedLocally && !closeReported;
    }

    @Override
    public boolean isEnding() {
        return isOpen() && (endReason != null || hasSeenLogout);
    }

    @Override
    public void close() {
        close("closed by this side");
    }

    private void close(String reason) {
        if (!isOpen()) {
            return;
        }
        closedLocally = true;
        shared.thread.keptBytes -= unreadBytes();
        unread = null;
        shared.thread.reportSoon(this);
        if (endReason == null) {
            endReason = reason;
            // A front end's last words say why, and a socket's buffers would have taken them.
            while (shared.isServer && unsent != null && shared.excessBytes() == 0) {
                writeOldestUnsent();
            }
            unsent = null;
            shared.end(this, GREETING_BYTES + (expectsTraffic ? CLIENTS_WINDOW_BYTES : 0));
        }
    }

    @Override
    public InetSocketAddress remoteAddress() {
        return shared.link.remoteAddress();
    }

    @Override
    public int peerId() {
        return shared.link.peerId();
    }

    @Override
    public boolean hasRetiredKey() {
        return shared.link.hasRetiredKey();
    }

    @Override
    public void attach(Object newAttachment) {
        attachment = newAttachment;
    }

    @Override
    public Object attachment() {
        return attachment;
    }
}
