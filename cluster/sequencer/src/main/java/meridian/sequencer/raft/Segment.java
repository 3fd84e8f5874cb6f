package meridian.sequencer.raft;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import meridian.sequencer.raft.wire.LogEntry;
import meridian.sequencer.raft.wire.ProtoReader;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** Where each entry of one segment file lies. {@link SegmentScan} has the format. One thread adds entries, and any may read them. */
final class Segment implements AutoCloseable {

    private final long firstIndex;

    /** It follows the file through changes of name, and no interrupt closes it. Guarded by itself. */
    private final RandomAccessFile reader;

    /** Where each entry begins, and then where the last one ends. Guarded by this. */
    private final LongArrayList bounds = new LongArrayList();

    Segment(Path path, long firstIndex) throws IOException {
        this.firstIndex = firstIndex;
        reader = new RandomAccessFile(path.toFile(), "r");
        bounds.addLong(SegmentScan.HEADER.length);
    }

    /** Finds the entries of a file that {@link LogRepair} has checked. */
    void load(Path path, ByteBuffer contents, LogOutline outline) throws IOException {
        UnsafeBuffer file = new UnsafeBuffer(contents, 0, contents.limit());
        ProtoReader in = new ProtoReader();
        LogEntry entry = new LogEntry();
        for (int at = SegmentScan.HEADER.length; at < file.capacity() && file.getByte(at) != 0; add(at)) {
            int length = (int) in.wrap(file, at, file.capacity() - at).varint();
            entry.read(file, in.position(), length);
            if (entry.index() != nextIndex()) {
                throw new IOException(path + " holds entry " + entry.index() + " in the place of " + nextIndex());
            }
            outline.add(entry);
            at = in.position() + length + Integer.BYTES;
        }
    }

    /** Blocks on the disk. Throws if the file no longer holds the entry undamaged. */
    byte[] read(long index) throws IOException {
        long start;
        byte[] bytes;
        synchronized (this) {
            if (index >= nextIndex()) {
                throw new IOException("entry " + index + " is not in its segment");
            }
            start = startOf(index);
            bytes = new byte[(int) (startOf(index + 1) - start)];
        }
        synchronized (reader) {
            reader.seek(start);
            reader.readFully(bytes);
        }
        int length = bytes.length - Integer.BYTES;
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        if ((int) crc.getValue() != ByteBuffer.wrap(bytes).getInt(length)) {
            throw new IOException("entry " + index + " fails its checksum");
        }
        ProtoReader in = new ProtoReader().wrap(new UnsafeBuffer(bytes), 0, length);
        in.varint();
        byte[] entry = Arrays.copyOfRange(bytes, in.position(), length);
        if (LogEntry.of(entry).index() != index) {
            throw new IOException("another entry lies in the place of " + index);
        }
        return entry;
    }

    long firstIndex() {
        return firstIndex;
    }

    synchronized long nextIndex() {
        return firstIndex + bounds.size() - 1;
    }

    synchronized long startOf(long index) {
        return bounds.getLong((int) (index - firstIndex));
    }

    synchronized void add(long endPosition) {
        bounds.addLong(endPosition);
    }

    synchronized void forgetFrom(long index) {
        while (nextIndex() > index) {
            bounds.removeAt(bounds.size() - 1);
        }
    }

    @Override
    public void close() throws IOException {
        synchronized (reader) {
            reader.close();
        }
    }
}
