package meridian.migration;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Listing, copying, forcing and deleting whole directories. Every method blocks on the disk. */
public final class FileTrees {
    private FileTrees() {}

    /** Sorted, and empty if there is no such directory. */
    public static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
        } catch (NoSuchFileException | java.nio.file.NotDirectoryException none) {
            return List.of();
        }
    }

    /** Sorted. It follows links, since a part of a node's directory may lie on another disk. */
    public static List<Path> filesUnder(Path root) throws IOException {
        return walk(root, java.nio.file.FileVisitOption.FOLLOW_LINKS).stream()
                .filter(Files::isRegularFile)
                .toList();
    }

    public static void copy(Path from, Path to) throws IOException {
        for (Path file : filesUnder(from)) {
            Path copy = to.resolve(from.relativize(file));
            Files.createDirectories(copy.getParent());
            Files.copy(file, copy);
        }
    }

    static void force(Path root) throws IOException {
        for (Path path : walk(root)) {
            try (FileChannel file = FileChannel.open(path)) {
                file.force(true);
            }
        }
    }

    static void delete(Path root) throws IOException {
        List<Path> paths = walk(root);
        for (int index = paths.size() - 1; index >= 0; index--) {
            Files.delete(paths.get(index));
        }
    }

    private static List<Path> walk(Path root, java.nio.file.FileVisitOption... options) throws IOException {
        if (Files.notExists(root)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(root, options)) {
            return paths.sorted().toList();
        }
    }
}
