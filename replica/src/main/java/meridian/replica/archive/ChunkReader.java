package meridian.replica.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import net.jpountz.lz4.LZ4Exception;

/** Finds one stream's messages in a {@link Chunk}, verifying all that it reads. Blocks on the disk. */
final class ChunkReader implements AutoCloseable {
    private static final int NUMBER = 8;
    private static final int POSITION = 16;
    private static final int STORED_BYTES = 20;
    private static final int PAGE_BYTES = 24;
    private static final int CHECKSUM = 28;

    static final class DamagedException extends IOException {
        DamagedException(String what) {
            super(what);
        }
    }

    interface Visitor {
        /** Returns whether to go on. */
        boolean onMessage(long number, byte[] bytes, int offset, int length);
    }

    private final FileChannel file;

    ChunkReader(Path path) throws IOException {
        file = FileChannel.open(path);
    }

    /** Visits the stream's messages from the number on. Returns false if the visitor stopped it. */
    boolean visit(long stream, long fromNumber, Visitor visitor) throws IOException {
        ByteBuffer index = readIndex();
        int end = index.limit() - Chunk.FOOTER_BYTES;
        int entry = 0;
        while (entry + Chunk.INDEX_ENTRY_BYTES < end
                && startsBy(index, entry + Chunk.INDEX_ENTRY_BYTES, stream, fromNumber)) {
            entry += Chunk.INDEX_ENTRY_BYTES;
        }
        for (; entry < end && index.getLong(entry) <= stream; entry += Chunk.INDEX_ENTRY_BYTES) {
            if (!visitPage(readPage(index, entry), stream, fromNumber, visitor)) {
                return false;
            }
        }
        return true;
    }

    /** Checks the whole file. */
    void verify() throws IOException {
        ByteBuffer index = readIndex();
        for (int entry = 0; entry < index.limit() - Chunk.FOOTER_BYTES; entry += Chunk.INDEX_ENTRY_BYTES) {
            readPage(index, entry);
        }
    }

    private static boolean startsBy(ByteBuffer index, int entry, long stream, long number) {
        long first = index.getLong(entry);
        return first < stream || first == stream && index.getLong(entry + NUMBER) <= number;
    }

    private static boolean visitPage(ByteBuffer page, long stream, long fromNumber, Visitor visitor) {
        while (page.hasRemaining()) {
            long runStream = page.getLong();
            long number = page.getLong();
            int runEnd = page.getInt() + page.position();
            for (; runStream == stream && page.position() < runEnd; number++) {
                int length = page.getChar();
                if (number >= fromNumber && !visitor.onMessage(number, page.array(), page.position(), length)) {
                    return false;
                }
                page.position(page.position() + length);
            }
            page.position(runEnd);
        }
        return true;
    }

    private ByteBuffer readIndex() throws IOException {
        long size = file.size();
        long length = read(size - Chunk.FOOTER_BYTES, Integer.BYTES).getInt() + (long) Chunk.FOOTER_BYTES;
        if (length < Chunk.FOOTER_BYTES || length > size) {
            throw new DamagedException("its footer is damaged");
        }
        ByteBuffer index = read(size - length, (int) length);
        int checked = index.limit() - Integer.BYTES;
        if (index.getInt(checked) != Chunk.checksum(index, checked)) {
            throw new DamagedException("its index is damaged");
        }
        if (index.getInt(checked - Integer.BYTES) != Chunk.FORMAT) {
            throw new IOException("its format needs a newer binary");
        }
        return index;
    }

    private ByteBuffer readPage(ByteBuffer index, int entry) throws IOException {
        int position = index.getInt(entry + POSITION);
        ByteBuffer stored = read(position, index.getInt(entry + STORED_BYTES));
        ByteBuffer page = ByteBuffer.allocate(index.getInt(entry + PAGE_BYTES));
        try {
            Chunk.LZ4.safeDecompressor().decompress(stored.array(), page.array());
        } catch (LZ4Exception e) {
            throw new DamagedException("the page at " + position + " does not decompress");
        }
        if (Chunk.checksum(page, page.limit()) != index.getInt(entry + CHECKSUM)) {
            throw new DamagedException("the page at " + position + " fails its checksum");
        }
        return page;
    }

    private ByteBuffer read(long position, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (position < 0 || file.read(bytes, position + bytes.position()) < 0) {
                throw new DamagedException("it is cut short");
            }
        }
        return bytes.flip();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
