package meridian.sequencer.apply;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.protocol.links.LogTailPartDecoder;
import meridian.protocol.links.LogTailPartEncoder;
import meridian.protocol.links.LogTailWantedDecoder;
import meridian.protocol.links.LogTailWantedEncoder;
import meridian.sequencer.peer.PeerFrame;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RaftServer;
import meridian.sequencer.rejoin.Position;

/** Hands the {@link LogTail} of this member's log to peers, and fetches theirs. */
public final class LogTails {
    private static final int CHUNK_BYTES = Miniature.size(256 << 10, 256);
    private static final long PATIENCE_SECONDS = 30;

    private final Node node;
    private final Peers peers;
    private final RaftMember raft;
    private final CheckpointFile checkpoints;

    /** Numbering a log is slow, and every peer asks for the same. Guarded by this. */
    private Encoded lastMade;

    /** @param logEnd where the log that gives the tail ends */
    public record Offer(Position logEnd, LogTail tail) {}

    @SuppressWarnings("ArrayRecordComponent") // It is never compared, and never changed.
    private record Encoded(Position logEnd, long afterSequence, byte[] bytes) {}

    public LogTails(Node node, Peers peers, RaftMember raft, CheckpointFile checkpoints) {
        this.node = node;
        this.peers = peers;
        this.raft = raft;
        this.checkpoints = checkpoints;
        peers.handle(LogTailWantedDecoder.TEMPLATE_ID, this::onRequest);
    }

    /** Blocks. What the log of each sequencer gives after that record, this one's included. Those that do not say are left out. */
    public Map<NodeConfig, Offer> gather(long afterSequence) {
        Map<NodeConfig, CompletableFuture<Encoded>> asked = new LinkedHashMap<>();
        for (NodeConfig sequencer : node.cluster().nodes(NodeRole.SEQUENCER)) {
            CompletableFuture<Encoded> answer = sequencer.id() == node.config().id()
                    ? makeSoon(afterSequence)
                    : fetchRest(sequencer.id(), afterSequence, Optional.empty(), new ByteArrayOutputStream());
            asked.put(sequencer, answer.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS));
        }
        Map<NodeConfig, Offer> offers = new LinkedHashMap<>();
        asked.forEach((sequencer, answer) -> offerIn(answer).ifPresent(offer -> offers.put(sequencer, offer)));
        return offers;
    }

    private static Optional<Offer> offerIn(CompletableFuture<Encoded> answer) {
        try {
            Encoded whole = answer.join();
            return Optional.of(new Offer(whole.logEnd(), LogTail.decode(whole.bytes())));
        } catch (CompletionException | IOException silentOrDamaged) {
            return Optional.empty();
        }
    }

    private CompletableFuture<Encoded> fetchRest(
            int peerId, long afterSequence, Optional<Position> earlierEnd, ByteArrayOutputStream bytes) {
        PeerFrame request = PeerFrame.of(
                new LogTailWantedEncoder(),
                wanted -> wanted.afterSequence(afterSequence).fromByte(bytes.size()));
        return peers.call(peerId, request).thenCompose(answer -> {
            if (answer.frame().template() != LogTailPartDecoder.TEMPLATE_ID) {
                return CompletableFuture.failedFuture(new IOException("it has declined"));
            }
            LogTailPartDecoder part = answer.frame().as(new LogTailPartDecoder());
            Position end = new Position(part.lastTerm(), part.lastIndex());
            if (!earlierEnd.orElse(end).equals(end)) {
                return CompletableFuture.failedFuture(new IOException("its log has changed"));
            }
            bytes.writeBytes(answer.frame().body());
            return answer.frame().bodyBytes() > 0 && bytes.size() < part.totalBytes()
                    ? fetchRest(peerId, afterSequence, Optional.of(end), bytes)
                    : CompletableFuture.completedFuture(new Encoded(end, afterSequence, bytes.toByteArray()));
        });
    }

    private void onRequest(Link link, PeerFrame request) {
        LogTailWantedDecoder wanted = request.as(new LogTailWantedDecoder());
        var unused = makeSoon(wanted.afterSequence())
                .whenCompleteAsync(
                        (tail, failure) -> {
                            if (failure == null) {
                                request.answer(link, partOf(tail, wanted.fromByte()));
                            } else {
                                Peers.decline(link, request);
                            }
                        },
                        peers::post);
    }

    private static PeerFrame partOf(Encoded tail, int fromByte) {
        int total = tail.bytes().length;
        int from = Math.min(Math.max(0, fromByte), total);
        return PeerFrame.of(
                new LogTailPartEncoder(),
                part -> part.lastTerm(tail.logEnd().term())
                        .lastIndex(tail.logEnd().index())
                        .totalBytes(total),
                Arrays.copyOfRange(tail.bytes(), from, from + Math.min(CHUNK_BYTES, total - from)));
    }

    private CompletableFuture<Encoded> makeSoon(long afterSequence) {
        return CompletableFuture.supplyAsync(() -> make(afterSequence), node.background());
    }

    /** Throws while the log is closed or changing. */
    private synchronized Encoded make(long afterSequence) {
        RaftServer log = Optional.ofNullable(raft.server()).orElseThrow();
        Position last = log.last();
        if (lastMade == null || !lastMade.logEnd().equals(last) || lastMade.afterSequence() != afterSequence) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            LogEnd end = LogEnd.of(
                            log, last, checkpoints.newest(), () -> log.last().equals(last), block -> {
                                if (block.firstSequence() > afterSequence) {
                                    LogTail.encode(block, bytes);
                                }
                            })
                    .orElseThrow();
            lastMade = new Encoded(end.position(), afterSequence, bytes.toByteArray());
        }
        return lastMade;
    }
}
