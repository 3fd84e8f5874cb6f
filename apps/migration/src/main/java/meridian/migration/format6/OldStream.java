package meridian.migration.format6;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.migration.FileTrees;
import meridian.protocol.RecordHandler;

/**
 * The old stream, pieced together from any number of copies: where one is damaged or ends, it goes on in another. A segment
 * is named after its first number, and has a header and then whole blocks.
 */
public final class OldStream {
    /** A migration keeps here the last blocks, which a cluster that was killed may have had only in its Raft logs. */
    public static final String END = "format-6-stream-end";

    private static final int HEADER_BYTES = 24;
    private static final int FORMAT = 0x3153_524D;
    private static final Pattern SEGMENT = Pattern.compile("(0\\d{18})\\.stream");
    private static final int BUFFER_BYTES = 1 << 20;

    private final List<NavigableMap<Long, Path>> copies = new ArrayList<>();

    @FunctionalInterface
    interface BlockHandler {
        void onBlock(OldBlock block) throws IOException;
    }

    /** @param directories of segments, or of nodes; the most trusted first */
    public OldStream(List<Path> directories) throws IOException {
        for (Path directory : directories) {
            for (String part : List.of("", END, "stream", "stream/unarchived", "stream-archive")) {
                NavigableMap<Long, Path> segments = new TreeMap<>();
                for (Path file : FileTrees.list(directory.resolve(part))) {
                    Matcher name = SEGMENT.matcher(file.getFileName().toString());
                    if (name.matches() && hasOldHeader(file)) {
                        segments.put(Long.parseLong(name.group(1)), file);
                    }
                }
                if (!segments.isEmpty()) {
                    copies.add(segments);
                }
            }
        }
    }

    private static boolean hasOldHeader(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            ByteBuffer header = ByteBuffer.wrap(in.readNBytes(HEADER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
            return header.limit() == HEADER_BYTES && header.getInt(0) == FORMAT;
        }
    }

    /** The first number of the first file that begins after this one, or {@code Long.MAX_VALUE}. */
    public long segmentAfter(long sequence) {
        return copies.stream()
                .map(segments -> segments.higherKey(sequence))
                .filter(Objects::nonNull)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Hands over the records of a range, as far as any copy goes on without a hole. Returns the last number reached. */
    public long replay(long fromSequence, long toSequence, RecordHandler handler) throws IOException {
        return Math.min(
                toSequence, read(fromSequence, toSequence, block -> block.deliver(fromSequence, toSequence, handler)));
    }

    Optional<OldBlock> blockAt(long sequence) throws IOException {
        List<OldBlock> found = new ArrayList<>();
        read(sequence, sequence, found::add);
        return found.stream().findFirst();
    }

    /** The same as {@link #replay}, by whole blocks. Each follows the digest of the one before. */
    long read(long fromSequence, long toSequence, BlockHandler handler) throws IOException {
        Reading reading = new Reading(fromSequence - 1, toSequence, handler);
        int copy = 0;
        while (copy < copies.size() && reading.reached < toSequence) {
            Map.Entry<Long, Path> segment = copies.get(copy).floorEntry(reading.reached + 1);
            copy = segment != null && reading.advanceIn(segment.getValue()) ? 0 : copy + 1;
        }
        return reading.reached;
    }

    /** The last sound block of the newest files. */
    Optional<OldBlock> lastBlock() throws IOException {
        NavigableSet<Long> firsts = new TreeSet<>();
        copies.forEach(segments -> firsts.addAll(segments.keySet()));
        OldBlock[] last = {null};
        while (last[0] == null && !firsts.isEmpty()) {
            read(firsts.pollLast(), Long.MAX_VALUE, block -> last[0] = block);
        }
        return Optional.ofNullable(last[0]);
    }

    /** Opens a segment that begins with this block, for the caller to add it and those that follow. */
    static OutputStream createSegment(Path directory, OldBlock first) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        header.putInt(FORMAT).putLong(first.firstSequence()).putLong(first.previousDigest());
        header.putInt(Checksums.of(header.slice(0, header.position())));
        String name = String.format(Locale.ROOT, "%019d.stream", first.firstSequence());
        OutputStream out = new BufferedOutputStream(
                Files.newOutputStream(Files.createDirectories(directory).resolve(name)), BUFFER_BYTES);
        out.write(header.array());
        return out;
    }

    private static final class Reading {
        private final long toSequence;
        private final BlockHandler handler;
        private long reached;
        private OldBlock previous;

        Reading(long reached, long toSequence, BlockHandler handler) {
            this.reached = reached;
            this.toSequence = toSequence;
            this.handler = handler;
        }

        /** Returns whether the file had the next block. */
        boolean advanceIn(Path segment) throws IOException {
            long before = reached;
            try (InputStream in = new BufferedInputStream(Files.newInputStream(segment), BUFFER_BYTES)) {
                in.skipNBytes(HEADER_BYTES);
                while (reached < toSequence) {
                    OldBlock block = OldBlock.read(in).orElse(null);
                    if (block != null && block.lastSequence() <= reached) {
                        continue;
                    }
                    if (block == null || !comesNext(block)) {
                        break;
                    }
                    handler.onBlock(block);
                    previous = block;
                    reached = block.lastSequence();
                }
            }
            return reached > before;
        }

        private boolean comesNext(OldBlock block) {
            return block.firstSequence() <= reached + 1
                    && (previous == null || block.previousDigest() == previous.digest());
        }
    }
}
