package meridian.migration.format6;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.migration.FileTrees;
import meridian.protocol.Envelope;

/** All that the old snapshotters kept between them. For each record it takes the fullest copy of its output. */
final class OldArchives {
    private static final Pattern GIVEN_UP = Pattern.compile("(0\\d{18})\\.given-up");

    private record Held(OldChunk chunk, boolean sound) {
        /** A thinned chunk has all that anybody is owed, which a damaged one may not. */
        int worth() {
            return !sound ? 0 : chunk.whole() ? 2 : 1;
        }
    }

    /** @param source null if no archive has anything of these records */
    private record Part(long afterSequence, long throughSequence, Held source) {
        boolean isGap() {
            return source == null || !source.sound();
        }
    }

    /** Records whose output is missing or damaged in every archive. */
    record Gap(long afterSequence, long throughSequence) {}

    private final List<Held> held = new ArrayList<>();
    private final List<Part> parts = new ArrayList<>();

    /** The venue time at the end of each chunk. */
    private final NavigableMap<Long, Long> timesNanos = new TreeMap<>();

    private long expiredThrough;

    /** @param isForeign judges a chunk that is older than the stream */
    OldArchives(List<OldNode> snapshotters, OldHistory history, Predicate<OldStamp> isForeign) throws IOException {
        for (OldNode snapshotter : snapshotters) {
            add(FileTrees.list(snapshotter.directory().resolve("output")), history, isForeign);
        }
        timesNanos.put(history.end().sequence(), history.end().timeNanos());
        divide(history.end().sequence());
    }

    /** A snapshotter publishes no chunk beside one of another history, so one that is of this history vouches for all before it. */
    private void add(List<Path> files, OldHistory history, Predicate<OldStamp> isForeign) throws IOException {
        List<OldChunk> newestFirst = files.stream()
                .flatMap(file -> OldChunk.named(file).stream())
                .sorted(Comparator.comparingLong(OldChunk::throughSequence).reversed())
                .toList();
        long vouchedThrough = 0;
        for (OldChunk chunk : newestFirst) {
            OldChunk.Inspection found = chunk.inspect();
            if (vouchedThrough == 0 && found.stamp().isPresent()) {
                OldHistory.Verdict verdict =
                        history.judge(chunk.file(), found.stamp().get());
                boolean ours = verdict == OldHistory.Verdict.SAME_HISTORY
                        || (verdict == OldHistory.Verdict.UNKNOWN
                                && !isForeign.test(found.stamp().get()));
                vouchedThrough = ours ? chunk.throughSequence() : 0;
            }
            if (vouchedThrough > 0) {
                held.add(new Held(chunk, found.sound()));
                found.stamp().ifPresent(stamp -> timesNanos.put(stamp.sequence(), stamp.timeNanos()));
            }
        }
        for (Path file : files) {
            Matcher mark = GIVEN_UP.matcher(file.getFileName().toString());
            if (mark.matches() && Long.parseLong(mark.group(1)) <= vouchedThrough) {
                expiredThrough = Math.max(expiredThrough, Long.parseLong(mark.group(1)));
            }
        }
    }

    /** Snapshotters cut their chunks in different places, so copies overlap. */
    private void divide(long endSequence) {
        long after = 0;
        while (after < endSequence) {
            Part next = partAfter(after, endSequence);
            parts.add(next);
            after = next.throughSequence();
        }
    }

    private Part partAfter(long after, long endSequence) {
        Optional<Held> best = held.stream()
                .filter(each -> each.chunk().afterSequence() <= after
                        && after < each.chunk().throughSequence())
                .max(Comparator.comparingInt(Held::worth)
                        .thenComparingLong(each -> each.chunk().throughSequence()));
        int worth = best.map(Held::worth).orElse(-1);
        long through = held.stream()
                .filter(better -> better.worth() > worth && better.chunk().afterSequence() > after)
                .mapToLong(better -> better.chunk().afterSequence())
                .reduce(best.map(each -> each.chunk().throughSequence()).orElse(endSequence), Math::min);
        return new Part(after, through, best.orElse(null));
    }

    /** Oldest first. What had been dropped for its age is no gap. */
    List<Gap> gaps() {
        return parts.stream()
                .filter(part -> part.isGap() && part.throughSequence() > expiredThrough)
                .map(part -> new Gap(Math.max(part.afterSequence(), expiredThrough), part.throughSequence()))
                .toList();
    }

    /** Hands over the output up to a record. */
    void copyThrough(OldStamp last, KeptOutput kept) throws IOException {
        for (Part part : parts) {
            long through = Math.min(part.throughSequence(), last.sequence());
            if (through <= part.afterSequence()) {
                return;
            }
            if (part.source() != null) {
                part.source().chunk().read((channel, key, number, message, offset, length) -> {
                    long sequence = Envelope.sequence(message, offset);
                    if (part.afterSequence() < sequence && sequence <= through) {
                        kept.onOutput(channel, key, number, message, offset, length);
                    }
                });
            }
            kept.onCompleteThrough(
                    through, Math.min(timesNanos.ceilingEntry(through).getValue(), last.timeNanos()));
        }
    }
}
