package meridian.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.simulator.Scheduler;
import org.agrona.IoUtil;

/** What may happen to a node's files while it is down. */
final class Disks {
    private static final Path MEMORY = Path.of("/dev/shm");

    private Disks() {}

    /** In memory where possible, since a run calls fsync hundreds of times. */
    static Path newDirectory() {
        try {
            return Files.isWritable(MEMORY)
                    ? Files.createTempDirectory(MEMORY, "meridian-simulation-")
                    : Files.createTempDirectory("meridian-simulation-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void wipe(Path directory) {
        IoUtil.delete(directory.toFile(), false);
    }

    /** Returns what puts the files back. */
    static Runnable backUp(Path directory) {
        Map<Path, byte[]> copies = new HashMap<>();
        try (Stream<Path> all = Files.walk(directory)) {
            for (Path file : all.filter(Disks::isData).toList()) {
                copies.put(file, Files.readAllBytes(file));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return () -> copies.forEach(Disks::write);
    }

    /** Changes one bit, or changes it back. */
    static void flipABit(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void write(Path file, byte[] bytes) {
        try {
            Files.createDirectories(file.getParent());
            Files.write(file, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Flips a bit in one file, or cuts its end off. Returns which. */
    static String damage(Path directory, Scheduler scheduler) {
        try (Stream<Path> all = Files.walk(directory)) {
            List<Path> files = all.filter(Disks::isData).sorted().toList();
            if (files.isEmpty()) {
                return "nothing";
            }
            Path file = scheduler.oneOf(files);
            byte[] bytes = Files.readAllBytes(file);
            int position = scheduler.between(0, bytes.length - 1);
            boolean torn = scheduler.oneIn(2);
            bytes[position] ^= (byte) (1 << scheduler.between(0, 7));
            Files.write(file, torn ? Arrays.copyOf(bytes, position) : bytes);
            return directory.relativize(file) + (torn ? " cut at " : " changed at ") + position;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Drafts, and the pointer to shared memory, have names or contents that no seed decides. */
    private static boolean isData(Path file) {
        String name = file.getFileName().toString();
        return Files.isRegularFile(file)
                && file.toFile().length() > 0
                && !name.endsWith(".draft")
                && !name.contains("live");
    }
}
