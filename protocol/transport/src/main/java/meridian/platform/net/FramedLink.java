package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * One connection as its handler sees it, whatever moves the bytes. It holds no buffer while it is idle. What happens to
 * the socket, sometimes inside a call on the link, is only recorded; the handler hears of it from {@link #report}.
 */
abstract class FramedLink implements Link {
    /** A batch is sealed at this size instead of being copied into an ever larger buffer. */
    private static final int LARGEST_BATCH_BYTES = 256 << 10;

    private static final int LARGEST_FIRST_FRAME_BYTES = 64 << 10;

    /** Twice a client's longest request. An unfinished packet is kept in memory, and strangers come by the thousand. */
    private static final int LARGEST_CLIENT_PACKET_BYTES = 2_048;

    /** A paused socket is read only once its peer has gone. A client must not leave the kernel's megabytes to be copied and kept. */
    private static final int MOST_KEPT_BYTES = 256 << 10;

    /** A TLS record costs about as much with one byte in it as with a request, so a poll takes few of one client's. */
    private static final int LARGEST_READ_FROM_TLS_CLIENTS = 8 << 10;

    final NettyClientNetwork network;
    final Wire wire;

    private final LinkHandler handler;
    private final InetSocketAddress remoteAddress;
    final boolean accepted;
    private final long createdNanos = System.nanoTime();

    /** Null without TLS. */
    private final TlsLayer tls;

    /** Null between nodes, whose frames have checksums of their own. */
    private final BatchSeal seal;

    /** Whether the wire has no checksum of its own. */
    private final boolean needsSums;
    /** Null unless it does, and this side has dialled or insists, or the other has begun. */
    private PacketSums sums;

    /** Beyond loopback the other side must use sums too. */
    private boolean insistsOnSums;

    private boolean hasReadAFrame;

    /** Null unless it is a SoupBinTCP client's link. */
    private final ReadAhead readAhead;

    private int unreadAtPauseBytes;
    private ByteBuf unread;
    private boolean unreadIsLent;
    private ByteBuf batch;
    private int lastBatchBytes;
    private boolean unflushed;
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
        this.network = network;
        this.wire = wire;
        this.handler = handler;
        this.remoteAddress = remoteAddress;
        this.accepted = accepted;
        tls = network.tls().isOn() ? new TlsLayer(this, port) : null;
        seal = wire == Wire.PEER ? null : new BatchSeal(network.buffers().checksum());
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

    /** Takes the buffer over. Its bytes may wait for {@link #writeQueued}. */
    abstract void queue(ByteBuf sealed);

    abstract void writeQueued();

    abstract long sealedBytes();

    /** While this holds, frames may as well gather in one batch. Whoever ends it must then {@link #flush}. */
    abstract boolean awaitsRoom();

    /** What the socket has received and not handed over. */
    abstract int receivedBytes();

    abstract void onPauseChanged();

    /** Ends a link to a node whose key does not count, or does so no longer. */
    final void checkPeer() {
        if (tls != null) {
            tls.checkPeer();
        }
    }

    final boolean hasRetiredKey() {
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

    final int largestReadBytes() {
        return tls != null && accepted && wire != Wire.PEER
                ? LARGEST_READ_FROM_TLS_CLIENTS
                : Buffers.LARGEST_READ_BYTES;
    }

    /** Drops whatever is still queued. It may be called twice, or before there is a socket. */
    abstract void closeSocket();

    @Override
    public final void send(DirectBuffer frame, int offset, int length) {
        if (!Framing.allows(wire, length)) {
            throw new IllegalArgumentException("a " + wire + " frame cannot be " + length + " bytes long");
        }
        if (makeRoom(Framing.prefixBytes(wire) + length)) {
            int start = batch.writerIndex();
            Framing.writePrefix(wire, batch, length);
            append(start, frame, offset, length);
        }
    }

    @Override
    public final void sendPackets(DirectBuffer packets, int offset, int length) {
        for (int at = offset, end = offset + length; at < end; ) {
            int bytes = sums == null ? end - at : PacketSums.spanOf(packets, at, end - at);
            if (!makeRoom(bytes)) {
                return;
            }
            append(batch.writerIndex(), packets, at, bytes);
            at += bytes;
        }
    }

    /** Returns false if nothing can be sent any more. */
    private boolean makeRoom(int bytes) {
        if (!isOpen() || endReason != null) {
            return false;
        }
        if (batch != null && batch.readableBytes() + bytes > LARGEST_BATCH_BYTES) {
            sealBatch();
            return makeRoom(bytes); // That may have ended the link.
        }
        int needed = bytes + BatchSeal.BYTES + (sums == null ? 0 : 2 * PacketSums.BYTES);
        if (batch == null) {
            batch = network.buffers().take(Math.max(lastBatchBytes, needed));
        }
        unflushed = true;
        batch.ensureWritable(needed);
        if (sums != null) {
            sums.announce(batch, seal);
        }
        return true;
    }

    /** @param start where the frame begins in the batch, with its prefix */
    private void append(int start, DirectBuffer bytes, int offset, int length) {
        if (length > 0) {
            MutableDirectBuffer view = network.buffers().outgoingView();
            Framing.expose(batch, batch.writerIndex(), length, view);
            view.putBytes(0, bytes, offset, length);
            batch.writerIndex(batch.writerIndex() + length);
        }
        if (seal != null) {
            seal.cover(batch, start);
        }
        if (sums != null) {
            sums.addIfDue(batch, seal);
        }
    }

    private void sealBatch() {
        ByteBuf sealed = batch;
        batch = null;
        if (sums != null) {
            sums.finish(sealed, seal);
        }
        lastBatchBytes = Math.min(LARGEST_BATCH_BYTES, sealed.writerIndex());
        if (seal != null) {
            seal.putOn(sealed);
        }
        try {
            if (tls != null) {
                encrypt(sealed);
            }
            queue(sealed);
        } catch (IOException e) {
            sealed.release();
            end(e);
        }
    }

    /** The peer checks it from here on. */
    private void encrypt(ByteBuf sealed) throws IOException {
        if (seal != null) {
            seal.check(sealed);
        }
        tls.encrypt(sealed);
    }

    /** Throws if the batch has changed since it was filled. Neither it nor anything after it may then be written. */
    final void checkSeal(ByteBuf sealed) throws IOException {
        if (seal != null && tls == null) {
            seal.check(sealed);
        }
    }

    @Override
    public final void flush() {
        if (unflushed && !awaitsRoom() && !network.holdsBack(this)) {
            writeAll();
        }
    }

    private void writeAll() {
        unflushed = false;
        if (batch != null) {
            sealBatch();
        }
        writeQueued();
    }

    @Override
    public final long unreadBytes() {
        return (unread == null ? 0 : unread.readableBytes()) + receivedBytes();
    }

    @Override
    public final long queuedBytes() {
        return (batch == null ? 0 : batch.readableBytes()) + sealedBytes();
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
            batch = network.buffers().take(Integer.BYTES);
            Framing.writePrefix(wire, batch, 0);
            unflushed = true;
            flush();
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
        if (unflushed) {
            writeAll();
        }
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
        } catch (RuntimeException | Error failure) {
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
        unflushed = false;
        dropUnread();
        if (batch != null) {
            batch.release();
            batch = null;
        }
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
