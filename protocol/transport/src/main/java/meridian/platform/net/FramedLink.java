package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.agrona.DirectBuffer;

/**
 * One connection as its handler sees it, whatever moves the bytes. It holds no buffer while it is idle. What happens to
 * the socket, sometimes inside a call on the link, is only recorded; the handler hears of it from {@link #report}.
 */
abstract class FramedLink extends BatchingLink {
    private static final int LARGEST_FIRST_FRAME_BYTES = 64 << 10;

    /** Twice a client's longest request. An unfinished packet is kept in memory, and strangers come by the thousand. */
    private static final int LARGEST_CLIENT_PACKET_BYTES = 2_048;

    /** A paused socket is read only once its peer has gone. A client must not leave the kernel's megabytes to be copied and kept. */
    private static final int MOST_KEPT_BYTES = 256 << 10;

    /** A TLS record costs about as much with one byte in it as with a request, so a poll takes few of one client's. */
    private static final int LARGEST_READ_FROM_TLS_CLIENTS = 8 << 10;

    private final LinkHandler handler;
    private final InetSocketAddress remoteAddress;
    final boolean accepted;
    private final long createdNanos = System.nanoTime();

    /** Null without TLS. */
    private final TlsLayer tls;

    /** Whether the wire has no checksum of its own. */
    private final boolean needsSums;

    /** Beyond loopback the other side must use sums too. */
    private boolean insistsOnSums;

    private boolean hasReadAFrame;

    /** Null unless it is a SoupBinTCP client's link. */
    private final ReadAhead readAhead;

    private int clients = 1;
    private int unreadAtPauseBytes;
    private ByteBuf unread;
    private boolean unreadIsLent;
    private boolean connected;
    private boolean openReported;
    private boolean closeReported;
    private boolean closedLocally;
    private boolean paused;
    private boolean socketPaused;
    private String endReason;
    private Object attachment;
    /** Only an accepted link with a handshake to make has one. */
    private Arrival arrival;

    private boolean awaitsGreeting;

    FramedLink(
            NettyClientNetwork network,
            Wire wire,
            LinkHandler handler,
            InetSocketAddress port,
            InetSocketAddress remoteAddress,
            boolean accepted) {
        super(network, wire);
        this.handler = handler;
        this.remoteAddress = remoteAddress;
        this.accepted = accepted;
        tls = network.tls().isOn() ? new TlsLayer(this, port) : null;
        readAhead = accepted && wire == Wire.SOUP ? new ReadAhead(network.readAheadBudget()) : null;
        needsSums = wire == Wire.SOUP && !network.tls().isOn();
        insistsOnSums = needsSums && accepted && network.isRemote(remoteAddress);
        sums = insistsOnSums || (needsSums && !accepted)
                ? new PacketSums(network.buffers().checksum(), accepted)
                : null;
    }

    /** Makes a newly accepted connection this link's own. */
    abstract void takeOver(Channel accepted);

    /** Ends in {@link #onConnected} or {@link #end}, now or later. */
    abstract void startConnecting();

    /** What the socket has received and not handed over. */
    abstract int receivedBytes();

    abstract void onPauseChanged();

    /** Ends a link to a node whose key does not count, or does so no longer. */
    final void checkPeer() {
        if (tls != null) {
            tls.checkPeer();
        }
    }

    @Override
    public final boolean hasRetiredKey() {
        return tls != null && tls.hasRetiredKey();
    }

    @Override
    public final int peerId() {
        return tls == null ? UNPROVEN : tls.peerId();
    }

    @Override
    public final boolean isHandshaking() {
        return tls != null && tls.isHandshaking();
    }

    @Override
    public final boolean hasMovedUpWithin(long nanos) {
        return isHandshaking() && network.handshakes().hasMovedUp(this, System.nanoTime() - nanos);
    }

    @Override
    public final void readAsMuchAs(int count) {
        clients = Math.max(1, Math.min(count, Buffers.LARGEST_READ_BYTES / LARGEST_READ_FROM_TLS_CLIENTS));
    }

    final int largestReadBytes() {
        return tls != null && accepted && wire != Wire.PEER
                ? clients * LARGEST_READ_FROM_TLS_CLIENTS
                : Buffers.LARGEST_READ_BYTES;
    }

    /** Drops whatever is still queued. It may be called twice, or before there is a socket. */
    abstract void closeSocket();

    @Override
    public final long unreadBytes() {
        return (unread == null ? 0 : unread.readableBytes()) + receivedBytes();
    }

    @Override
    public final void pauseReading(boolean pause) {
        if (paused == pause) {
            return;
        }
        paused = pause;
        if (pause || unread == null) {
            pauseSocket(pause);
        }
        if (!pause && (unread != null || endReason != null)) {
            network.reportSoon(this);
        }
    }

