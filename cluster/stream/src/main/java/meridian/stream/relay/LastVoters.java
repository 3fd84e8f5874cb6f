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
import meridian.platform.Node;
import meridian.platform.disk.SharedDisk;

/**
 * The sequencers that vouched for a relay's last block. A move between sites leaves no mark in the stream, so this is how a disk from
 * before one can learn of it. For the relay's thread, which never waits for the file.
 */
final class LastVoters {
    private static final long RETRY_NANOS = 1_000_000_000;
    private static final Pattern ID = Pattern.compile("(?m)^\\d{1,4}$");

    private final Node node;
    private final Path file;
    private int[] ids;
    private long savedNanos;
    private volatile List<Integer> listed;
    private volatile boolean hasFailed;

    LastVoters(Node node) {
        this.node = node;
        file = node.config().directory().resolve("voters");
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

    /** For before each block is appended. It allocates only if there is something to save. */
    void set(int[] voters, long nowNanos) {
        if (!Arrays.equals(ids, voters) || (hasFailed && nowNanos - savedNanos > RETRY_NANOS)) {
            remember(voters);
            savedNanos = nowNanos;
            node.background().execute(this::save);
        }
    }

    /** The stream can do without the file, so a failure stops nothing. */
    private synchronized void save() {
        try {
            SharedDisk.replace(
                    file,
                    listed.stream()
                            .map(id -> id + "\n")
                            .collect(Collectors.joining())
                            .getBytes(ISO_8859_1));
            hasFailed = false;
        } catch (IOException e) {
            if (!hasFailed) {
                node.admin().event("voters_unsaved", 0, "it goes on, and tries again every second: " + e);
            }
            hasFailed = true;
        }
    }

    private void remember(int[] voters) {
        ids = voters;
        listed = Arrays.stream(voters).boxed().toList();
    }
}
