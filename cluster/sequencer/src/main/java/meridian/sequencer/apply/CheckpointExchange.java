package meridian.sequencer.apply;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.net.Link;
import meridian.protocol.links.BehindDecoder;
import meridian.protocol.links.CheckpointPartDecoder;
import meridian.protocol.links.CheckpointPartEncoder;
import meridian.protocol.links.CheckpointWantedDecoder;
import meridian.protocol.links.CheckpointWantedEncoder;
import meridian.sequencer.peer.Peer;
import meridian.sequencer.peer.PeerFrame;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.rejoin.Position;
import meridian.stream.block.HistoryEnd;

/** Hands this member's checkpoint to peers, and fetches theirs. */
public final class CheckpointExchange {
    private static final int CHUNK_BYTES = Miniature.size(256 << 10, 256);

    private final Peers peers;
    private final CheckpointFile file;
    private volatile long wantedIndex = -1;
    private volatile long neededIndex = -1;

    public CheckpointExchange(Peers peers, CheckpointFile file) {
        this.peers = peers;
        this.file = file;
        peers.handle(CheckpointWantedDecoder.TEMPLATE_ID, this::onRequest);
        peers.handle(
                BehindDecoder.TEMPLATE_ID,
                (link, frame) -> neededIndex = frame.as(new BehindDecoder()).neededIndex());
    }

    /** Peers whose history has parted from this one get nothing of it. */
    void historyIs(Supplier<HistoryEnd> own) {
        peers.roll().historyIs(own);
    }

    /** A peer is waiting for a checkpoint of ours at or after this index. */
    long wantedIndex() {
        return wantedIndex;
    }

    /** The leader can only feed a member whose log or checkpoint reaches this index. */
    long neededIndex() {
        return neededIndex;
    }

    private void onRequest(Link link, PeerFrame request) {
        CheckpointWantedDecoder wanted = request.as(new CheckpointWantedDecoder());
        CheckpointFile.Saved saved = file.saved();
        boolean tooOld = saved.checkpoint().position().index() < wanted.oldestIndex();
        if (tooOld) {
            wantedIndex = wanted.oldestIndex();
        }
        byte[] whole = tooOld ? new byte[0] : saved.bytes();
        int from = (int) Math.min(Math.max(0, wanted.fromByte()), whole.length);
        byte[] chunk = Arrays.copyOfRange(whole, from, Math.min(from + CHUNK_BYTES, whole.length));
        request.answer(link, PeerFrame.of(new CheckpointPartEncoder(), part -> part.totalBytes(whole.length), chunk));
    }

    /** Asks each peer once, the leader last. One that falls silent loses its link, which ends the wait for it. */
    CompletableFuture<Optional<Checkpoint>> fetch(long oldestIndex, int leaderId, Node node) {
        List<Peer> inTurn = peers.all().stream()
                .sorted(Comparator.comparing(peer -> peer.id() == leaderId))
                .toList();
        CompletableFuture<Optional<Checkpoint>> found = CompletableFuture.completedFuture(Optional.empty());
        for (Peer peer : inTurn) {
            found = found.thenCompose(earlier -> earlier.isPresent()
                    ? CompletableFuture.completedFuture(earlier)
                    : fetchRest(peer.id(), oldestIndex, new ByteArrayOutputStream())
                            .handleAsync((bytes, unavailable) -> decode(bytes), node.background()));
        }
        return found;
    }

    /** Blocks. Empty if that peer has none. */
    Optional<Checkpoint> newestOf(int peerId) throws IOException {
        return newestOf(peerId, Position.NONE.index());
    }

    /** Blocks. Empty if that peer has none at or after the index, in which case it makes one. */
    public Optional<Checkpoint> newestOf(int peerId, long oldestIndex) throws IOException {
        try {
            byte[] bytes =
                    fetchRest(peerId, oldestIndex, new ByteArrayOutputStream()).join();

            return bytes.length == 0 ? Optional.empty() : Optional.of(Checkpoint.decode(bytes));
        } catch (CompletionException e) {
            throw new IOException("sequencer " + peerId + " does not send its checkpoint", e);
        }
    }

    private CompletableFuture<byte[]> fetchRest(int peerId, long oldestIndex, ByteArrayOutputStream bytes) {
        PeerFrame request = PeerFrame.of(
                new CheckpointWantedEncoder(),
                wanted -> wanted.oldestIndex(oldestIndex).fromByte(bytes.size()));
        return peers.call(peerId, request).thenApply(Peer.Answer::frame).thenCompose(part -> {
            bytes.writeBytes(part.body());
            return part.bodyBytes() > 0
                            && bytes.size()
                                    < part.as(new CheckpointPartDecoder()).totalBytes()
                    ? fetchRest(peerId, oldestIndex, bytes)
                    : CompletableFuture.completedFuture(bytes.toByteArray());
        });
    }

    /** If the peer has none, or has replaced its checkpoint meanwhile, the checksum fails. */
    private static Optional<Checkpoint> decode(byte[] bytes) {
        try {
            return bytes == null ? Optional.empty() : Optional.of(Checkpoint.decode(bytes));
        } catch (IOException unusable) {
            return Optional.empty();
        }
    }
}
