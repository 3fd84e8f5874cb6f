package meridian.backup.take;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import meridian.backup.BackupException;
import meridian.backup.Names;
import meridian.backup.StreamPart;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.replica.lineage.Stamp;
import meridian.stream.block.Block;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;
import meridian.stream.net.StreamReader;
import org.agrona.ExpandableArrayBuffer;

/** Reads one history's stream from the relays, and cuts it into parts. */
final class StreamCopier implements AutoCloseable {
    private static final int PART_BYTES = 16 << 20;
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A part, with the digest of its last block and the timelines that lead there. */
    static final class Copy {
        final Names.Part name;
        final byte[] bytes;
        final long digest;
        final Timelines timelines;

        Copy(Names.Part name, byte[] bytes, long digest, Timelines timelines) {
            this.name = name;
            this.bytes = bytes;
            this.digest = digest;
            this.timelines = timelines;
        }
    }

    private final Sources sources;
    private final Progress progress;
    private final HistoryEnd venue;
    private final Gap wanted;
    private final Hashes hashes;
    private final StreamReader reader;
    private final ExpandableArrayBuffer blocks = new ExpandableArrayBuffer();
    private Timelines timelines;
    private int length;
    private long firstSequence;
    private long lastSequence;
    private long lastDigest;
    private long lastTimeNanos;
    private boolean parted;
    private long heardNanos;

    /** Where the backup ended when this was made. */
    private final Stamp stored;

    /** From where the backup ends. */
    StreamCopier(Sources sources, Progress progress, HistoryEnd venue) {
        this(sources, progress, venue, new Gap(progress.sequence(), Long.MAX_VALUE));
    }

    StreamCopier(Sources sources, Progress progress, HistoryEnd venue, Gap wanted) {
        this.sources = sources;
        this.progress = progress;
        this.venue = venue;
        this.wanted = wanted;
        hashes = new Hashes(sources);
        timelines = venue.timelines();
        stored = new Stamp(progress.sequence(), progress.digest(), timelines.idAt(progress.sequence()));
        lastSequence = wanted.after();
        reader = StreamReader.ofHistory(
                venue,
                Clock.SYSTEM,
                sources.network,
                sources.nodes(NodeRole.RELAY).stream()
                        .map(NodeConfig::peerAddress)
                        .toList(),
                lastSequence + 1,
                this::onBlock);
    }

    private void onBlock(Block block) {
        if (isDone()) {
            return;
        }
        parted |= stored.isContradictedBy(block);
        if (length == 0) {
            firstSequence = block.firstSequence();
        }
        if (block.firstSequence() > venue.sequence()) {
            timelines = timelines.through(block);
        }
        blocks.putBytes(length, block.buffer(), block.offset(), block.length());
        length += block.length();
        lastSequence = block.lastSequence();
        lastDigest = block.digest();
        lastTimeNanos = block.timeNanos();
    }

    boolean isDone() {
        return lastSequence >= wanted.through();
    }

    /** The oldest record that a relay has, if the one that is needed next is gone. Otherwise 0. */
    long goneBefore() throws IOException {
        heardNanos = System.nanoTime();
        while (length == 0 && !reader.gone()) {
            readOn();
        }
        return length == 0 ? reader.oldest() : 0;
    }

    /** Returns as soon as it is full, or has that record and has waited so long. */
    Copy nextPart(long wantedSequence, Duration patience) throws IOException {
        long startNanos = System.nanoTime();
        heardNanos = startNanos;
        while (length < PART_BYTES
                && (length == 0
                        || lastSequence < wantedSequence
                        || System.nanoTime() - startNanos < patience.toNanos())) {
            if (reader.gone()) {
                String lack = "the backup lacks record " + (length == 0 ? lastSequence + 1 : firstSequence)
                        + ", and the venue's stream now begins at " + reader.oldest()
                        + ". Begin a new backup in another place";
                if (wanted.through() != Long.MAX_VALUE) {
                    throw new IOException(lack); // The next listing of the place may show no hole.
                }
                throw new BackupException(lack);
            }
            try {
                readOn();
            } catch (IOException silence) {
                if (length == 0) {
                    throw silence;
                }
                break; // These may be the last records that the venue ever made.
            }
        }
        byte[] bytes = new StreamPart(hashes.at(lastSequence), blocks.byteArray(), length).encode();
        length = 0;
        return new Copy(
                new Names.Part(firstSequence, lastSequence, lastTimeNanos),
                bytes,
                lastDigest,
                timelines.upTo(lastSequence));
    }

    private void readOn() throws IOException {
        long nowNanos = System.nanoTime();
        boolean progressed = reader.doWork(nowNanos) > 0;
        if (parted) {
            throw progress.parted();
        } else if (progressed) {
            heardNanos = nowNanos;
        } else if (nowNanos - heardNanos > SILENCE_NANOS) {
            throw new IOException(
                    reader.head() == 0
                            ? "no relay answers that is in the venue's " + venue.timelines()
                            : "the relays have nothing that follows record " + lastSequence + "; their newest is "
                                    + reader.head());
        }
        sources.poll(progressed ? 0 : Sources.POLL_NANOS);
    }

    @Override
    public void close() {
        reader.close();
    }
}
