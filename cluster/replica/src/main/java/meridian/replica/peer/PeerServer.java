package meridian.replica.peer;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.protocol.links.AvailabilityWantedDecoder;
import meridian.protocol.links.ChainsWantedDecoder;
import meridian.protocol.links.ChunkFoundEncoder;
import meridian.protocol.links.ChunkPartWantedDecoder;
import meridian.protocol.links.FreshSnapshotWantedDecoder;
import meridian.protocol.links.GivenUpWantedDecoder;
import meridian.protocol.links.KeepFromWantedDecoder;
import meridian.protocol.links.NeededHistoryWantedDecoder;
import meridian.protocol.links.NewestChunkWantedDecoder;
import meridian.protocol.links.QuestionDeclinedEncoder;
import meridian.protocol.links.SnapshotPartWantedDecoder;
import meridian.protocol.links.SnapshotsWantedDecoder;
import meridian.protocol.links.SnapshotterStateEncoder;
import meridian.replica.certify.ChainHistory;
import meridian.replica.snapshot.SnapshotStore;
import org.agrona.DirectBuffer;

/** Answers other replicas' questions. Files are read off the replica's thread. */
public final class PeerServer implements LinkHandler {
    private static final int MAX_CHAINS = Reply.BODY_BYTES / Long.BYTES;
    private static final int MAX_SPARE_REPLIES = 8;

    /** What only the replica's thread knows. */
    public interface Answers {
        /** Throws if there is no core. */
        ChainHistory chains();

        CompletableFuture<Long> freshSnapshot();

        Availability availability(long lastMarker);

        /** Empty unless this replica is current. */
        Optional<Long> keepFromSecond();

        /** Whether the files are known to be of the venue's history as it is now. Unlike the rest, it is for any thread. */
        boolean filesAreCurrent();
    }

    private final SnapshotStore snapshots;
    private final Answers replica;
    private final Supplier<Optional<ArchivedFiles>> archive;
    private final Executor background;
    private final Executor replicaThread;
    /** Otherwise each snapshot that is fetched would leave its size in garbage. */
    private final Deque<Reply> spareReplies = new ArrayDeque<>();

    private final LinkMessages messages = new LinkMessages();

    public PeerServer(
            SnapshotStore snapshots,
            Answers replica,
            Supplier<Optional<ArchivedFiles>> archive,
            Executor background,
            Executor replicaThread) {
        this.snapshots = snapshots;
        this.replica = replica;
        this.archive = archive;
        this.background = background;
        this.replicaThread = replicaThread;
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        int question = messages.read(frame, offset, length);
        if (question == LinkMessages.MALFORMED) {
            link.close();
            return;
        }
        Reply reply = spareReplies.isEmpty() ? new Reply() : spareReplies.pop();
        answer(question, reply)
                .whenCompleteAsync(
                        (done, failure) -> {
                            if (failure != null) {
                                reply.begin(new QuestionDeclinedEncoder());
                            }
                            send(link, reply);
                        },
                        replicaThread);
    }

    private CompletableFuture<?> answer(int question, Reply reply) {
        return switch (question) {
            case SnapshotsWantedDecoder.TEMPLATE_ID -> inBackground(() -> reply.numbers(snapshots.offered()));
            case SnapshotPartWantedDecoder.TEMPLATE_ID ->
                snapshotPart(messages.as(new SnapshotPartWantedDecoder()), reply);
            case FreshSnapshotWantedDecoder.TEMPLATE_ID ->
                replica.freshSnapshot().thenAccept(reply::number);
            case ChainsWantedDecoder.TEMPLATE_ID -> chains(messages.as(new ChainsWantedDecoder()), reply);
            case NewestChunkWantedDecoder.TEMPLATE_ID ->
                newestChunk(messages.as(new NewestChunkWantedDecoder()), reply);
            case ChunkPartWantedDecoder.TEMPLATE_ID -> chunkPart(messages.as(new ChunkPartWantedDecoder()), reply);
            case AvailabilityWantedDecoder.TEMPLATE_ID ->
                availability(messages.as(new AvailabilityWantedDecoder()), reply);
            case NeededHistoryWantedDecoder.TEMPLATE_ID ->
                inBackground(() -> reply.number(currentArchive().needsHistoryAfter()));
            case GivenUpWantedDecoder.TEMPLATE_ID ->
                inBackground(() -> reply.number(currentArchive().givenUpThrough()));
            case KeepFromWantedDecoder.TEMPLATE_ID ->
                CompletableFuture.runAsync(
                        () -> reply.number(replica.keepFromSecond().orElseThrow()), replicaThread);
            default -> CompletableFuture.failedFuture(new IOException("only a later release knows this question"));
        };
    }

