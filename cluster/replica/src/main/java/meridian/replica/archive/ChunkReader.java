package meridian.replica.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import meridian.replica.lineage.Stamp;
import net.jpountz.lz4.LZ4Exception;

/**
 * Finds one stream's messages in a {@link Chunk}, verifying all that it reads. Blocks on the disk. It keeps its buffers,
 * since the collector of a replica takes arrays of this size for long-lived.
 */
final class ChunkReader {
    private static final int NUMBER = 8;
    private static final int POSITION = 16;
    private static final int STORED_BYTES = 20;
    /** The sum of a page's messages, or the full size of the list of streams. */
    private static final int CONTENTS = 24;

    private static final int CHECKSUM = 28;

    static final class DamagedException extends IOException {
        DamagedException(String what) {
            super(what);
        }
    }

    static final class OtherFormatException extends IOException {
        OtherFormatException() {
            super("it was written by another release; this one reads only the format " + Chunk.FORMAT_NAME);
        }
    }

    interface Visitor {
        /** Returns whether to go on. */
        boolean onMessage(long number, byte[] bytes, int offset, int length);
    }

    private ByteBuffer index = ByteBuffer.allocate(0);
    private ByteBuffer stored = ByteBuffer.allocate(0);
    private ByteBuffer list = ByteBuffer.allocate(0);
    private final PageDecoder page = new PageDecoder();

    /** Visits the stream's messages from the number on. A damaged page is passed over, and thrown at the end. */
    void visit(Path chunk, long stream, long fromNumber, Visitor visitor) throws IOException {
        try (FileChannel file = FileChannel.open(chunk)) {
            visit(chunk, file, stream, fromNumber, visitor);
        }
    }

    /** The same for a file that was opened under that name, and may have lost it since. */
    void visit(Path chunk, FileChannel file, long stream, long fromNumber, Visitor visitor) throws IOException {
        readIndex(file);
        // A retired file becomes another chunk, at first uncertified. Once we have the true index, it vouches for each
        // page.
        if (Files.notExists(chunk)) {
            throw new NoSuchFileException(chunk.toString());
        }
        int end = index.limit() - Chunk.FOOTER_BYTES;
        int entry = 0;
        while (entry + Chunk.INDEX_ENTRY_BYTES < end && startsBy(entry + Chunk.INDEX_ENTRY_BYTES, stream, fromNumber)) {
            entry += Chunk.INDEX_ENTRY_BYTES;
        }
        DamagedException damage = null;
        for (boolean more = true;
                more && entry < end && index.getLong(entry) <= stream;
                entry += Chunk.INDEX_ENTRY_BYTES) {
            try {
                readPage(file, entry);
                more = page.visit(stream, fromNumber, visitor);
            } catch (DamagedException inThisPage) {
                damage = inThisPage;
            }
        }
        if (damage != null) {
            throw damage;
        }
    }

    /** By {@link StreamId#bit}. */
    BitSet streamsIn(Path chunk) throws IOException {
        return BitSet.valueOf(readLastPage(chunk).position(Stamp.BYTES));
    }

    Stamp stampOf(Path chunk) throws IOException {
        return Stamp.readFrom(readLastPage(chunk));
    }

    private ByteBuffer readLastPage(Path chunk) throws IOException {
        try (FileChannel file = FileChannel.open(chunk)) {
            readIndex(file);
            readStreamList(file);
            return list;
        }
    }

    long countMessages(Path chunk) throws IOException {
        long count = 0;
        try (FileChannel file = FileChannel.open(chunk)) {
            readIndex(file);
            for (int entry = 0; entry < streamListEntry(); entry += Chunk.INDEX_ENTRY_BYTES) {
                readPage(file, entry);
                count += page.count();
            }
        }
        return count;
    }

    private int streamListEntry() {
        return index.limit() - Chunk.FOOTER_BYTES - Chunk.INDEX_ENTRY_BYTES;
    }

    /** Checks the whole file. */
    void verify(Path chunk) throws IOException {
        try (FileChannel file = FileChannel.open(chunk)) {
            readIndex(file);
            for (int entry = 0; entry < streamListEntry(); entry += Chunk.INDEX_ENTRY_BYTES) {
                readPage(file, entry);
            }
            readStreamList(file);
        }
    }

    private boolean startsBy(int entry, long stream, long number) {
        long first = index.getLong(entry);
        return first < stream || first == stream && index.getLong(entry + NUMBER) <= number;
    }

    private void readIndex(FileChannel file) throws IOException {
        long size = file.size();
        index = read(file, size - Chunk.FOOTER_BYTES, Integer.BYTES, index);
        long length = index.getInt() + (long) Chunk.FOOTER_BYTES;
        if (length < Chunk.FOOTER_BYTES || length > size) {
            throw new DamagedException("its footer is damaged");
        }
        index = read(file, size - length, (int) length, index);
        int checked = index.limit() - Integer.BYTES;
        if (index.getInt(checked) != Chunk.checksum(index, checked)) {
            throw new DamagedException("its index is damaged");
        }
        if (index.getInt(checked - Integer.BYTES) != Chunk.FORMAT) {
            throw new OtherFormatException();
        }
    }

    private void readPage(FileChannel file, int entry) throws IOException {
        int position = index.getInt(entry + POSITION);
        stored = read(file, position, index.getInt(entry + STORED_BYTES), stored);
        if (Chunk.checksum(stored, stored.limit()) != index.getInt(entry + CHECKSUM)
                || !hasSum(index.getInt(entry + CONTENTS))) {
            throw new DamagedException("the page at " + position + " fails its checksum");
        }
    }

    private boolean hasSum(int expected) {
        try {
            return Long.hashCode(page.decode(stored.array(), stored.limit())) == expected;
        } catch (IndexOutOfBoundsException senseless) {
            return false;
        }
    }

    private void readStreamList(FileChannel file) throws IOException {
        int entry = streamListEntry();
        int position = index.getInt(entry + POSITION);
        stored = read(file, position, index.getInt(entry + STORED_BYTES), stored);
        list = sized(list, index.getInt(entry + CONTENTS));
        int length;
        try {
            length = Chunk.LZ4
                    .safeDecompressor()
                    .decompress(stored.array(), 0, stored.limit(), list.array(), 0, list.limit());
        } catch (LZ4Exception e) {
            throw new DamagedException("the page at " + position + " does not decompress");
        }
        if (length != list.limit() || Chunk.checksum(list, length) != index.getInt(entry + CHECKSUM)) {
            throw new DamagedException("the page at " + position + " fails its checksum");
        }
    }

    private static ByteBuffer read(FileChannel file, long position, int length, ByteBuffer spare) throws IOException {
        ByteBuffer bytes = sized(spare, length);
        while (bytes.hasRemaining()) {
            if (position < 0 || readSome(file, bytes, position + bytes.position()) < 0) {
                throw new DamagedException("it is cut short");
            }
        }
        return bytes.flip();
    }

    /** A sector that cannot be read needs another copy as much as one that reads wrongly. */
    private static int readSome(FileChannel file, ByteBuffer bytes, long position) throws IOException {
        try {
            return file.read(bytes, position);
        } catch (ClosedChannelException stopping) {
            throw stopping;
        } catch (IOException unreadable) {
            throw new DamagedException("it cannot be read: " + unreadable.getMessage());
        }
    }

    private static ByteBuffer sized(ByteBuffer spare, int length) {
        int room = length + Long.BYTES; // A page is read in whole words.
        ByteBuffer buffer = spare.capacity() >= room ? spare.clear() : ByteBuffer.allocate(room + room / 4);
        return buffer.limit(length);
    }
}
