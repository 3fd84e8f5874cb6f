package meridian.replica.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.replica.lineage.Stamp;
import org.agrona.DirectBuffer;

/**
 * Gives a snapshotter that is not running the output of records from before its stream, as after a migration. Each stream's
 * messages must come in order, and may skip numbers.
 */
public final class ArchiveImport implements OutputHandler {
    private final Path directory;
    private final OutputBatch batch = new OutputBatch();
    private final ChunkWriter files = new ChunkWriter();
    private final ChunkReader reader = new ChunkReader();
    private long afterSequence;
    private long messagesReadBack;

    public ArchiveImport(Path nodeDirectory) throws IOException {
        directory = Files.createDirectories(nodeDirectory.resolve("output"));
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        batch.add(StreamId.of(channel, key), number, message, offset, length);
    }

    /**
     * Writes what has come since the last call, which must be all that is kept of the output up to this record.
     *
     * @param digest for the last chunk, the one that the stream's first block follows
     */
    public void endChunk(long throughSequence, long timeNanos, long digest) throws IOException {
        Path file = new Chunk(afterSequence, throughSequence, 0).path(directory);
        files.write(file, new Stamp(throughSequence, digest, timeNanos, 0), batch);
        afterSequence = throughSequence;
        reader.copy(file, (stream, number) -> messagesReadBack++ < 0, files);
    }

    /** How many messages the files hold that pass their checksums. */
    public long messagesReadBack() {
        return messagesReadBack;
    }
}
