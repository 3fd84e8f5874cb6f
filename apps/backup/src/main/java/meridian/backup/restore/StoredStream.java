package meridian.backup.restore;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.backup.Names;
import meridian.backup.StreamPart;
import meridian.backup.place.Place;
import meridian.protocol.RecordHandler;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import meridian.stream.block.RecordCursor;

/** The blocks of a backup. Each is checked against its digest and the block before it. */
final class StoredStream {
    interface Visitor {
        /** @param chains what replicas had after the block's last record, by node ID; mostly empty */
        void onBlock(Block block, Map<Integer, Long> chains) throws IOException, Damage;
    }

    private final Place place;
    private final List<Names.Part> parts;

    StoredStream(Place place, List<Names.Part> parts) {
        this.place = place;
        this.parts = parts;
    }

    /** 0 if there is none. */
    long firstSequence() {
        return parts.isEmpty() ? 0 : parts.get(0).firstSequence();
    }

    /** 0 if there is none. */
    long lastSequence() {
        return parts.stream().mapToLong(Names.Part::lastSequence).max().orElse(0);
    }

    /** The last record at or before that venue time, which the stream must reach beyond; 0 if there is none. */
    long lastSequenceAt(long timeNanos, long startsAfter) throws IOException, Damage {
        Names.Part later = parts.stream()
                .filter(part -> part.timeNanos() > timeNanos)
                .findFirst()
                .orElseThrow(() -> new Damage(lastSequence(), "the records after " + lastSequence() + " are missing"));
        long before = parts.stream()
                .filter(part -> part.timeNanos() <= timeNanos)
                .mapToLong(Names.Part::lastSequence)
                .max()
                .orElse(startsAfter);
        long[] found = {before};
        read(before + 1, later.lastSequence(), (block, chains) -> {
            found[0] = block.timeNanos() <= timeNanos ? block.lastSequence() : found[0];
        });
        return found[0] == startsAfter ? 0 : found[0];
    }

    /** From the block that holds one record to the other record, at which the last block is cut. */
    void read(long from, long through, Visitor visitor) throws IOException, Damage {
        readWhole(from, through, (block, chains) -> {
            if (block.lastSequence() > through) {
                visitor.onBlock(cut(block, through), Map.of());
            } else {
                visitor.onBlock(block, chains);
            }
        });
    }

    Block blockWith(long sequence) throws IOException, Damage {
        List<Block> found = new ArrayList<>();
        readWhole(sequence, sequence, (block, chains) -> found.add(block));
        return found.get(0);
    }

    private void readWhole(long from, long through, Visitor visitor) throws IOException, Damage {
        long next = from;
        Long digest = null;
        Damage passedOver = null;
        for (Names.Part part : parts) {
            if (next > through || part.firstSequence() > next) {
                break;
            } else if (part.lastSequence() < next) {
                continue;
            }
            StreamPart contents;
            try {
                contents = fetch(part, next);
            } catch (Damage damage) {
                passedOver = damage; // Its records may have been stored again.
                continue;
            }
            long wanted = next;
            for (Block block : contents.blocksOf(part).orElseThrow(() -> damaged(part, wanted))) {
                if (block.lastSequence() < next || next > through) {
                    continue;
                } else if (digest != null && (block.firstSequence() != next || block.previousDigest() != digest)) {
                    throw new Damage(next - 1, Names.of(part) + " does not follow on from record " + (next - 1));
                }
                digest = block.digest();
                next = block.lastSequence() + 1;
                visitor.onBlock(block, block.lastSequence() == part.lastSequence() ? contents.chains() : Map.of());
            }
        }
        if (next <= through) {
            throw passedOver != null && passedOver.limit == next - 1
                    ? passedOver
                    : new Damage(next - 1, "no object has record " + next);
        }
    }

    private StreamPart fetch(Names.Part part, long wanted) throws IOException, Damage {
        try {
            return StreamPart.decode(place.read(Names.of(part))).orElseThrow(() -> damaged(part, wanted));
        } catch (NoSuchFileException deleted) {
            throw new Damage(wanted - 1, Names.of(part) + " has gone");
        }
    }

    private static Damage damaged(Names.Part part, long wanted) {
        return new Damage(wanted - 1, Names.of(part) + " is damaged");
    }

    /** The same records up to that one, as a block with a digest of its own. */
    private static Block cut(Block whole, long lastSequence) {
        BlockBuilder builder =
                new BlockBuilder().inTimeline(whole.timelineId()).begin(whole.firstSequence(), whole.previousDigest());
        RecordHandler copy = (sequence, timeNanos, kind, writerId, payload, offset, length) ->
                builder.add(kind, writerId, payload, offset, length);
        new RecordCursor().open(whole, whole.firstSequence()).deliver(copy, lastSequence - whole.firstSequence() + 1);
        return builder.finish(whole.timeNanos(), whole.retainFrom());
    }
}
