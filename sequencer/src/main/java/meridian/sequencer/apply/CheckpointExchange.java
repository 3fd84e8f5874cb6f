package meridian.sequencer.apply;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import meridian.platform.net.Link;
import meridian.sequencer.peer.Peer;
import meridian.sequencer.peer.PeerFrame;
import meridian.sequencer.peer.Peers;

/** Hands this member's checkpoint to peers, and fetches theirs. A request names the oldest useful index and an offset. */
public final class CheckpointExchange {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final long CHUNK_TIMEOUT_SECONDS = 2;

    private final Peers peers;
    private final CheckpointFile file;
    private volatile long wantedIndex = -1;
    private volatile long neededIndex = -1;

    public CheckpointExchange(Peers peers, CheckpointFile file) {
        this.peers = peers;
        this.file = file;
        peers.handle(PeerFrame.Type.CHECKPOINT, this::onRequest);
        peers.handle(PeerFrame.Type.BEHIND, (link, frame) -> neededIndex = frame.longAt(0));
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
        CheckpointFile.Saved saved = file.saved();
        byte[] chunk = new byte[0];
        if (saved.checkpoint().position().index() < request.longAt(0)) {
            wantedIndex = request.longAt(0);
        } else {
            int from = (int) Math.min(Math.max(0, request.longAt(1)), saved.bytes().length);
            chunk = Arrays.copyOfRange(saved.bytes(), from, Math.min(from + CHUNK_BYTES, saved.bytes().length));
        }
        request.answer(chunk).sendOn(link);
    }

    /** Asks each peer once, the leader last. Blocks. */
    Optional<Checkpoint> fetch(long oldestIndex, int leaderId) {
        return peers.all().stream()
                .map(Peer::id)
                .sorted(Comparator.comparing(id -> id == leaderId))
                .flatMap(id -> fetchFrom(id, oldestIndex).stream())
                .findFirst();
    }

    /** If the peer has none, or replaces its checkpoint meanwhile, the checksum fails. */
    private Optional<Checkpoint> fetchFrom(int peerId, long oldestIndex) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            byte[] chunk;
            do {
                chunk = peers.call(peerId, PeerFrame.Type.CHECKPOINT, PeerFrame.longs(oldestIndex, bytes.size()))
                        .orTimeout(CHUNK_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join()
                        .body();
                bytes.write(chunk);
            } while (chunk.length == CHUNK_BYTES);
            return Optional.of(Checkpoint.decode(bytes.toByteArray()));
        } catch (IOException | CompletionException unavailable) {
            return Optional.empty();
        }
    }
}
