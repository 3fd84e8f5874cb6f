package meridian.stream.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The files of a log that begins after records which it never held, as after a migration. */
public final class EmptyStream {
    private EmptyStream() {}

    /** For a node that is not running. Its first block must follow this number and digest. */
    public static void write(Path directory, long afterSequence, long digest) throws IOException {
        Segment first = new Segment(afterSequence + 1, digest);
        OpenSegment.create(first, Segment.path(Files.createDirectories(directory), first.firstSequence()))
                .close();
    }
}
