package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * An open segment that Ratis has made itself. Ratis asks for the file's size before every write. Once Linux has been
 * asked about a file, it gives the next write a new time, and without a journal the fsync must then write the inode as well,
 * which doubles it (journal/036). So the size is kept here, and whatever else Ratis does goes straight to the file.
 */
final class SizeKeepingChannel extends WriteOnlyChannel {
    private final FileChannel file;
    private long size;
    private long position;

    SizeKeepingChannel(FileChannel file) throws IOException {
        this.file = file;
        size = file.size();
        position = file.position();
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public FileChannel position(long newPosition) throws IOException {
        file.position(newPosition);
        position = newPosition;
        return this;
    }

    @Override
    public int write(ByteBuffer bytes) throws IOException {
        int written = file.write(bytes);
        position += written;
        size = Math.max(size, position);
        return written;
    }

    @Override
    public int write(ByteBuffer bytes, long at) throws IOException {
        int written = file.write(bytes, at);
        size = Math.max(size, at + written);
        return written;
    }

    @Override
    public FileChannel truncate(long newSize) throws IOException {
        file.truncate(newSize);
        size = file.size();
        position = file.position();
        return this;
    }

    @Override
    public void force(boolean metadata) throws IOException {
        file.force(metadata);
    }

    @Override
    protected void implCloseChannel() throws IOException {
        file.close();
    }
}
