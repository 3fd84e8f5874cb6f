package meridian.sequencer.raft;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.agrona.collections.LongArrayList;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.thirdparty.com.google.protobuf.WireFormat;

/** Where each entry of one segment file lies. {@link SegmentScan} has the format. One thread adds entries, and any may read them. */
final class Segment implements AutoCloseable {
    private static final int MAX_LENGTH_BYTES = 5;

    private final long firstIndex;

    /** It follows the file through changes of name, and no interrupt closes it. Guarded by itself. */
    private final RandomAccessFile reader;

    /** Where each entry begins, and then where the last one ends. Guarded by this. */
    private final LongArrayList bounds = new LongArrayList();

    interface Outline {
        /** @param namesMembers whether it is a configuration entry */
        void onEntry(long term, long index, boolean namesMembers) throws IOException;
    }

    Segment(Path path, long firstIndex) throws IOException {
        this.firstIndex = firstIndex;
        reader = new RandomAccessFile(path.toFile(), "r");
        bounds.addLong(SegmentScan.HEADER.length);
    }

    /** Finds the entries of a file that {@link LogRepair} has checked, without reading their bodies. */
    void load(Path path, Outline outline) throws IOException {
        try (InputStream file = new BufferedInputStream(Files.newInputStream(path))) {
            CodedInputStream in = CodedInputStream.newInstance(file);
            in.skipRawBytes(SegmentScan.HEADER.length);
            for (int length; !in.isAtEnd() && (length = in.readUInt32()) != 0; ) {
                int end = in.getTotalBytesRead() + length + Integer.BYTES;
                in.readTag();
                long term = in.readUInt64();
                long index = 0; // Protobuf leaves that out.
                int field = WireFormat.getTagFieldNumber(in.readTag());
                if (field == LogEntryProto.INDEX_FIELD_NUMBER) {
                    index = in.readUInt64();
                    field = WireFormat.getTagFieldNumber(in.readTag());
                }
                if (index != nextIndex()) {
                    throw new IOException(path + " holds entry " + index + " in the place of " + nextIndex());
                }
                in.skipRawBytes(end - in.getTotalBytesRead());
                add(end);
                outline.onEntry(term, index, field == LogEntryProto.CONFIGURATIONENTRY_FIELD_NUMBER);
            }
        }
    }

    static int mostBytesOf(LogEntryProto entry) {
        return MAX_LENGTH_BYTES + entry.getSerializedSize() + Integer.BYTES;
    }

    /** Returns how many bytes it took. */
    static int encode(LogEntryProto entry, byte[] into) throws IOException {
        CodedOutputStream out = CodedOutputStream.newInstance(into);
        out.writeMessageNoTag(entry);
        int length = out.getTotalBytesWritten();
        ByteBuffer.wrap(into).putInt(length, checksum(into, length));
        return length + Integer.BYTES;
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }

    /** Blocks on the disk. Throws if the file no longer holds the entry undamaged. */
    LogEntryProto read(long index) throws IOException {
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
        if (checksum(bytes, length) != ByteBuffer.wrap(bytes).getInt(length)) {
            throw new IOException("entry " + index + " fails its checksum");
        }
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes, 0, length).newCodedInput();
        in.enableAliasing(true);
        in.readUInt32();
        LogEntryProto entry = LogEntryProto.parseFrom(in);
        if (entry.getIndex() != index) {
            throw new IOException("entry " + entry.getIndex() + " lies in the place of " + index);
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
