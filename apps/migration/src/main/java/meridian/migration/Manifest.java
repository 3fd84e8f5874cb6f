package meridian.migration;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import meridian.migration.format6.OldNode;
import meridian.platform.disk.SharedDisk;

/**
 * Lists a node's new files, and the newest of the old ones that they were made from, each with its checksum. It is written last,
 * so it also shows that the new files were finished and checked.
 */
record Manifest(String node, List<String> oldFiles, List<String> newFiles) {
    static final String FILE = ".migration";

    static Manifest of(String node, Path oldDirectory, Path newDirectory) throws IOException {
        return new Manifest(node, oldFilesIn(oldDirectory), newFilesIn(newDirectory));
    }

    static Manifest read(Path directory) throws IOException {
        List<String> lines = Files.readAllLines(directory.resolve(FILE));
        return new Manifest(String.join("", tagged("node ", lines)), tagged("old ", lines), tagged("new ", lines));
    }

    private static List<String> tagged(String tag, List<String> lines) {
        return lines.stream()
                .filter(line -> line.startsWith(tag))
                .map(line -> line.substring(tag.length()))
                .toList();
    }

    void write(Path directory) throws IOException {
        StringBuilder text = new StringBuilder("node " + node + "\n");
        oldFiles.forEach(file -> text.append("old ").append(file).append('\n'));
        newFiles.forEach(file -> text.append("new ").append(file).append('\n'));
        SharedDisk.replace(directory.resolve(FILE), text.toString().getBytes(StandardCharsets.UTF_8));
    }

    /** Whether these entries of a directory hold just what the migration wrote, with nothing changed, removed or added. */
    static boolean coversAll(Path directory, List<Path> entries) throws IOException {
        return Files.exists(directory.resolve(FILE)) && read(directory).newFiles.equals(newFilesIn(directory, entries));
    }

    static List<String> oldFilesIn(Path directory) throws IOException {
        return describe(directory, OldNode.newestFilesIn(directory));
    }

    static List<String> newFilesIn(Path directory) throws IOException {
        return newFilesIn(directory, List.of(directory));
    }

    private static List<String> newFilesIn(Path directory, List<Path> entries) throws IOException {
        return describe(
                directory,
                FileTrees.filesUnder(directory).stream()
                        .filter(file -> !file.endsWith(FILE) && entries.stream().anyMatch(file::startsWith))
                        .toList());
    }

    private static List<String> describe(Path directory, List<Path> files) throws IOException {
        List<String> lines = new ArrayList<>();
        for (Path file : files) {
            try (CheckedInputStream in = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
                long bytes = in.transferTo(OutputStream.nullOutputStream());
                lines.add(
                        Long.toHexString(in.getChecksum().getValue()) + ":" + bytes + " " + directory.relativize(file));
            }
        }
        return lines;
    }
}
