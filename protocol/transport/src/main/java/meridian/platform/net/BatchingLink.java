package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The sending half of a {@link FramedLink}: it gathers frames into batches, and seals, encrypts and queues those. It is a superclass
 * because, among thousands of links, a second object would be a second cache miss for every message.
 */
abstract class BatchingLink implements Link {
    /** A batch is sealed at this size instead of being copied into an ever larger buffer. */
    private static final int LARGEST_BATCH_BYTES = 256 << 10;

    final NettyClientNetwork network;
    final Wire wire;

    /** Null unless the wire has no checksum of its own, and this side has dialled or insists on sums, or the other has begun them. */
    PacketSums sums;

    /** Null between nodes, whose frames have checksums of their own. */
    private final BatchSeal seal;

    private FrameCompressor compressor;
    private ByteBuf batch;
    private int lastBatchBytes;
    private boolean unflushed;

    BatchingLink(NettyClientNetwork network, Wire wire) {
        this.network = network;
        this.wire = wire;
        seal = wire == Wire.PEER ? null : new BatchSeal(network.buffers().checksum());
    }

    /** Null without TLS. */
    abstract TlsLayer tls();

    abstract boolean hasEnded();

    /** Whether an injected isolation forbids writing. The link is flushed when that ends. */
    abstract boolean isHeldBack();

    abstract void end(Throwable cause);

    /** Takes the buffer over. Its bytes may wait for {@link #writeQueued}. */
    abstract void queue(ByteBuf sealed);

    abstract void writeQueued();

    abstract long sealedBytes();

    /** While this holds, frames may as well gather in one batch. Whoever ends it must then {@link #flush}. */
    abstract boolean awaitsRoom();

    /** For a peer that has said that it can open the result. */
    final void compressWith(FrameCompressor chosen) {
        compressor = chosen;
    }

    @Override
    public final void send(DirectBuffer frame, int offset, int length) {
        DirectBuffer compressed = compressor == null ? null : compressor.compress(frame, offset, length);
        if (compressed == null) {
            addFrame(frame, offset, length);
        } else {
            addFrame(compressed, 0, compressed.capacity());
        }
    }

    private void addFrame(DirectBuffer frame, int offset, int length) {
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
        if (!isOpen() || hasEnded()) {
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
            if (tls() != null) {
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
        tls().encrypt(sealed);
    }

    /** Throws if the batch has changed since it was filled. Neither it nor anything after it may then be written. */
    final void checkSeal(ByteBuf sealed) throws IOException {
        if (seal != null && tls() == null) {
            seal.check(sealed);
        }
    }

    @Override
    public final void flush() {
        if (unflushed && !awaitsRoom() && !isHeldBack()) {
            writeUnflushed();
        }
    }

    final void writeUnflushed() {
        if (unflushed) {
            unflushed = false;
            if (batch != null) {
                sealBatch();
            }
            writeQueued();
        }
    }

    @Override
    public final long queuedBytes() {
        return (batch == null ? 0 : batch.readableBytes()) + sealedBytes();
    }

    /** Before anything else, and before the link counts as open. */
    final void sendEmptyFrame() {
        batch = network.buffers().take(Integer.BYTES);
        Framing.writePrefix(wire, batch, 0);
        unflushed = true;
        flush();
    }

    final void dropBatch() {
        unflushed = false;
        if (batch != null) {
            batch.release();
            batch = null;
        }
    }
}
