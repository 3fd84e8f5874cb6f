package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;
import meridian.platform.disk.SharedDisk;
import meridian.sequencer.raft.wire.ProtoWriter;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The files of the Raft log, which {@link SegmentScan} describes. One thread appends and cuts, one drops old segments, and any may
 * read. Every method blocks on the disk.
 */
final class Segments implements AutoCloseable {
    private final Path directory;
    private final long segmentBytes;
    private final Blanks blanks;
    private final NavigableMap<Long, Segment> byFirstIndex = new ConcurrentSkipListMap<>();

    /** The newest segment and its file, unless that has been closed. */
    private Segment open;

    private SegmentFile file;
    private final UnsafeBuffer scratch = new UnsafeBuffer(new byte[Long.BYTES]);
    private final ProtoWriter out = new ProtoWriter();
    private final CRC32C crc = new CRC32C();

    Segments(Path directory, long segmentBytes, Blanks blanks) {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.blanks = blanks;
    }

    LogOutline load() throws IOException {
        LogOutline outline = new LogOutline();
        SegmentContents contents = new SegmentContents();
        for (SegmentName name : SegmentName.listIn(directory)) {
            if (open != null || (!byFirstIndex.isEmpty() && newest().nextIndex() != name.firstIndex())) {
                throw new IOException(name.path() + " does not continue the segment before it");
            }
            Segment segment = add(name.path(), name.firstIndex());
            segment.load(name.path(), contents.read(name), outline);
            if (name.isOpen()) {
                resume(segment);
            } else if (segment.nextIndex() != name.lastIndex() + 1) {
                throw new IOException(name.path() + " ends at entry " + (segment.nextIndex() - 1));
            }
        }
        return outline;
    }

    private Segment add(Path path, long firstIndex) throws IOException {
        Segment segment = new Segment(path, firstIndex);
        byFirstIndex.put(firstIndex, segment);
        return segment;
    }

    private void resume(Segment segment) throws IOException {
        file = SegmentFile.resume(openPath(segment), segment.startOf(segment.nextIndex()));
        open = segment;
    }

    /** It is durable, and can be read, only after {@link #force}. */
    void append(long index, byte[] entry, int offset, int entryBytes) throws IOException {
        int prefixBytes = out.wrap(scratch, 0).varint(entryBytes).position();
        int length = prefixBytes + entryBytes + Integer.BYTES;
        if (open != null && open.nextIndex() > open.firstIndex() && file.position() + length > segmentBytes) {
            closeSegment();
        }
        if (open == null) {
            beginSegment(index);
        }
        boolean wasHalfFull = file.position() >= segmentBytes / 2;
        crc.reset();
        crc.update(scratch.byteArray(), 0, prefixBytes);
        crc.update(entry, offset, entryBytes);
        file.append(scratch.byteArray(), 0, prefixBytes);
        file.append(entry, offset, entryBytes);
        scratch.putInt(0, (int) crc.getValue(), ByteOrder.BIG_ENDIAN);
        file.append(scratch.byteArray(), 0, Integer.BYTES);
        open.add(file.position());
        if (!wasHalfFull && file.position() >= segmentBytes / 2) {
            blanks.prepare();
        }
    }

    void force() throws IOException {
        if (open != null) {
            file.force();
        }
    }

    /** A segment is durable before the next exists, so only the newest can be torn. */
    private void closeSegment() throws IOException {
        file.force();
        file.close();
        Files.move(openPath(open), closedPath(open), StandardCopyOption.ATOMIC_MOVE);
        open = null;
    }

    private void beginSegment(long firstIndex) throws IOException {
        Path path = SegmentName.whileOpen(directory, firstIndex);
        file = blanks.place(path).orElse(null);
        if (file == null) {
            file = SegmentFile.create(path);
            SharedDisk.forceDirectory(directory); // A file's fsync need not make its name durable.
        }
        open = add(path, firstIndex);
    }

    /** Durably takes back the entries from the index on. Newest first, so that a crash on the way leaves no hole. */
    void cutFrom(long index) throws IOException {
        if (byFirstIndex.isEmpty() || newest().nextIndex() <= index) {
            return;
        }
        CloseHelper.close(file);
        while (!byFirstIndex.isEmpty() && newest().nextIndex() > index) {
            Segment segment = newest();
            Path path = segment == open ? openPath(segment) : closedPath(segment);
            open = null;
            if (segment.firstIndex() >= index) {
                byFirstIndex.remove(segment.firstIndex()).close();
                SharedDisk.delete(path);
                SharedDisk.forceDirectory(directory);
            } else {
                shorten(segment, path, index);
            }
        }
    }

    /** The name goes first: a closed segment that is shorter than its name says counts as damaged. */
    private void shorten(Segment segment, Path path, long index) throws IOException {
        Files.move(path, openPath(segment), StandardCopyOption.ATOMIC_MOVE);
        SharedDisk.forceDirectory(directory);
        segment.forgetFrom(index);
        try (FileChannel shrinking = FileChannel.open(openPath(segment), StandardOpenOption.WRITE)) {
            SharedDisk.shrink(shrinking, segment.startOf(index));
        }
        resume(segment);
    }

    /** Where the log would begin without the segments that end at or before the index. The newest always stays. */
    long firstIndexAfterDropping(long index) {
        Long first = byFirstIndex.floorKey(index + 1);
        return first == null ? Long.MIN_VALUE : first;
    }

    /** Oldest first. */
    void dropBefore(long firstIndex) throws IOException {
        for (Segment segment : byFirstIndex.headMap(firstIndex).values()) {
            byFirstIndex.remove(segment.firstIndex()).close();
            Files.delete(closedPath(segment));
        }
    }

    byte[] read(long index) throws IOException {
        Map.Entry<Long, Segment> holder = byFirstIndex.floorEntry(index);
        if (holder == null) {
            throw new IOException("no segment holds entry " + index);
        }
        return holder.getValue().read(index);
    }

    private Segment newest() {
        return byFirstIndex.lastEntry().getValue();
    }

    private Path openPath(Segment segment) {
        return SegmentName.whileOpen(directory, segment.firstIndex());
    }

    private Path closedPath(Segment segment) {
        return SegmentName.onceClosed(directory, segment.firstIndex(), segment.nextIndex() - 1);
    }

    @Override
    public void close() {
        CloseHelper.quietClose(file);
        CloseHelper.quietCloseAll(byFirstIndex.values());
    }
}
