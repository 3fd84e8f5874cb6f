package meridian.stream.relay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import meridian.platform.disk.SharedDisk;

/**
 * The sequencers that vouched for a relay's last block. A move between sites leaves no mark in the stream, so this is how a disk from
 * before one can learn of it. For the relay's thread, which waits for the disk when they change.
 */
final class LastVoters {
    private static final Pattern ID = Pattern.compile("(?m)^\\d{1,4}$");

    private final Path file;
    private int[] ids;
    private List<Integer> listed;

    LastVoters(Path nodeDirectory) {
        file = nodeDirectory.resolve("voters");
        try {
            remember(ID.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "")
                    .results()
                    .mapToInt(id -> Integer.parseInt(id.group()))
                    .toArray());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }

    /** Empty if they are not known, as when the block came from a relay of release 0.5.0. */
    List<Integer> get() {
        return listed;
    }

    /** For before each block is appended. It allocates only if they have changed. */
    void set(int[] voters) {
        if (Arrays.equals(ids, voters)) {
            return;
        }
        remember(voters);
        try {
            SharedDisk.replace(
                    file,
                    listed.stream()
                            .map(id -> id + "\n")
                            .collect(Collectors.joining())
                            .getBytes(ISO_8859_1));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    private void remember(int[] voters) {
        ids = voters;
        listed = Arrays.stream(voters).boxed().toList();
    }
}
