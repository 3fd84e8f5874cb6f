package meridian.replica.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.OutputKind;
import meridian.stream.block.Timelines;
import org.agrona.DirectBuffer;

/**
 * Gives a snapshotter that is not running the output of records from before its stream, as after a migration. Each stream's
 * messages must come in order, and may skip numbers.
 */
public final class ArchiveImport implements OutputHandler {
    private final Path nodeDirectory;
    private final long runningSeconds;
    private final Map<OutputKind, OutputBatch> batches = new EnumMap<>(OutputKind.class);
    private final ChunkWriter files = new ChunkWriter();
    private final ChunkReader reader = new ChunkReader();
    private long afterSequence;
    private long messagesReadBack;

    /** @param runningSeconds the retention period of all of it begins then */
    public ArchiveImport(Path nodeDirectory, long runningSeconds) {
        this.nodeDirectory = nodeDirectory;
        this.runningSeconds = runningSeconds;
        Stream.of(OutputKind.values()).forEach(kind -> batches.put(kind, new OutputBatch()));
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        long stream = StreamId.of(channel, key);
        batches.get(StreamId.kindOf(stream)).add(stream, number, message, offset, length);
    }

    /**
     * Writes what has come since the last call, which must be all that is kept of the output up to this record.
     *
     * @param digest for the last chunk, the one that the stream's first block follows
     */
    public void endChunk(long throughSequence, long digest) throws IOException {
        Chunk chunk = new Chunk(afterSequence, throughSequence, Timelines.NO_ID, runningSeconds, 0);
        for (OutputKind kind : OutputKind.values()) {
            Path directory = Files.createDirectories(ChunkStores.directoryOf(kind, nodeDirectory));
            Path file = chunk.uncertifiedPath(directory);
            long bytes = files.write(file, new Stamp(throughSequence, digest, Timelines.NO_ID), batches.get(kind));
            messagesReadBack += reader.countMessages(file);
            Files.move(file, chunk.withBytes(bytes).path(directory));
        }
        afterSequence = throughSequence;
    }

    /** How many messages the files hold that pass their checksums. */
    public long messagesReadBack() {
        return messagesReadBack;
    }
}
