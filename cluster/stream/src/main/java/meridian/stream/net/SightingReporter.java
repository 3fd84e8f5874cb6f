package meridian.stream.net;

import java.util.List;
import java.util.function.Supplier;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.links.SightingEncoder;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;
import org.agrona.DirectBuffer;

/**
 * Tells sequencers the last committed record that this process knows of. Disks that have gone back to a snapshot look sound, so
 * sequencers that start on them can learn of the loss only from others. See {@code docs/models/hearsay.pml}.
 */
public final class SightingReporter implements AutoCloseable {
    /** In place of a node's ID. */
    public static final int BACKUP = 0;

    private final int senderId;
    private final Supplier<HistoryEnd> seen;
    private final LinkMessages messages = new LinkMessages();
    private final Connection[] links;

    public SightingReporter(
            Clock clock, Network network, List<NodeConfig> sequencers, int senderId, Supplier<HistoryEnd> seen) {
        this.senderId = senderId;
        this.seen = seen;
        links = sequencers.stream()
                .map(sequencer -> new ToSequencer(clock, network, sequencer))
                .toArray(Connection[]::new);
    }

    public void keepReporting(long nowNanos) {
        for (Connection link : links) {
            link.keepOpen(nowNanos);
        }
    }

    /** Until the next {@link #keepReporting}. */
    @Override
    public void close() {
        for (Connection link : links) {
            link.close();
        }
    }

    private final class ToSequencer extends Connection {
        ToSequencer(Clock clock, Network network, NodeConfig sequencer) {
            super(clock, network, sequencer.peerAddress());
        }

        @Override
        protected void opened(long nowNanos) {
            report();
        }

        @Override
        protected void received(DirectBuffer frame, int offset, int length, long nowNanos) {
            report();
        }

        @Override
        protected void lost() {}

        private void report() {
            HistoryEnd end = seen.get();
            if (end.timelineId() != Timelines.NO_ID) {
                messages.begin(new SightingEncoder())
                        .nodeId(senderId)
                        .timelineId(end.timelineId())
                        .sequence(end.sequence());
                messages.sendAndFlush(link());
            }
        }
    }
}
