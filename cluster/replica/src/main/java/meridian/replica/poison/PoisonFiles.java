package meridian.replica.poison;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.platform.disk.SharedDisk;

/** What a replica must still know of a failed record after a restart, perhaps on another binary. Every method blocks on the disk. */
final class PoisonFiles {
    enum Kind {
        /** No life of this node has applied the record. It goes before the record is tried again. */
        UNAPPLIED,
        /** It has voted to reject the record, and must never apply it. */
        VOTED,
        /** For people. */
        TXT
    }

    private static final int SEQUENCE_DIGITS = 19;

    private final Path directory;
    private final LongUnaryOperator timelineAt;

    PoisonFiles(Path nodeDirectory, LongUnaryOperator timelineAt) {
        directory = nodeDirectory.resolve("poisoned");
        this.timelineAt = timelineAt;
    }

    /** Those of another history are left out. */
    NavigableSet<Long> records(Kind kind) {
        File[] files = directory.toFile().listFiles((in, name) -> name.matches("0\\d{18}-.*"));
        return Stream.ofNullable(files)
                .flatMap(Stream::of)
                .map(file -> Long.parseLong(file.getName().substring(0, SEQUENCE_DIGITS)))
                .filter(sequence -> has(kind, sequence))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    boolean has(Kind kind, long sequence) {
        return Files.exists(path(kind, sequence));
    }

    void write(Kind kind, long sequence, String text) {
        try {
            Files.createDirectories(directory);
            SharedDisk.forceDirectory(directory.getParent());
            SharedDisk.replace(path(kind, sequence), text.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void deleteThrough(Kind kind, long lastSequence) {
        try {
            for (long sequence : records(kind).headSet(lastSequence, true)) {
                Files.delete(path(kind, sequence));
                SharedDisk.forceDirectory(directory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path path(Kind kind, long sequence) {
        return directory.resolve(String.format(
                Locale.ROOT,
                "%019d-%016x.%s",
                sequence,
                timelineAt.applyAsLong(sequence),
                kind.name().toLowerCase(Locale.ROOT)));
    }
}
