package meridian.replica.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * How far an archive has dropped output on purpose, kept as the name of an empty file. Without it every restart would take
 * that for a gap, and replay it. Losing the name costs only such a replay, so it is not forced to the disk.
 */
final class GivenUp {
    static final String SUFFIX = ".given-up";

    private final Path directory;
    private volatile long through;

    GivenUp(Path directory, List<Path> files) {
        this.directory = directory;
        through = files.stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.matches("0\\d{18}\\" + SUFFIX))
                .mapToLong(name -> Long.parseLong(name.replace(SUFFIX, "")))
                .max()
                .orElse(0);
    }

    long through() {
        return through;
    }

    void note(long sequence) throws IOException {
        if (sequence <= through) {
            return;
        }
        Path before = file(through);
        through = sequence;
        if (Files.exists(before)) {
            Files.move(before, file(sequence), ATOMIC_MOVE);
        } else {
            Files.write(file(sequence), new byte[0]);
        }
    }

    /** It has no stamp, and so is believed only as far as the chunks beside it are. */
    void forget() throws IOException {
        Files.deleteIfExists(file(through));
        through = 0;
    }

    private Path file(long sequence) {
        return directory.resolve(String.format(Locale.ROOT, "%019d%s", sequence, SUFFIX));
    }
}
