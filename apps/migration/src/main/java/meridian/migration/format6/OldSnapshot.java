package meridian.migration.format6;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import meridian.migration.FileTrees;

/** A certified snapshot: the core's part, the history's longest outages, a stamp with its checksum, and a checksum of all. */
record OldSnapshot(Path file, OldStamp stamp) {
    private static final int END_BYTES = OldStamp.BYTES + 2 * Integer.BYTES;

    /** Those whose stamps are sound, newest first. */
    static List<OldSnapshot> heldBy(List<OldNode> nodes) throws IOException {
        List<OldSnapshot> snapshots = new ArrayList<>();
        for (OldNode node : nodes) {
            for (Path file : FileTrees.list(node.directory().resolve("snapshots"))) {
                // A suspect one was certified too, and may only have been misread.
                if (file.getFileName().toString().matches("\\d{19}\\.(snapshot|suspect)")
                        && Files.size(file) > END_BYTES) {
                    stampOf(file).ifPresent(stamp -> snapshots.add(new OldSnapshot(file, stamp)));
                }
            }
        }
        snapshots.sort(Comparator.comparingLong(OldSnapshot::sequence).reversed());
        return snapshots;
    }

    private static Optional<OldStamp> stampOf(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            in.skipNBytes(Files.size(file) - END_BYTES);
            ByteBuffer end = ByteBuffer.wrap(in.readAllBytes());
            boolean sound = Checksums.of(end.slice(0, OldStamp.BYTES)) == end.getInt(OldStamp.BYTES);
            return sound ? Optional.of(OldStamp.readFrom(end)) : Optional.empty();
        }
    }

    long sequence() {
        return stamp.sequence();
    }

    boolean isSound() throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        int checked = bytes.limit() - Integer.BYTES;
        return Checksums.of(bytes.slice(0, checked)) == bytes.getInt(checked);
    }

    long chain() throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return SnapshotContents.chain(in);
        }
    }

    /** The old release's test of whether a file from before the stream's start is of another history than this snapshot. */
    Predicate<OldStamp> excludes(OldRelease release) {
        Object nobody = release.constant("meridian.protocol.OutputHandler", "NOBODY");
        Object state = release.method("meridian.replica.snapshot.SnapshotStore", "load")
                .on(null, file, nobody);
        Object lineage = release.method("meridian.replica.snapshot.SavedState", "lineage")
                .on(state);
        OldRelease.Call readStamp = release.method("meridian.replica.lineage.Stamp", "readFrom");
        OldRelease.Call excludes = release.method("meridian.replica.lineage.Lineage", "excludes");
        return other -> {
            ByteBuffer bytes = ByteBuffer.allocate(OldStamp.BYTES);
            bytes.putLong(other.sequence())
                    .putLong(other.digest())
                    .putLong(other.timeNanos())
                    .putLong(other.originNanos());
            return (boolean) excludes.on(lineage, readStamp.on(null, bytes.flip()));
        };
    }
}
