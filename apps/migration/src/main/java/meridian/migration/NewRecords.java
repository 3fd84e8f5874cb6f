package meridian.migration;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import meridian.stream.block.Block;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;

/** What a sequencer's or a relay's stream has gained since the migration, and still keeps. */
record NewRecords(Path stream, long first, long last, Instant lastTime) {
    /** Reads from the newest file that has any, since a node may hold days of them. */
    static Optional<NewRecords> in(Path nodeDirectory) {
        Path stream = StreamLog.directoryIn(nodeDirectory);
        try (SegmentReader reader = new SegmentReader(stream)) {
            long first = reader.segmentAfter(0);
            Block block = new Block();
            NewRecords found = null;
            for (long start = reader.segmentBefore(Long.MAX_VALUE);
                    start > 0 && found == null;
                    start = reader.segmentBefore(start)) {
                for (long next = start;
                        reader.read(next, block) == SegmentReader.Result.FOUND;
                        next = block.lastSequence() + 1) {
                    found = new NewRecords(
                            stream, first, block.lastSequence(), Instant.EPOCH.plusNanos(block.timeNanos()));
                }
            }
            return Optional.ofNullable(found);
        }
    }

    /** A sentence about the directory whose stream goes furthest, with a space before it. Empty if none has a record. */
    static String describe(List<Path> nodeDirectories) {
        return nodeDirectories.stream()
                .flatMap(directory -> in(directory).stream())
                .max(Comparator.comparingLong(NewRecords::last))
                .map(records -> " The old release lacks every record since the migration, up to at least "
                        + records.last
                        + ", of " + records.lastTime + ", and gives their numbers out again. 'meridian replay --files "
                        + records.stream + " --from " + records.first + "' prints those that are kept.")
                .orElse("");
    }
}