    private CompletableFuture<?> snapshotPart(SnapshotPartWantedDecoder wanted, Reply reply) {
        long sequence = wanted.sequence();
        long fromByte = wanted.fromByte();
        int mostBytes = wanted.mostBytes();
        return inBackground(() -> reply.filePart(snapshots.file(sequence), fromByte, mostBytes));
    }

    private CompletableFuture<?> chains(ChainsWantedDecoder wanted, Reply reply) {
        long first = wanted.firstSequence();
        long last = wanted.lastSequence();
        return CompletableFuture.runAsync(() -> reply.numbers(chains(first, last)), replicaThread);
    }

    private CompletableFuture<?> newestChunk(NewestChunkWantedDecoder wanted, Reply reply) {
        OutputKind kind = OutputKind.of(wanted.ofMarketData());
        long after = wanted.afterSequence();
        long through = wanted.throughSequence();
        return inBackground(() -> {
            ChunkFoundEncoder found = reply.begin(new ChunkFoundEncoder());
            archived()
                    .newestChunk(kind, after, through)
                    .ifPresent(chunk -> found.afterSequence(chunk.afterSequence())
                            .throughSequence(chunk.throughSequence())
                            .timelineId(chunk.timelineId())
                            .second(chunk.second())
                            .bytes(chunk.bytes()));
        });
    }

    private CompletableFuture<?> chunkPart(ChunkPartWantedDecoder wanted, Reply reply) {
        OutputKind kind = OutputKind.of(wanted.ofMarketData());
        long through = wanted.throughSequence();
        long fromByte = wanted.fromByte();
        return inBackground(() -> reply.filePart(archived().chunkFile(kind, through), fromByte, Download.ANY_SIZE));
    }

    private CompletableFuture<?> availability(AvailabilityWantedDecoder wanted, Reply reply) {
        Availability own = replica.availability(wanted.lastMarker());
        return CompletableFuture.completedFuture(reply.begin(new SnapshotterStateEncoder())
                .saving((short) (own == Availability.SAVING ? 1 : 0))
                .serving((short) (own == Availability.SERVING ? 1 : 0)));
    }

    /** For answers that are bare numbers. A chunk names its timeline, so whoever asks for one can judge it. */
    private ArchivedFiles currentArchive() {
        return archive.get().filter(any -> replica.filesAreCurrent()).orElseThrow();
    }

    private ArchivedFiles archived() {
        return archive.get().orElseThrow();
    }

    @Override
    public void onClose(Link link, String reason) {}

    private long[] chains(long first, long last) {
        ChainHistory kept = replica.chains();
        return LongStream.rangeClosed(first, Math.min(last, kept.newest()))
                .limit(MAX_CHAINS)
                .map(kept::at)
                .toArray();
    }

    private CompletableFuture<Void> inBackground(Runnable work) {
        return CompletableFuture.runAsync(work, background);
    }

    private void send(Link link, Reply reply) {
        reply.sendOn(link);
        if (spareReplies.size() < MAX_SPARE_REPLIES) {
            spareReplies.push(reply);
        }
    }
}
