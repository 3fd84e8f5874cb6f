package meridian.backup.take;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import meridian.backup.Names;
import meridian.replica.peer.ChunkName;

/** The records after one number and through another, which a backup lacks. */
record Gap(long after, long through) {
    /** What is left of it, oldest first. */
    List<Gap> withoutParts(List<Names.Part> parts) {
        return without(parts.stream().map(part -> new Gap(part.firstSequence() - 1, part.lastSequence())));
    }

    List<Gap> withoutChunks(List<ChunkName> chunks) {
        return without(chunks.stream().map(chunk -> new Gap(chunk.afterSequence(), chunk.throughSequence())));
    }

    private List<Gap> without(Stream<Gap> filled) {
        List<Gap> left = new ArrayList<>();
        long reached = after;
        for (Gap next : filled.sorted(Comparator.comparingLong(Gap::after)).toList()) {
            if (reached < Math.min(next.after, through)) {
                left.add(new Gap(reached, Math.min(next.after, through)));
            }
            reached = Math.max(reached, next.through);
        }
        if (reached < through) {
            left.add(new Gap(reached, through));
        }
        return left;
    }

    @Override
    public String toString() {
        return "the records from " + (after + 1) + " to " + through;
    }
}
