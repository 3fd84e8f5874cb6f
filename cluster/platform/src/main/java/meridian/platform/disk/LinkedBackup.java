package meridian.platform.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A backup of hard links shares its bytes with the node, which goes on writing to some of its files where they are. */
public final class LinkedBackup {
    /** The newest may be empty and be dropped, and writing then goes on in the one before. */
    private static final int STREAM_FILES_REOPENED = 2;

    private LinkedBackup() {}

    /** Gives the node copies of its own of those files. For a start, before any is open. Blocks on the disk. */
    public static void separate(Path nodeDirectory) throws IOException {
        List<Path> reopened = new ArrayList<>(filesIn(nodeDirectory, 1));
        reopened.addAll(filesIn(nodeDirectory.resolve("raft"), Integer.MAX_VALUE));
        filesIn(nodeDirectory.resolve("stream"), 1).stream()
                .filter(file -> file.toString().endsWith(".stream"))
                .sorted(Comparator.reverseOrder())
                .limit(STREAM_FILES_REOPENED)
                .forEach(reopened::add);
        for (Path file : reopened) {
            if (Files.exists(file) && !SharedDisk.isOnlyName(file)) {
                copyOver(file);
            }
        }
    }

    private static void copyOver(Path file) throws IOException {
        Path draft = file.resolveSibling(".own-copy");
        Files.copy(file, draft, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
        try (FileChannel copy = FileChannel.open(draft, StandardOpenOption.READ)) {
            copy.force(true);
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        SharedDisk.forceDirectory(file.getParent());
    }

    private static List<Path> filesIn(Path directory, int depth) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.walk(directory.toRealPath(), depth)) {
            return files.filter(file -> Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS))
                    .toList();
        }
    }
}
