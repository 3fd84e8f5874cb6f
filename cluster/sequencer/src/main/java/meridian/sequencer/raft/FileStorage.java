package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.platform.disk.LeadingChecksum;
import meridian.platform.disk.SharedDisk;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.raft.engine.LogStore.SavedVote;
import meridian.sequencer.rejoin.BootMemory;
import meridian.sequencer.rejoin.Position;
import org.agrona.CloseHelper;

/** A real member's storage, in its node's directory. */
public final class FileStorage implements RaftStorage {
    private final Node node;
    private final Executor writer;
    private final RaftFiles files;
    private final long segmentBytes;
    private final Blanks blanks;
    private final SyncedMark mark;
    private final DiskStall stall;
    private final Path livesFile;
    private FileChannel lock;

    public FileStorage(Node node, Executor writer) throws IOException {
        this.node = node;
        this.writer = writer;
        files = new RaftFiles(node);
        // Starting a segment stops a member's log for some milliseconds. With sizes of their own, the others carry on.
        long usualBytes = node.cluster().bytes(Setting.SEGMENT_MB) / 2;
        segmentBytes = usualBytes - usualBytes / 61 * (node.config().id() % 8);
        blanks = new Blanks(files, segmentBytes, node.background());
        mark = files.openSyncedMark();
        stall = new DiskStall(node.clock());
        livesFile = node.config().directory().resolve(BootMemory.LIVES_FILE);
    }

    /** The thread ends with the node. */
    public static FileStorage withOwnThread(Node node) throws IOException {
        LogThread thread = new LogThread(
                TimeUnit.MICROSECONDS.toNanos(node.cluster().get(Setting.SPIN_US)),
                (failed, error) -> node.halt("the Raft log's thread has failed: " + error));
        node.onStop(thread);
        return new FileStorage(node, thread);
    }

    @Override
    public Opened open(Position checkpoint) throws IOException {
        lock();
        files.prepareForOpening();
        boolean damaged = new LogRepair(node, files, checkpoint.index()).perform(mark.index());
        try {
            return openContinuing(checkpoint, damaged);
        } catch (IOException | RuntimeException e) {
            return openAfresh(e);
        }
    }

    /** Again at each opening, since a log that is set aside takes its lock along. */
    private synchronized void lock() throws IOException {
        CloseHelper.close(lock);
        Path path = Files.createDirectories(files.logDirectory().getParent()).resolve("in_use.lock");
        lock = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lock.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
        } catch (OverlappingFileLockException taken) {
            throw new IOException("another process has locked " + path, taken);
        }
    }

    private Opened openContinuing(Position checkpoint, boolean damaged) throws IOException {
        Opened found = load(damaged);
        if (found.outline().continues(checkpoint)) {
            return found;
        }
        found.disk().close();
        long firstIndex = found.outline().firstIndex();
        if (firstIndex > checkpoint.index()) {
            throw new IOException("it starts at entry " + firstIndex + ", and no checkpoint leads up to that");
        }
        // The log ends before the checkpoint or disagrees with it, so the checkpoint has all of it that counts.
        files.discardLog();
        return load(damaged);
    }

    /** If an empty log will not open either, the old one was not to blame: the disk may just be full. */
    private Opened openAfresh(Exception cause) throws IOException {
        boolean wasMarked = files.isMarkedLost();
        files.markLost();
        Path evidence = files.setAside(node.clock().epochNanos());
        try {
            lock();
            Opened fresh = load(true);
            node.admin().event("damage", 0, "the Raft log is unusable, and kept in " + evidence + ": " + cause);
            return fresh;
        } catch (IOException | RuntimeException e) {
            files.putBack(evidence);
            if (!wasMarked) {
                files.unmarkLost();
            }
            throw e;
        }
    }

    private Opened load(boolean damaged) throws IOException {
        SavedVote vote = files.openVote();
        Segments segments = new Segments(files.logDirectory(), segmentBytes, blanks);
        try {
            LogOutline outline = segments.load();
            files.forceDirectories();
            return new Opened(new FileLog(files, segments, mark, stall), outline, vote, damaged);
        } catch (IOException | RuntimeException e) {
            segments.close();
            throw e;
        }
    }

    @Override
    public Executor writer() {
        return writer;
    }

    @Override
    public void markLost() throws IOException {
        files.markLost();
    }

    @Override
    public boolean isMarkedLost() {
        return files.isMarkedLost();
    }

    @Override
    public void unmarkLost() throws IOException {
        files.unmarkLost();
    }

    @Override
    public Lives savedLives() throws IOException {
        if (Files.notExists(livesFile)) {
            return Lives.UNKNOWN;
        }
        ByteBuffer saved = ByteBuffer.wrap(Files.readAllBytes(livesFile));
        if (saved.remaining() >= Integer.BYTES && saved.getInt() == LeadingChecksum.of(saved.array())) {
            return Lives.decode(saved);
        }
        node.admin().event("damage", 0, livesFile + " fails its checksum; its peers will say what it held");
        return Lives.UNKNOWN;
    }

    @Override
    public void saveLives(Lives lives) throws IOException {
        ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + lives.encodedBytes());
        lives.encode(out.position(Integer.BYTES));
        SharedDisk.replace(
                livesFile, out.putInt(0, LeadingChecksum.of(out.array())).array());
    }

    @Override
    public void stall(long nanos) {
        stall.lastFor(nanos);
    }

    @Override
    public synchronized void close() {
        CloseHelper.closeAll(blanks, mark, lock);
    }
}
