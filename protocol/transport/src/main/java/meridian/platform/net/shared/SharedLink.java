package meridian.platform.net.shared;

import static java.nio.ByteOrder.BIG_ENDIAN;

import java.util.List;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * One end of a connection that carries {@linkplain SharedChannel channels}. It is always read, so no channel holds up another. Its owner
 * passes on the link's frames and its end.
 */
public final class SharedLink {
    /** The packets that follow belong to the channel with this number. The client opens one by naming the next number. */
    public static final byte CHANNEL = 'C';

    /** The channel has ended. */
    public static final byte END = 'X';

    /** Another {@link #CREDIT_BYTES} of the channel's packets have been handled. */
    public static final byte CREDIT = 'K';

    /** From the front end: the highest channel that the client may open, or 0 if it may open no more. */
    public static final byte GRANT = 'G';

    public static final int CREDIT_BYTES = 16 << 10;
    public static final int CLIENTS_WINDOW_BYTES = 256 << 10;
    public static final int SERVERS_WINDOW_BYTES = 512 << 10;

    static final int NUMBERED_BYTES = 1 + Long.BYTES;

    /** So much is worth a write of its own. */
    private static final int BATCH_BYTES = 64 << 10;

    /** What the socket has refused beyond this counts against every channel, so that all their senders stop. */
    private static final int MOST_QUEUED_BYTES = 4 << 20;

    private static final long MOST_EXCUSED_BYTES = 256 << 20;

    /** Its calls come from inside {@link #onFrame}, or from a channel's {@link Link#close}. */
    public interface Owner {
        /** At a front end: the client has opened a channel. Returns its handler, which is told next, or null if it may not. */
        default LinkHandler accept(long number) {
            return null;
        }

        /** At a client. */
        default void onGrant(long highestNumber) {}

        void onLastChannelClosed();

        /** The owner must close the link. */
        void onViolation(String rule);
    }

    final Link link;
    final SharedLinks thread;
    final boolean isServer;

    private final Owner owner;
    private final Long2ObjectHashMap<SharedChannel> channels = new Long2ObjectHashMap<>();

    private long highestNumber;
    /** Null if the channel that was last named has ended. */
    private SharedChannel incoming;

    private boolean namedInVain;
    private long outgoingNumber;
    private boolean unflushed;

    /** What may have been on its way to channels that have ended. A client that sends more is only keeping this thread busy. */
    private long excusedBytes;

    public SharedLink(Link link, SharedLinks thread, boolean isServer, Owner owner) {
        this.link = link;
        this.thread = thread;
        this.isServer = isServer;
        this.owner = owner;
    }

    public Owner owner() {
        return owner;
    }

    /** How many channels are open. */
    public int size() {
        return channels.size();
    }

    /** 0 before the first. */
    public long highestNumber() {
        return highestNumber;
    }

    /** Opens the next channel, and tells its handler so. The first is open at both ends from the start, and needs no word. */
    public void open(LinkHandler handler) {
        SharedChannel channel = new SharedChannel(this, ++highestNumber, handler);
        channels.put(highestNumber, channel);
        if (highestNumber == 1) {
            outgoingNumber = 1;
            incoming = channel;
        } else if (isServer) {
            incoming = channel;
        } else {
            name(highestNumber);
        }
        channel.reportOpen();
    }

    public void grant(long highest) {
        sendNumbered(GRANT, highest);
    }

    /** For last words, which need no credit. */
    public void sendToAll(DirectBuffer packet) {
        channels.values().forEach(channel -> send(channel.number(), packet, 0, packet.capacity()));
    }

    /** Whether a packet is a {@link #GRANT}, which is also a front end's answer that it shares. */
    public static boolean isGrant(DirectBuffer packet, int offset, int length) {
        return length == NUMBERED_BYTES && packet.getByte(offset) == GRANT;
    }

    public void onFrame(DirectBuffer packet, int offset, int length) {
        byte type = length == 0 ? 0 : packet.getByte(offset);
        if (type == CHANNEL && length == NUMBERED_BYTES) {
            onNamed(packet.getLong(offset + 1, BIG_ENDIAN));
            return;
        }
        namedInVain = false;
        if (!isServer && isGrant(packet, offset, length)) {
            owner.onGrant(packet.getLong(offset + 1, BIG_ENDIAN));
        } else if (incoming == null) {
            drop(length);
        } else if (type == END && length == 1) {
            SharedChannel ended = incoming;
            forget(ended);
            ended.onEnded(LinkHandler.HUNG_UP);
        } else if (type == CREDIT && length == 1) {
            incoming.onCredit();
        } else {
            incoming.onPacket(packet, offset, length);
        }
    }

    private void onNamed(long number) {
        if (namedInVain) {
            onViolation("a packet must follow the number of a channel");
        } else if (number <= highestNumber) {
            incoming = channels.get(number);
            namedInVain = true;
        } else {
            LinkHandler handler = number == highestNumber + 1 ? owner.accept(number) : null;
            if (handler == null) {
                onViolation("channels are opened in order, and only as far as has been granted");
            } else {
                open(handler);
            }
        }
    }

    private void drop(int length) {
        excusedBytes -= Short.BYTES + length;
        if (isServer && excusedBytes < 0) {
            onViolation("too much has come for channels that have ended");
        }
    }

    /** The link has closed. */
    public void onClose(String reason) {
        List<SharedChannel> open = List.copyOf(channels.values());
        channels.clear();
        incoming = null;
        open.forEach(channel -> channel.onEnded(reason));
    }

    void onViolation(String rule) {
        owner.onViolation(rule);
    }

    void send(long number, DirectBuffer packet, int offset, int length) {
        name(number);
        link.send(packet, offset, length);
        flushSoon();
    }

    void signal(long number, byte type) {
        name(number);
        thread.scratch.putByte(0, type);
        link.send(thread.scratch, 0, 1);
        flushSoon();
    }

    /** @param onTheirWayBytes the most that the peer may yet send before it hears of this */
    void end(SharedChannel channel, int onTheirWayBytes) {
        excusedBytes = Math.min(MOST_EXCUSED_BYTES, excusedBytes + onTheirWayBytes);
        signal(channel.number(), END);
        forget(channel);
    }

    private void forget(SharedChannel channel) {
        channels.remove(channel.number());
        incoming = incoming == channel ? null : incoming;
        if (channels.isEmpty()) {
            owner.onLastChannelClosed();
        }
    }

    private void name(long number) {
        if (outgoingNumber != number) {
            outgoingNumber = number;
            sendNumbered(CHANNEL, number);
        }
    }

    private void sendNumbered(byte type, long number) {
        thread.scratch.putByte(0, type);
        thread.scratch.putLong(1, number, BIG_ENDIAN);
        link.send(thread.scratch, 0, NUMBERED_BYTES);
        flushSoon();
    }

    private void flushSoon() {
        if (!unflushed) {
            unflushed = true;
            thread.flushSoon(this);
        }
    }

    void flush() {
        unflushed = false;
        link.flush();
    }

    void flushIfLarge() {
        if (link.queuedBytes() >= BATCH_BYTES) {
            link.flush();
        }
    }

    long excessBytes() {
        return Math.max(0, link.queuedBytes() - MOST_QUEUED_BYTES);
    }
}
