package meridian.replica.peer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.links.AvailabilityWantedEncoder;
import meridian.protocol.links.ChainsWantedEncoder;
import meridian.protocol.links.ChunkFoundDecoder;
import meridian.protocol.links.ChunkPartWantedEncoder;
import meridian.protocol.links.FilePartDecoder;
import meridian.protocol.links.FreshSnapshotWantedEncoder;
import meridian.protocol.links.GivenUpWantedEncoder;
import meridian.protocol.links.KeepFromWantedEncoder;
import meridian.protocol.links.NeededHistoryWantedEncoder;
import meridian.protocol.links.NewestChunkWantedEncoder;
import meridian.protocol.links.NumberDecoder;
import meridian.protocol.links.NumbersDecoder;
import meridian.protocol.links.SnapshotPartWantedEncoder;
import meridian.protocol.links.SnapshotsWantedEncoder;
import meridian.protocol.links.SnapshotterStateDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Asks other replicas for snapshots, archived output and hashes. Answers, and failures, arrive on the replica's thread. */
public final class PeerClient implements LinkHandler {
    private static final long LIST_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final long BULK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long SNAPSHOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final class Call {
        final LinkMessages messages = new LinkMessages();
        final CompletableFuture<Answer> answer = new CompletableFuture<>();
        Link link;
        long sinceNanos;
        long timeoutNanos;
    }

    /** @param messages has read a copy of all that precedes the body */
    private record Answer(int template, LinkMessages messages, byte[] body) {
        <D extends MessageDecoderFlyweight> D as(D expected) {
            if (template != expected.sbeTemplateId()) {
                throw new CompletionException(new IOException("the peer does not have it"));
            }
            return messages.as(expected);
        }

        long number() {
            return as(new NumberDecoder()).number();
        }

        long[] numbers() {
            as(new NumbersDecoder());
            long[] numbers = new long[body.length / Long.BYTES];
            ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(numbers);
            return numbers;
        }

        byte[] filePart() {
            as(new FilePartDecoder());
            return body;
        }
    }

    private final Network network;
    private final Clock clock;
    private final List<Call> calls = new ArrayList<>();

    public PeerClient(Network network, Clock clock) {
        this.network = network;
        this.clock = clock;
    }

    /** Fails for a peer that cannot be reached, which may yet hold some. */
    public CompletableFuture<long[]> snapshots(NodeConfig peer) {
        return ask(peer, LIST_TIMEOUT_NANOS, new SnapshotsWantedEncoder()).thenApply(Answer::numbers);
    }

    /** Gives 0 if the peer takes none, or cannot be asked. */
    public CompletableFuture<Long> freshSnapshot(NodeConfig peer) {
        return numberOrZero(peer, SNAPSHOT_TIMEOUT_NANOS, new FreshSnapshotWantedEncoder());
    }

    /** Gives 0 if the peer cannot be asked. */
    public CompletableFuture<Long> needsHistoryAfter(NodeConfig peer) {
        return numberOrZero(peer, LIST_TIMEOUT_NANOS, new NeededHistoryWantedEncoder());
    }

    /** Gives 0 if the peer cannot be asked. */
    public CompletableFuture<Long> givenUpThrough(NodeConfig peer) {
        return numberOrZero(peer, LIST_TIMEOUT_NANOS, new GivenUpWantedEncoder());
    }

    private CompletableFuture<Long> numberOrZero(NodeConfig peer, long timeoutNanos, MessageEncoderFlyweight question) {
        return ask(peer, timeoutNanos, question).thenApply(Answer::number).exceptionally(failure -> 0L);
    }

    public CompletableFuture<Availability> availability(NodeConfig peer, long lastMarker) {
        return ask(peer, LIST_TIMEOUT_NANOS, new AvailabilityWantedEncoder(), wanted -> wanted.lastMarker(lastMarker))
                .thenApply(answer -> availability(answer.as(new SnapshotterStateDecoder())))
                .exceptionally(failure -> Availability.ABSENT);
    }

    private static Availability availability(SnapshotterStateDecoder state) {
        if (state.saving() != 0) {
            return Availability.SAVING;
        }
        return state.serving() != 0 ? Availability.SERVING : Availability.ABSENT;
    }

