package meridian.platform.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import meridian.platform.config.ClusterId;
import meridian.platform.config.ConfigException;
import meridian.protocol.version.ClusterVersions;
import meridian.protocol.version.KnownVersions;

/**
 * Keeps a node away from files that another release wrote with another meaning. Checksums would not: the log of 0.1.0 reads
 * perfectly well, but replaying it under today's rules would give other answers than its clients were given.
 */
public final class DataFormat {
    /**
     * That of the first cluster version. Each later one counts one more from when it is final. Release 0.1.0, which wrote no marker,
     * counts as 1. History in formats 2 to 5 was made under other rules for prices and margin.
     */
    public static final String CURRENT = "7";

    /** Holds the new files of a migration until the last of them is in its place. */
    public static final String MIGRATING = "format-" + CURRENT + ".new";

    /** Is there until a restore from a backup has written everything else. */
    public static final String RESTORING = "restore-unfinished";

    private static final String MIGRATABLE = "6";

    private static final int FORMATS_BEFORE_VERSIONS = Integer.parseInt(CURRENT) - ClusterVersions.FIRST;
    private static final String MARKER = "format";
    private static final String SET_ASIDE = "damaged-";
    /** What founding leaves, what a fresh file system holds, and what a crash while marking leaves. */
    private static final Set<String> NOT_DATA = Set.of(ClusterId.FOUNDER_FILE, "lost+found", MARKER + ".new");

    private DataFormat() {}

    /**
     * Changes nothing.
     *
     * @throws ConfigException unless the directory is missing, empty, in the current format or {@link #isDamaged}
     */
    public static void check(Path directory) throws IOException {
        Path marker = directory.resolve(MARKER);
        if (Files.exists(directory.resolve(MIGRATING))) {
            throw new ConfigException("the migration of " + directory + " is unfinished. Run 'meridian migrate' again");
        }
        if (Files.exists(directory.resolve(RESTORING))) {
            throw new ConfigException("the restore of " + directory + " is unfinished. Run 'meridian restore' again");
        }
        if (Files.exists(marker)) {
            String format = read(marker);
            if (format.equals(MIGRATABLE) && !isDamaged(directory)) {
                throw new ConfigException(directory + " is in data format '" + format + "', of release 0.2.0."
                        + " Stop the whole cluster, and carry its data over with 'meridian migrate'");
            }
            int version = isDamaged(directory) ? ClusterVersions.FIRST : versionOf(format);
            if (version < ClusterVersions.FIRST) {
                throw refusal(
                        directory, "is in data format '" + format + "', and this release reads none before " + CURRENT);
            } else if (version > KnownVersions.ALL.newest()) {
                throw new ConfigException(directory + " is in data format '" + format
                        + "': the venue needs cluster version " + version + ", which is final, so run a newer release");
            }
        } else if (ClusterId.ownerOf(directory).isPresent()) {
            throw new ConfigException(
                    directory + " has lost its '" + MARKER
                            + "' file. Copy that of another node of the cluster, or move the directory away and start the node empty");
        } else if (Files.isDirectory(directory)) {
            Optional<String> data = anyData(directory);
            if (data.isPresent()) {
                throw refusal(
                        directory,
                        "holds '" + data.get() + "' but no '" + MARKER
                                + "' file, so it was written by release 0.1.0, whose history would replay differently under this release's rules");
            }
        }
    }

    /**
     * Whether the marker is there but names no format at all, as after a power cut in the middle of a restore, or names one from before
     * directories had the cluster's ID, although this one has it.
     */
    public static boolean isDamaged(Path directory) throws IOException {
        Path marker = directory.resolve(MARKER);
        if (!Files.exists(marker)) {
            return false;
        }
        String format = read(marker);
        return !format.matches("[1-9][0-9]{0,8}")
                || (versionOf(format) < ClusterVersions.FIRST
                        && Files.notExists(directory.resolve(MIGRATING))
                        && ClusterId.ownerOf(directory).isPresent());
    }

    /**
     * Nothing says which release wrote the files beside a damaged marker, so they are moved out of the way, and the node starts
     * as it would on an empty disk. The marker is mended last, so that a crash leaves the rest to be moved. Returns where.
     */
    public static Path setAside(Path directory, long epochMillis) throws IOException {
        Path aside = Files.createDirectories(directory.resolve(SET_ASIDE + epochMillis));
        try (Stream<Path> entries = Files.list(directory)) {
            for (Path entry : entries.toList()) {
                String name = entry.getFileName().toString();
                if (isData(name) && !name.equals(MARKER) && !name.startsWith(SET_ASIDE)) {
                    Files.move(entry, aside.resolve(name));
                }
            }
        }
        SharedDisk.forceDirectory(aside);
        SharedDisk.forceDirectory(directory);
        markFinal(directory, ClusterVersions.FIRST);
        return aside;
    }

    /** Call after {@link #check}, and before anything else is written there. A new node on a full disk waits here. */
    public static void mark(Path directory, DiskRoom room) throws IOException {
        if (!Files.exists(directory.resolve(MARKER))) {
            room.await();
            markFinal(directory, ClusterVersions.FIRST);
        }
    }

    /** The version that a directory which has passed {@link #check} is marked with. Without a sound marker it is the first. */
    public static int finalVersion(Path directory) {
        try {
            return Math.max(ClusterVersions.FIRST, versionOf(read(directory.resolve(MARKER))));
        } catch (IOException | NumberFormatException missingOrDamaged) {
            return ClusterVersions.FIRST;
        }
    }

    private static int versionOf(String format) {
        return Integer.parseInt(format) - FORMATS_BEFORE_VERSIONS;
    }

    /** From now on no binary without this cluster version starts there. */
    public static void markFinal(Path directory, int version) throws IOException {
        SharedDisk.replace(
                directory.resolve(MARKER),
                ((version + FORMATS_BEFORE_VERSIONS) + "\n").getBytes(StandardCharsets.UTF_8));
    }

    private static String read(Path marker) throws IOException {
        return new String(Files.readAllBytes(marker), StandardCharsets.UTF_8).strip();
    }

    /** Hidden files are a home directory's or a backup tool's: none holds a node's data. */
    private static boolean isData(String name) {
        return !name.startsWith(".") && !NOT_DATA.contains(name);
    }

    private static Optional<String> anyData(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(DataFormat::isData)
                    .sorted()
                    .findFirst();
        }
    }

    private static ConfigException refusal(Path directory, String why) {
        return new ConfigException(
                directory + " " + why + ". Run the release that wrote it, or start a new cluster in empty directories");
    }
}
