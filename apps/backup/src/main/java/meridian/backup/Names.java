package meridian.backup;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.backup.place.Place;
import meridian.replica.archive.ChunkFiles;
import meridian.replica.peer.ChunkName;

/** What the objects of a backup are called. A listing passes over any others. */
public final class Names {
    private static final String STREAM = "stream";
    private static final String SNAPSHOTS = "snapshots";
    private static final String OUTPUT = "output";
    private static final Pattern PART = Pattern.compile("(0\\d{18})-(0\\d{18})-([0-8]\\d{18})\\.blocks");
    private static final Pattern SNAPSHOT = Pattern.compile("(0\\d{18})\\.snapshot");

    /** @param timeNanos the venue time of its last record */
    public record Part(long firstSequence, long lastSequence, long timeNanos) {}

    private Names() {}

    public static String of(Part part) {
        return String.format(
                Locale.ROOT,
                "%s/%019d-%019d-%019d.blocks",
                STREAM,
                part.firstSequence,
                part.lastSequence,
                part.timeNanos);
    }

    public static String ofSnapshot(long sequence) {
        return String.format(Locale.ROOT, "%s/%019d.snapshot", SNAPSHOTS, sequence);
    }

    public static String of(ChunkName chunk) {
        return OUTPUT + "/" + ChunkFiles.fileName(chunk);
    }

    /** By their first records. They overlap where a backup was interrupted. */
    public static List<Part> parts(Place place) throws IOException {
        return place.list(STREAM).stream()
                .map(PART::matcher)
                .filter(Matcher::matches)
                .map(name -> new Part(
                        Long.parseLong(name.group(1)), Long.parseLong(name.group(2)), Long.parseLong(name.group(3))))
                .toList();
    }

    public static NavigableSet<Long> snapshots(Place place) throws IOException {
        NavigableSet<Long> snapshots = new TreeSet<>();
        place.list(SNAPSHOTS).stream()
                .map(SNAPSHOT::matcher)
                .filter(Matcher::matches)
                .forEach(name -> snapshots.add(Long.valueOf(name.group(1))));
        return snapshots;
    }

    /** By their first records. */
    public static List<ChunkName> chunks(Place place) throws IOException {
        return place.list(OUTPUT).stream()
                .flatMap(name -> ChunkFiles.named(name).stream())
                .toList();
    }
}