    public CompletableFuture<byte[]> snapshotPart(NodeConfig peer, long sequence, long offset) {
        return ask(
                        peer,
                        BULK_TIMEOUT_NANOS,
                        new SnapshotPartWantedEncoder(),
                        wanted -> wanted.sequence(sequence).fromByte(offset))
                .thenApply(Answer::filePart);
    }

    public CompletableFuture<long[]> chains(NodeConfig peer, long first, long last) {
        return ask(
                        peer,
                        BULK_TIMEOUT_NANOS,
                        new ChainsWantedEncoder(),
                        wanted -> wanted.firstSequence(first).lastSequence(last))
                .thenApply(Answer::numbers);
    }

    public CompletableFuture<Optional<ChunkName>> newestChunk(
            NodeConfig peer, OutputKind output, long afterSequence, long throughSequence) {
        return ask(
                        peer,
                        LIST_TIMEOUT_NANOS,
                        new NewestChunkWantedEncoder(),
                        wanted -> wanted.afterSequence(afterSequence)
                                .throughSequence(throughSequence)
                                .ofMarketData(output.isMarketData()))
                .thenApply(answer -> Optional.of(answer.as(new ChunkFoundDecoder()))
                        .filter(found -> found.bytes() != 0)
                        .map(found -> new ChunkName(
                                found.afterSequence(),
                                found.throughSequence(),
                                found.timelineId(),
                                found.second(),
                                found.bytes())));
    }

    public CompletableFuture<byte[]> chunkPart(NodeConfig peer, OutputKind output, long throughSequence, long offset) {
        return ask(
                        peer,
                        BULK_TIMEOUT_NANOS,
                        new ChunkPartWantedEncoder(),
                        wanted -> wanted.throughSequence(throughSequence)
                                .fromByte(offset)
                                .ofMarketData(output.isMarketData()))
                .thenApply(Answer::filePart);
    }

    /** Empty if the peer is not current, or cannot be asked. */
    public CompletableFuture<Optional<Long>> keepFromSecond(NodeConfig peer) {
        return ask(peer, LIST_TIMEOUT_NANOS, new KeepFromWantedEncoder())
                .thenApply(answer -> Optional.of(answer.number()))
                .exceptionally(failure -> Optional.empty());
    }

    public void expire(long nowNanos) {
        for (int i = 0; i < calls.size(); i++) {
            Call call = calls.get(i);
            if (call.link.isOverdue(nowNanos - call.sinceNanos, call.timeoutNanos)) {
                end(call).completeExceptionally(new TimeoutException("the peer did not answer"));
                return;
            }
        }
    }

    private CompletableFuture<Answer> ask(NodeConfig peer, long timeoutNanos, MessageEncoderFlyweight question) {
        return ask(peer, timeoutNanos, question, noFields -> {});
    }

    // These calls are rare, and a link for each saves matching answers to questions.
    private <E extends MessageEncoderFlyweight> CompletableFuture<Answer> ask(
            NodeConfig peer, long timeoutNanos, E question, Consumer<E> fields) {
        Call call = new Call();
        fields.accept(call.messages.begin(question));
        call.timeoutNanos = timeoutNanos;
        call.link = network.connect(peer.peerAddress(), Wire.PEER, this);
        call.sinceNanos = clock.nanoTime();
        call.link.attach(call);
        calls.add(call);
        return call.answer;
    }

    @Override
    public void onOpen(Link link) {
        Call call = (Call) link.attachment();
        call.sinceNanos = clock.nanoTime();
        call.messages.sendAndFlush(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        Call call = (Call) link.attachment();
        boolean malformed = call.messages.read(frame, offset, length) == LinkMessages.MALFORMED;
        byte[] body = new byte[malformed ? 0 : call.messages.bodyBytes()];
        byte[] head = new byte[length - body.length];
        frame.getBytes(offset, head);
        frame.getBytes(offset + head.length, body);
        end(call).complete(new Answer(call.messages.read(new UnsafeBuffer(head), 0, head.length), call.messages, body));
    }

    @Override
    public void onClose(Link link, String reason) {
        Call call = (Call) link.attachment();
        if (calls.remove(call)) {
            call.answer.completeExceptionally(new IOException(reason));
        }
    }

    private CompletableFuture<Answer> end(Call call) {
        calls.remove(call);
        call.link.close();
        return call.answer;
    }
}
