package meridian.platform.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.function.Consumer;
import meridian.platform.ClusterConfig;
import meridian.platform.config.ClusterId;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Stands before the handler of a link between nodes. Each end first names its cluster, and hangs up on any other, so a node at a
 * wrong address is never heard. A tool names none. This guards against mistakes; keys guard against intruders.
 */
public final class SameCluster implements LinkHandler {
    private static final long MARK = 0x5245_5453_554C_4300L; // "\0CLUSTER"
    private static final int FRAME_BYTES = 2 * Long.BYTES;

    private final Identity own;
    private final LinkHandler handler;

    /** @param onRefusal is told why a link was closed, on the link's thread */
    public record Identity(long clusterId, Consumer<String> onRefusal) {
        static final Identity OF_A_TOOL = new Identity(ClusterConfig.NOT_FOUNDED, why -> {});
    }

    SameCluster(Identity own, LinkHandler handler) {
        this.own = own;
        this.handler = handler;
    }

    @Override
    public void onOpen(Link link) {
        if (own.clusterId() != ClusterConfig.NOT_FOUNDED) {
            UnsafeBuffer frame = new UnsafeBuffer(new byte[FRAME_BYTES]);
            frame.putLong(0, MARK, LITTLE_ENDIAN);
            frame.putLong(Long.BYTES, own.clusterId(), LITTLE_ENDIAN);
            link.send(frame, 0, FRAME_BYTES);
            link.flush();
        }
        handler.onOpen(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        if (length != FRAME_BYTES || frame.getLong(offset, LITTLE_ENDIAN) != MARK) {
            handler.onFrame(link, frame, offset, length);
            return;
        }
        long theirs = frame.getLong(offset + Long.BYTES, LITTLE_ENDIAN);
        if (own.clusterId() != ClusterConfig.NOT_FOUNDED && theirs != own.clusterId()) {
            own.onRefusal()
                    .accept(link.remoteAddress() + " is a node of cluster " + ClusterId.text(theirs) + ", and this is "
                            + ClusterId.text(own.clusterId()));
            link.close();
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        handler.onClose(link, reason);
    }
}
