package meridian.sequencer.raft;

import static meridian.sequencer.raft.engine.LogStore.NO_TERM;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.sequencer.numbering.Entry;
import meridian.sequencer.numbering.Stamp;
import meridian.sequencer.raft.wire.LogEntry;
import meridian.sequencer.rejoin.Position;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads entries from the memory, or else from the disk. It serves one thread, and what it gives is valid until it reads another. */
final class LogReader {
    private final LogMemory memory;
    private final LogDisk disk;
    private final DiskLog log;
    private final MutableDirectBuffer bytes = new ExpandableArrayBuffer();
    private final LogEntry entry = new LogEntry();
    private ByteBuffer input = ByteBuffer.allocate(0);

    LogReader(LogMemory memory, LogDisk disk, DiskLog log) {
        this.memory = memory;
        this.disk = disk;
        this.log = log;
    }

    /** Null if the entry or the log has gone. Throws if the disk has damaged it, which a restart repairs. */
    Committed entry(long index) {
        int length = copy(index, bytes, 0);
        if (length == 0) {
            return null;
        }
        entry.read(bytes, 0, length);
        if (input.array() != bytes.byteArray()) {
            input = ByteBuffer.wrap(bytes.byteArray());
        }
        input.limit(entry.inputOffset() + entry.inputLength()).position(entry.inputOffset());
        return new Committed(new Position(entry.term(), index), entry.hasInput() ? input : null, entry.members());
    }

    /** As {@link #entry}, but returns the length of its bytes, or 0. */
    int copy(long index, MutableDirectBuffer into, int offset) {
        long term;
        synchronized (memory) {
            term = log.isOpen() ? memory.heldTermAt(index) : NO_TERM;
            if (term == NO_TERM) {
                return 0;
            } else if (memory.isRecent(index)) {
                return memory.copy(index, into, offset);
            }
        }
        try {
            byte[] read = disk.read(index);
            into.putBytes(offset, read);
            return read.length;
        } catch (IOException e) {
            if (log.isOpen() && memory.heldTermAt(index) == term) {
                throw new UncheckedIOException("entry " + index + " of the Raft log cannot be read", e);
            }
            return 0;
        }
    }

    /** Looks from that entry back. */
    Optional<ByteBuffer> newestInput(long upToIndex, Predicate<ByteBuffer> wanted) {
        return Stream.iterate(
                        entry(upToIndex),
                        Objects::nonNull,
                        later -> entry(later.position().index() - 1))
                .map(Committed::input)
                .filter(found -> found != null && wanted.test(found))
                .findFirst();
    }

    /** That of the newest input up to the index. It tells apart branches that share their terms. */
    Stamp stampUpTo(long index) {
        return newestInput(index, LogReader::hasStamp)
                .map(found -> Stamp.of(new UnsafeBuffer(found, found.position(), found.remaining())))
                .orElse(Stamp.NONE);
    }

    /** Whether {@link #stampUpTo} can do without the disk. For the consensus thread. */
    boolean hasStampInMemory(long upToIndex) {
        long index = upToIndex;
        for (; memory.isRecent(index); index--) {
            ByteBuffer found = entry(index).input();
            if (found != null && hasStamp(found)) {
                return true;
            }
        }
        return memory.heldTermAt(index) == NO_TERM;
    }

    private static boolean hasStamp(ByteBuffer input) {
        return input.remaining() >= Entry.HEADER_BYTES;
    }
}
