package meridian.replica.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import meridian.replica.peer.ChunkName;
import meridian.replica.peer.OutputKind;

/** The files of responses and reports, for a backup. */
public final class ChunkFiles {
    private ChunkFiles() {}

    public static Path directoryIn(Path nodeDirectory) {
        return ChunkStores.directoryOf(OutputKind.PRIVATE, nodeDirectory);
    }

    public static String fileName(ChunkName chunk) {
        return Chunk.named(chunk).path(Path.of("")).toString();
    }

    public static Optional<ChunkName> named(String fileName) {
        return Chunk.named(Path.of(fileName)).map(Chunk::name);
    }

    /** Reads every page. */
    public static boolean isSound(Path file, ChunkName chunk) throws IOException {
        try {
            ChunkReader reader = new ChunkReader();
            reader.verify(file);
            return Files.size(file) == chunk.bytes() && reader.stampOf(file).sequence() == chunk.throughSequence();
        } catch (ChunkReader.DamagedException | ChunkReader.OtherFormatException unusable) {
            return false;
        }
    }
}
