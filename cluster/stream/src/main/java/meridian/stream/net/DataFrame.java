package meridian.stream.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import meridian.platform.Miniature;
import meridian.platform.net.Link;
import meridian.stream.block.Block;
import org.agrona.ExpandableArrayBuffer;

/** A {@link Frames#DATA} frame being filled. */
final class DataFrame {
    /** Small enough that copying one does not show in the latency of live blocks. */
    private static final int FULL_BYTES = Miniature.size(256 << 10, 2 << 10);

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private Feed feed;
    private int subscription;
    private int length;
    private int coveredBytes;
    private long nextSequence;

    void begin(int newSubscription, Feed newFeed, long fromSequence) {
        subscription = newSubscription;
        feed = newFeed;
        nextSequence = fromSequence;
        buffer.putByte(0, Frames.DATA);
        buffer.putInt(1, subscription, LITTLE_ENDIAN);
        length = Frames.DATA_HEADER_BYTES;
        coveredBytes = 0;
    }

    void add(Block block) {
        int bytes = feed == Feed.BLOCKS ? block.length() : Block.HEADER_BYTES;
        buffer.putBytes(length, block.buffer(), block.offset(), bytes);
        length += bytes;
        coveredBytes += block.length();
        nextSequence = block.lastSequence() + 1;
    }

    void sendTo(Link link) {
        link.send(buffer, 0, length);
        link.flush();
    }

    int subscription() {
        return subscription;
    }

    long nextSequence() {
        return nextSequence;
    }

    /** The size of the blocks, whether or not their bodies are in the frame. */
    int coveredBytes() {
        return coveredBytes;
    }

    boolean isEmpty() {
        return coveredBytes == 0;
    }

    boolean isFull() {
        return coveredBytes >= FULL_BYTES;
    }
}
