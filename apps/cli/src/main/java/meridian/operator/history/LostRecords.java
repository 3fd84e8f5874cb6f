package meridian.operator.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;
import meridian.stream.log.SegmentReader;

/**
 * The records in one directory of stream files that are not in the venue's history.
 *
 * @param previousDigest that of the block before the first
 * @param timelineId that of the first
 * @param lastTimeNanos the venue time of the last
 */
public record LostRecords(
        Path directory, long first, long last, long previousDigest, long timelineId, long lastTimeNanos) {

    /**
     * For each loss, oldest first, those of the files at or below these paths that go on for longest. A deposed leader's log may have more
     * records, but its successor's has later ones.
     */
    public static List<LostRecords> among(List<Path> paths, Timelines venue) throws IOException {
        List<LostRecords> found = new ArrayList<>();
        for (Path path : paths) {
            if (!Files.isDirectory(path)) {
                throw new OperatorException(path + " is not a directory");
            }
            try (Stream<Path> below = Files.walk(path)) {
                List<Path> named =
                        below.filter(LostRecords::isNamedAfterATimeline).toList();
                if (named.isEmpty()) {
                    throw new OperatorException(
                            path
                                    + " holds no abandoned timeline. A sequencer writes abandoned/TIMELINE when it hears of the promotion, so start it first");
                }
                named.forEach(directory -> in(directory, venue).ifPresent(found::add));
            }
        }
        return found.stream()
                .collect(Collectors.toMap(
                        lost -> List.of(lost.first, lost.previousDigest, lost.timelineId),
                        lost -> lost,
                        BinaryOperator.maxBy(Comparator.comparingLong(LostRecords::lastTimeNanos)
                                .thenComparingLong(LostRecords::last))))
                .values()
                .stream()
                .sorted(Comparator.comparingLong(LostRecords::first).thenComparingLong(LostRecords::lastTimeNanos))
                .toList();
    }

    public void forEachBlock(Consumer<Block> handler) {
        Block block = new Block();
        try (SegmentReader reader = new SegmentReader(directory)) {
            for (long next = first; next <= last; next = block.lastSequence() + 1) {
                if (reader.read(next, block) != SegmentReader.Result.FOUND) {
                    throw new OperatorException(directory + " no longer has record " + next);
                }
                handler.accept(block);
            }
        }
    }

    private static boolean isNamedAfterATimeline(Path path) {
        return Files.isDirectory(path)
                && String.valueOf(path.toAbsolutePath().normalize().getFileName())
                        .matches("\\p{XDigit}{16}");
    }

    private static Optional<LostRecords> in(Path directory, Timelines venue) {
        LostRecords lost = null;
        Block block = new Block();
        try (SegmentReader reader = new SegmentReader(directory)) {
            for (long next = reader.segmentAfter(0); next != Long.MAX_VALUE; next = block.lastSequence() + 1) {
                SegmentReader.Result result = reader.read(next, block);
                if (result == SegmentReader.Result.DAMAGED) {
                    throw new OperatorException(
                            directory + " is damaged at record " + next + "; use the other nodes' copies");
                } else if (result == SegmentReader.Result.ABSENT) {
                    break;
                } else if (lost != null) {
                    lost = new LostRecords(
                            directory,
                            lost.first,
                            block.lastSequence(),
                            lost.previousDigest,
                            lost.timelineId,
                            block.timeNanos());
                } else if (!venue.admits(block)) {
                    lost = new LostRecords(
                            directory,
                            block.firstSequence(),
                            block.lastSequence(),
                            block.previousDigest(),
                            block.timelineId(),
                            block.timeNanos());
                }
            }
        }
        return Optional.ofNullable(lost);
    }
}