    /** The socket stays paused until what was read before has been delivered, or each short resumption would add to that. */
    private void pauseSocket(boolean wanted) {
        boolean hasRoom = readAhead != null && readAhead.keep(wanted ? unread : null);
        boolean pause = wanted && !hasRoom;
        if (socketPaused != pause) {
            socketPaused = pause;
            unreadAtPauseBytes = unread == null ? 0 : unread.readableBytes();
            if (endReason == null) {
                onPauseChanged();
            }
        }
    }

    @Override
    public final boolean isOpen() {
        return openReported && !closedLocally && !closeReported;
    }

    @Override
    public final boolean isEnding() {
        return isOpen() && (endReason != null || (readAhead != null && readAhead.hasSeenLogout()));
    }

    @Override
    public final InetSocketAddress remoteAddress() {
        return remoteAddress;
    }

    /** Where to connect. Left to Netty, a name would be looked up on this thread at every attempt. */
    final InetSocketAddress resolvedAddress() throws UnknownHostException {
        InetSocketAddress found = remoteAddress.isUnresolved()
                ? HostNames.OF_THIS_PROCESS.address(remoteAddress.getHostString(), remoteAddress.getPort())
                : remoteAddress;
        if (found.isUnresolved()) {
            throw new UnknownHostException("unknown host " + remoteAddress.getHostString());
        }
        if (wire != Wire.PEER) {
            network.requireSafe(found);
        }
        insistsOnSums = needsSums && network.isRemote(found);
        return found;
    }

    @Override
    public final void close() {
        close("closed by this side");
    }

    final void close(String reason) {
        if (!closedLocally) {
            closedLocally = true;
            end(reason);
        }
    }

    @Override
    public final void attach(Object newAttachment) {
        attachment = newAttachment;
    }

    @Override
    public final Object attachment() {
        return attachment;
    }

    final long createdNanos() {
        return createdNanos;
    }

    final boolean isPaused() {
        return socketPaused || (tls != null && tls.wantsAPause());
    }

    @Override
    final TlsLayer tls() {
        return tls;
    }

    @Override
    final boolean isHeldBack() {
        return network.holdsBack(this);
    }

    @Override
    final boolean hasEnded() {
        return endReason != null;
    }

    /** Counts an accepted link against its port's limits, before its socket is first read. */
    final void arriveAs(Arrival counted) {
        arrival = counted;
    }

    final Arrival arrival() {
        return arrival;
    }

    final void onConnected() {
        if (tls == null) {
            onEstablished();
        } else {
            tls.onConnected();
        }
    }

    /** Nodes without TLS greet each other with an empty frame, which tells a peer with nothing to say from an idle socket. */
    final void onEstablished() {
        boolean greets = wire == Wire.PEER && !network.tls().isOn();
        if (greets && accepted) {
            awaitsGreeting = true;
            return;
        }
        if (greets && endReason == null) {
            sendEmptyFrame();
        }
        onHandshakeDone();
        network.reportSoon(this);
    }

    private void onHandshakeDone() {
        if (arrival != null) {
            arrival.leave();
        }
        connected = arrival == null || arrival.tryOpenLink();
        if (!connected) {
            close();
        }
    }

    /** Any other first frame does as well, and is delivered. Returns false while there is more to wait for. */
    private boolean readGreeting() {
        int length = unread.isReadable(Integer.BYTES) ? Framing.peekLength(wire, unread) : 0;
        if (length < 0 || length > LARGEST_FIRST_FRAME_BYTES) {
            close();
        } else if (unread.isReadable(Integer.BYTES + length)) {
            awaitsGreeting = false;
            unread.skipBytes(length == 0 ? Integer.BYTES : 0);
            onHandshakeDone();
        }
        return !awaitsGreeting || endReason != null;
    }

    /** The bytes are only lent. Whole frames go to the handler where they lie, and the rest is copied. */
    final void onBytes(ByteBuf bytes) {
        if (tls == null) {
            onPlainBytes(bytes);
        } else {
            tls.onBytes(bytes);
        }
    }

    final void onPlainBytes(ByteBuf bytes) {
        if (closedLocally || closeReported) {
            return;
        }
        keepUnread();
        if (socketPaused
                && accepted
                && wire != Wire.PEER
                && unread != null
                && unread.readableBytes() > unreadAtPauseBytes + MOST_KEPT_BYTES) {
            closedLocally = true;
            end("closed by the peer, with too much unread");
            return;
        }
        if (readAhead != null) {
            readAhead.onBytes(bytes.readableBytes());
        }
        if (unread == null) {
            unread = bytes;
            unreadIsLent = true;
        } else {
            unread.writeBytes(bytes);
        }
        network.reportNow(this);
        keepUnread();
    }

