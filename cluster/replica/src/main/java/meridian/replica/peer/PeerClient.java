package meridian.replica.peer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;
import org.agrona.collections.MutableLong;
import org.agrona.concurrent.UnsafeBuffer;

/** Asks other replicas for snapshots, archived output and hashes. Answers, and failures, arrive on the replica's thread. */
public final class PeerClient implements LinkHandler {
    private static final long LIST_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final long BULK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long SNAPSHOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Call(
            Link link,
            UnsafeBuffer question,
            MutableLong sinceNanos,
            long timeoutNanos,
            CompletableFuture<byte[]> answer) {}

    private final Network network;
    private final Clock clock;
    private final List<Call> calls = new ArrayList<>();

    public PeerClient(Network network, Clock clock) {
        this.network = network;
        this.clock = clock;
    }

    /** Fails for a peer that cannot be reached, which may yet hold some. */
    public CompletableFuture<long[]> snapshots(NodeConfig peer) {
        return ask(peer, PeerQuestion.SNAPSHOTS, 0, 0, LIST_TIMEOUT_NANOS).thenApply(PeerQuestion::unpack);
    }

    /** Gives 0 if the peer takes none, or cannot be asked. */
    public CompletableFuture<Long> freshSnapshot(NodeConfig peer) {
        return numberOrZero(peer, PeerQuestion.FRESH_SNAPSHOT, SNAPSHOT_TIMEOUT_NANOS);
    }

    /** Gives 0 if the peer cannot be asked. */
    public CompletableFuture<Long> needsHistoryAfter(NodeConfig peer) {
        return numberOrZero(peer, PeerQuestion.NEEDS_HISTORY_AFTER, LIST_TIMEOUT_NANOS);
    }

    /** Gives 0 if the peer cannot be asked. */
    public CompletableFuture<Long> givenUpThrough(NodeConfig peer) {
        return numberOrZero(peer, PeerQuestion.GIVEN_UP_THROUGH, LIST_TIMEOUT_NANOS);
    }

    private CompletableFuture<Long> numberOrZero(NodeConfig peer, PeerQuestion kind, long timeoutNanos) {
        return ask(peer, kind, 0, 0, timeoutNanos)
                .thenApply(answer -> PeerQuestion.unpack(answer)[0])
                .exceptionally(failure -> 0L);
    }

    public CompletableFuture<Availability> availability(NodeConfig peer, long lastMarker) {
        return ask(peer, PeerQuestion.AVAILABILITY, lastMarker, 0, LIST_TIMEOUT_NANOS)
                .thenApply(answer -> Availability.values()[answer[0]])
                .exceptionally(failure -> Availability.ABSENT);
    }

    public CompletableFuture<byte[]> snapshotPart(NodeConfig peer, long sequence, long offset) {
        return ask(peer, PeerQuestion.SNAPSHOT_PART, sequence, offset, BULK_TIMEOUT_NANOS);
    }

    public CompletableFuture<long[]> chains(NodeConfig peer, long first, long last) {
        return ask(peer, PeerQuestion.CHAINS, first, last, BULK_TIMEOUT_NANOS).thenApply(PeerQuestion::unpack);
    }

    public CompletableFuture<long[]> newestChunk(
            NodeConfig peer, OutputKind output, long afterSequence, long throughSequence) {
        return ask(peer, PeerQuestion.NEWEST_CHUNK, output, afterSequence, throughSequence, LIST_TIMEOUT_NANOS)
                .thenApply(PeerQuestion::unpack);
    }

    public CompletableFuture<byte[]> chunkPart(NodeConfig peer, OutputKind output, long throughSequence, long offset) {
        return ask(peer, PeerQuestion.CHUNK_PART, output, throughSequence, offset, BULK_TIMEOUT_NANOS);
    }

    /** Empty if the peer is not current, or cannot be asked. */
    public CompletableFuture<Optional<Long>> keepFromSecond(NodeConfig peer) {
        return ask(peer, PeerQuestion.KEEP_FROM, 0, 0, LIST_TIMEOUT_NANOS)
                .thenApply(answer -> Optional.of(PeerQuestion.unpack(answer)[0]))
                .exceptionally(failure -> Optional.empty());
    }

    public void expire(long nowNanos) {
        for (int i = 0; i < calls.size(); i++) {
            Call call = calls.get(i);
            if (call.link().isOverdue(nowNanos - call.sinceNanos().get(), call.timeoutNanos())) {
                end(call).completeExceptionally(new TimeoutException("the peer did not answer"));
                return;
            }
        }
    }

    private CompletableFuture<byte[]> ask(
            NodeConfig peer, PeerQuestion kind, long first, long second, long timeoutNanos) {
        return ask(peer, kind, OutputKind.PRIVATE, first, second, timeoutNanos);
    }

    // These calls are rare, and a link for each saves matching answers to questions.
    private CompletableFuture<byte[]> ask(
            NodeConfig peer, PeerQuestion kind, OutputKind output, long first, long second, long timeoutNanos) {
        UnsafeBuffer question = new UnsafeBuffer(new byte[PeerQuestion.LENGTH]);
        question.putByte(0, (byte) kind.ordinal());
        question.putLong(1, first);
        question.putLong(1 + Long.BYTES, second);
        question.putByte(PeerQuestion.OUTPUT_KIND, (byte) output.ordinal());
        Link link = network.connect(peer.peerAddress(), Wire.PEER, this);
        Call call =
                new Call(link, question, new MutableLong(clock.nanoTime()), timeoutNanos, new CompletableFuture<>());
        link.attach(call);
        calls.add(call);
        return call.answer();
    }

    @Override
    public void onOpen(Link link) {
        Call call = (Call) link.attachment();
        call.sinceNanos().set(clock.nanoTime());
        link.send(call.question(), 0, PeerQuestion.LENGTH);
        link.flush();
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        CompletableFuture<byte[]> answer = end((Call) link.attachment());
        if (length == 0 || frame.getByte(offset) != PeerQuestion.ANSWERED) {
            answer.completeExceptionally(new IOException("the peer does not have it"));
            return;
        }
        byte[] body = new byte[length - 1];
        frame.getBytes(offset + 1, body);
        answer.complete(body);
    }

    @Override
    public void onClose(Link link, String reason) {
        Call call = (Call) link.attachment();
        if (calls.remove(call)) {
            call.answer().completeExceptionally(new IOException(reason));
        }
    }

    private CompletableFuture<byte[]> end(Call call) {
        calls.remove(call);
        call.link().close();
        return call.answer();
    }
}
