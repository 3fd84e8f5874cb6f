package meridian.stream.relay;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import meridian.protocol.links.Confirmation;
import meridian.stream.StreamTail.AttestationHandler;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import meridian.stream.log.TimelinesFile;
import meridian.stream.net.RelayConnection;
import org.agrona.concurrent.broadcast.BroadcastReceiver;

/** A replica's view of one relay on its machine, through all the deaths and restarts of that relay. */
public final class LocalRelay implements AutoCloseable {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Path directory;
    private final RelayConnection connection;
    private final SegmentReader files;
    private LiveFile live;
    private BroadcastReceiver attestations;
    private Timelines timelines = Timelines.NONE;
    private long heartbeat;
    private boolean beating;
    private long filesDueNanos;

    public LocalRelay(Path directory, RelayConnection connection, long nowNanos) {
        this.directory = directory;
        this.connection = connection;
        this.files = new SegmentReader(StreamLog.directoryIn(directory));
        this.filesDueNanos = nowNanos;
    }

    /** For a reader that has no link to it, and so reads no files. */
    public static LocalRelay inMemoryOnly(Path directory) {
        return new LocalRelay(directory, null, 0);
    }

    /** If the relay has been still since the last call, looks whether it has been replaced. */
    public void upkeep() {
        beating = live != null && live.heartbeat() != heartbeat;
        if (beating) {
            heartbeat = live.heartbeat();
            return;
        }
        try {
            Path published = LiveFile.publishedBy(directory);
            if (live == null || !live.path().equals(published)) {
                close();
                live = LiveFile.openForReading(published);
                attestations = new BroadcastReceiver(live.attestations());
                heartbeat = live.heartbeat();
            }
        } catch (IOException | InvalidPathException stoppedOrWiped) {
            close();
        }
    }

    public boolean readRecent(long sequence, Block into) {
        if (!holds(sequence) || !live.ring().read(sequence, into)) {
            return false;
        }
        files.close();
        return true;
    }

    private boolean holds(long sequence) {
        return live != null && sequence <= live.ring().lastSequence();
    }

    /** From the files. The relay is told if they fail to give what it claims to have. */
    public boolean readOld(long sequence, Block into, long nowNanos) {
        if (!holds(sequence) || sequence < live.ring().oldestSequence() || nowNanos - filesDueNanos < 0) {
            return false;
        }
        // The block may have arrived since the caller looked. A search of the files for it would take milliseconds.
        if (readRecent(sequence, into) || files.read(sequence, into) == SegmentReader.Result.FOUND) {
            return true;
        }
        filesDueNanos = nowNanos + RETRY_NANOS;
        connection.reportDamage(sequence);
        return false;
    }

    public RelayConnection connection() {
        return connection;
    }

    /** Whether it runs, and adds blocks without waking this thread. */
    public boolean mustBeWatched() {
        return beating && !connection.isNotified();
    }

    public int pollAttestations(AttestationHandler handler) {
        return live == null ? 0 : Attestations.poll(attestations, handler);
    }

    /** 0 if the relay has nothing, cannot be found, or has only what it found on its disk, which may be of another history. */
    public long lastSequence() {
        return isConfirmed() ? live.ring().lastSequence() : 0;
    }

    public long oldestSequence() {
        return isConfirmed() ? live.ring().oldestSequence() : 1;
    }

    /** Whether the sequencers have confirmed its timelines since its start. */
    public boolean isConfirmed() {
        return live != null && live.confirmation() != Confirmation.NONE;
    }

    /** Whether it runs, and has their word for them now. The memory of a relay that was killed goes on saying that it has. */
    public boolean isCurrent() {
        return beating && live != null && live.confirmation() == Confirmation.CURRENT;
    }

    /** For a relay that {@link #isConfirmed}. Reads its file when they have changed. */
    public Timelines timelines() {
        if (live.timelineId() != timelines.currentId()) {
            timelines = TimelinesFile.read(directory);
        }
        return timelines;
    }

    /** Beyond the last if the relay is itself catching up. */
    public long head() {
        return live == null ? 0 : Math.max(lastSequence(), live.upstreamHead());
    }

    @Override
    public void close() {
        files.close();
        if (live != null) {
            live.unmap();
            live = null;
            attestations = null;
        }
    }
}