    private void keepUnread() {
        if (unreadIsLent) {
            unreadIsLent = false;
            unread = network.buffers().take(unread.readableBytes()).writeBytes(unread);
        }
    }

    @Override
    final void end(Throwable cause) {
        end(cause.getMessage() == null ? cause.toString() : cause.getMessage());
    }

    /** The first reason given is the one that the handler hears. */
    final void end(String reason) {
        if (endReason == null) {
            endReason = reason;
            if (arrival != null) {
                arrival.leave();
            }
            pushToSocket();
        }
        network.reportSoon(this);
    }

    /** Does what was asked of the socket: at once, or when an isolation that held it back is over. */
    final void pushToSocket() {
        if (network.holdsBack(this)) {
            return;
        }
        writeUnflushed();
        if (endReason != null) {
            if (tls != null) {
                tls.sayGoodbye();
            }
            closeSocket();
        }
    }

    /** Tells the handler, in order, whatever it has not heard yet. */
    final void report() {
        if (awaitsGreeting && unread != null && !readGreeting()) {
            return;
        }
        try {
            if (connected && !openReported && !closedLocally && !closeReported) {
                openReported = true;
                handler.onOpen(this);
            }
            if (unread != null) {
                reportFrames();
            }
        } catch (Throwable failure) { // Other languages throw checked exceptions from any method.
            // Nobody knows how much of that frame was handled, so the next would follow a gap.
            close("its handler has thrown " + failure);
            throw failure;
        }
        pauseSocket(paused);
        // What the peer sent before it closed is still owed to a handler that has paused.
        if (endReason != null && !closeReported && unread == null) {
            closeReported = true;
            network.forget(this);
            if (connected && arrival != null) {
                arrival.onLinkClosed();
            }
            // A listener never hears of a stranger whose handshake failed.
            if (openReported || !accepted) {
                handler.onClose(this, endReason);
            }
        }
    }

    private void reportFrames() {
        int prefixBytes = Framing.prefixBytes(wire);
        DirectBuffer view = network.buffers().incomingView();
        while (isOpen() && !paused && unread.isReadable(Math.max(prefixBytes, 1))) {
            int length = Framing.peekLength(wire, unread);
            if (needsSums && !hasReadAFrame && PacketSums.beginsWithDamagedAnnouncement(unread)) {
                close("bytes were damaged on the way");
            } else if (!Framing.allows(wire, length)
                    || (accepted && wire == Wire.SOUP && length > LARGEST_CLIENT_PACKET_BYTES)) {
                end("the peer announced a frame of " + Integer.toUnsignedString(length) + " bytes");
                closedLocally = true;
            } else if (!unread.isReadable(prefixBytes + length) || !isVouchedFor()) {
                break;
            } else if (needsSums && PacketSums.isSumAt(unread, unread.readerIndex())) {
                unread.skipBytes(PacketSums.BYTES);
                hasReadAFrame = true;
                sums = sums == null ? new PacketSums(network.buffers().checksum(), true) : sums;
                sums.onSumRead();
            } else if (insistsOnSums && !hasReadAFrame) {
                send(PacketSums.REFUSAL, 0, PacketSums.REFUSAL.capacity());
                close("the peer uses neither TLS nor sums");
            } else {
                Framing.expose(unread, unread.readerIndex(), prefixBytes + length, view);
                unread.skipBytes(prefixBytes + length);
                hasReadAFrame = true;
                handler.onFrame(this, view, prefixBytes, length);
            }
        }
        if (unread == null) {
            return; // The handler closed the whole network.
        }
        boolean onlyATornFrameIsLeft = endReason != null && !paused;
        if (!unread.isReadable() || !isOpen() || onlyATornFrameIsLeft) {
            if (unread.isReadable() && LinkHandler.HUNG_UP.equals(endReason)) {
                endReason = "closed by the peer, with its last bytes not delivered";
            }
            dropUnread();
        } else if (!unreadIsLent && unread.readerIndex() >= unread.readableBytes()) {
            unread.discardReadBytes();
        }
    }

    private boolean isVouchedFor() {
        try {
            return sums == null || sums.vouchFor(unread);
        } catch (IOException damage) {
            close(damage.getMessage());
            return false;
        }
    }

    /** Drops the connection and its buffers without telling the handler. */
    final void abandon() {
        endReason = "its network is closed";
        closeReported = true;
        dropUnread();
        dropBatch();
        if (tls != null) {
            tls.release();
        }
        closeSocket();
    }

    private void dropUnread() {
        if (unread != null && !unreadIsLent) {
            network.buffers().giveBack(unread);
        }
        unread = null;
        unreadIsLent = false;
        if (readAhead != null) {
            readAhead.keep(null);
        }
    }
}
