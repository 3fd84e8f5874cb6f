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

    /** One question at a time to one peer. */
    static final class Call {
        private final LinkMessages messages = new LinkMessages();
        private final NodeConfig peer;
        private final boolean keepsItsLink;
        private CompletableFuture<Answer> answer;
        private Link link;
        private byte[] body = {};
        private long sinceNanos;
        private long timeoutNanos;

        Call(NodeConfig peer, boolean keepsItsLink) {
            this.peer = peer;
            this.keepsItsLink = keepsItsLink;
        }

        void hangUp() {
            if (link != null) {
                link.close();
            }
        }
    }

    /**
     * @param messages has read a copy of all that precedes the body
     * @param body good until the call's next question. That of its first fills the array
     */
    private record Answer(int template, LinkMessages messages, ByteBuffer body) {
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
            long[] numbers = new long[body.remaining() / Long.BYTES];
            body.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(numbers);
            return numbers;
        }

        ByteBuffer filePart() {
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
        return snapshotPart(new Call(peer, false), sequence, offset, Download.ANY_SIZE)
                .thenApply(ByteBuffer::array);
    }

    /** @param partBytes the most to ask for at once, or {@link Download#ANY_SIZE} */
    public Download download(NodeConfig peer, long sequence, int partBytes) {
        return new Download(this, new Call(peer, true), sequence, partBytes);
    }

    CompletableFuture<ByteBuffer> snapshotPart(Call call, long sequence, long offset, int mostBytes) {
        return ask(
                        call,
                        BULK_TIMEOUT_NANOS,
                        new SnapshotPartWantedEncoder(),
                        wanted -> wanted.sequence(sequence).fromByte(offset).mostBytes(mostBytes))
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
                .thenApply(answer -> answer.filePart().array());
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
                call.hangUp();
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
        return ask(new Call(peer, false), timeoutNanos, question, fields);
    }

    private <E extends MessageEncoderFlyweight> CompletableFuture<Answer> ask(
            Call call, long timeoutNanos, E question, Consumer<E> fields) {
        fields.accept(call.messages.begin(question));
        call.answer = new CompletableFuture<>();
        call.timeoutNanos = timeoutNanos;
        if (call.link != null && call.link.isOpen()) {
            call.messages.sendAndFlush(call.link);
        } else {
            call.link = network.connect(call.peer.peerAddress(), Wire.PEER, this);
            call.link.attach(call);
        }
        call.sinceNanos = clock.nanoTime();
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
        if (!calls.contains(call)) {
            link.close(); // Nothing was asked, and the last answer may still be in use.
            return;
        }
        boolean malformed = call.messages.read(frame, offset, length) == LinkMessages.MALFORMED;
        int bodyBytes = malformed ? 0 : call.messages.bodyBytes();
        call.body = call.body.length < bodyBytes ? new byte[bodyBytes] : call.body;
        byte[] head = new byte[length - bodyBytes];
        frame.getBytes(offset, head);
        frame.getBytes(offset + head.length, call.body, 0, bodyBytes);
        ByteBuffer body = ByteBuffer.wrap(call.body, 0, bodyBytes);
        end(call).complete(new Answer(call.messages.read(new UnsafeBuffer(head), 0, head.length), call.messages, body));
    }

    @Override
    public void onClose(Link link, String reason) {
        Call call = (Call) link.attachment();
        if (call.link == link && calls.remove(call)) {
            call.answer.completeExceptionally(new IOException(reason));
        }
    }

    private CompletableFuture<Answer> end(Call call) {
        calls.remove(call);
        if (!call.keepsItsLink) {
            call.hangUp();
        }
        return call.answer;
    }
}
