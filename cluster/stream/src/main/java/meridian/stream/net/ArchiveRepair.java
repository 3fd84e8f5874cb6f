package meridian.stream.net;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.disk.ScrubBudget;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.links.StreamDataDecoder;
import meridian.protocol.links.StreamFetchEncoder;
import meridian.stream.log.ArchiveRebuild;
import meridian.stream.log.StreamLog;
import org.agrona.DirectBuffer;

/**
 * Repairs the archive by asking for a frame at a time, which a peer may take from its log or from its own archive. Nobody waits for
 * it, so it keeps to the scrub's budget. It asks the next peer wherever one fails.
 */
final class ArchiveRepair extends Repair {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MOST_SEGMENTS = 4;

    private final Path directory;
    private final ScrubBudget budget;
    private final List<InetSocketAddress> peers;
    private final LinkMessages messages = new LinkMessages();
    private Peer peer;
    private int turn;
    private int failedInARow;
    private boolean peerFailed;
    private long firstSequence;

    ArchiveRepair(Node node, Network network, Path directory) {
        super(node, network);
        this.directory = directory;
        budget = new ScrubBudget(node);
        peers = StreamReader.sourcesFor(node);
    }

    /** Not while it is busy. Each attempt starts at another peer, in case one's copy is of another history. */
    void mend(long first, long successorsFirst) {
        close();
        firstSequence = first;
        failedInARow = 0;
        peerFailed = false;
        turn++;
        long mostBytes = MOST_SEGMENTS * StreamLog.segmentBytes(node);
        onDisk(() -> rebuild = new ArchiveRebuild(directory, first, successorsFirst, mostBytes));
    }

    @Override
    int fetch(long nowNanos) {
        if (failedInARow >= peers.size()) {
            giveUp("no peer sent it");
        } else if (peerFailed) {
            close();
            peerFailed = false;
            failedInARow++;
        } else {
            if (peer == null) {
                peer = new Peer(peers.get(Math.floorMod(turn + failedInARow, peers.size())), nowNanos);
            }
            peer.poll(nowNanos);
        }
        return 0;
    }

    private void add(byte[] blocks) throws IOException {
        peerFailed = !rebuild.add(blocks);
        if (!peerFailed) {
            turn += failedInARow;
            failedInARow = 0;
        }
        if (rebuild.isComplete()) {
            rebuild.install();
            node.admin().event("stream_archive_repaired", firstSequence, "up to " + rebuild.lastSequence());
            discardRebuild();
        }
    }

    @Override
    void onAbandoned(String reason) {
        node.admin().event("stream_archive_unrepaired", firstSequence, reason);
    }

    @Override
    public void close() {
        if (peer != null) {
            peer.close();
            peer = null;
        }
    }

    private final class Peer extends Connection {
        private long waitingSinceNanos;
        private boolean asked;
        private byte[] answer;

        Peer(InetSocketAddress address, long nowNanos) {
            super(node.clock(), network, address);
            waitingSinceNanos = nowNanos;
        }

        void poll(long nowNanos) {
            keepOpen(nowNanos);
            if (answer != null) {
                byte[] blocks = answer;
                answer = null;
                asked = false;
                budget.spend(blocks.length);
                onDisk(() -> add(blocks));
            } else if (isOpen() && !asked) {
                asked = budget.hasAny(nowNanos);
                waitingSinceNanos = nowNanos;
                if (asked) {
                    messages.begin(new StreamFetchEncoder()).sequence(rebuild.nextSequence());
                    messages.sendAndFlush(link());
                }
            } else {
                peerFailed = nowNanos - waitingSinceNanos > PATIENCE_NANOS;
            }
        }

        @Override
        protected void opened(long nowNanos) {}

        @Override
        protected void received(DirectBuffer frame, int offset, int length, long nowNanos) {
            if (asked && messages.read(frame, offset, length) == StreamDataDecoder.TEMPLATE_ID) {
                answer = new byte[messages.bodyBytes()];
                frame.getBytes(messages.bodyOffset(), answer);
            }
        }

        /** What it was asked stays unanswered, so that a peer which keeps hanging up runs out of time. */
        @Override
        protected void lost() {}
    }
}
