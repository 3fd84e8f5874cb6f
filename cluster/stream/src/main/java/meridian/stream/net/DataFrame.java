package meridian.stream.net;

import meridian.platform.Miniature;
import meridian.platform.net.Link;
import meridian.platform.net.LinkMessages;
import meridian.protocol.links.Feed;
import meridian.protocol.links.StreamDataEncoder;
import meridian.stream.block.Block;
import org.agrona.ExpandableArrayBuffer;

/** A {@code StreamData} frame being filled. */
final class DataFrame {
    /** Small enough that copying one does not show in the latency of live blocks. */
    private static final int FULL_BYTES = Miniature.size(256 << 10, 2 << 10);

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final LinkMessages messages = new LinkMessages();
    private final StreamDataEncoder data = new StreamDataEncoder();
    private Feed feed;
    private int subscription;
    private int length;
    private int coveredBytes;
    private long nextSequence;

    void begin(int newSubscription, Feed newFeed, long fromSequence) {
        subscription = newSubscription;
        feed = newFeed;
        nextSequence = fromSequence;
        messages.begin(data, buffer, 0).subscription(subscription);
        length = data.limit();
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
