package meridian.backup.take;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.backup.BackupException;
import meridian.backup.Names;
import meridian.backup.StreamPart;
import meridian.backup.place.Place;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.stream.block.Block;
import meridian.stream.net.StreamReader;
import org.agrona.ExpandableArrayBuffer;

/** Reads the stream from the relays, from where the backup ends, and stores it part by part. */
final class StreamCopier implements AutoCloseable {
    private static final int PART_BYTES = 16 << 20;
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Every relay that is up has said how far it is by then. */
    private static final long ROLL_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(1_200);

    private static final int ASKINGS = 5;
    private static final long BETWEEN_ASKINGS_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Sources sources;
    private final Place place;
    private final Progress progress;
    private final StreamReader reader;
    private final ExpandableArrayBuffer blocks = new ExpandableArrayBuffer();
    private int length;
    private long firstSequence;
    private long lastSequence;
    private long lastDigest;
    private long lastTimeNanos;
    private boolean joined;
    private boolean parted;
    private long heardNanos = System.nanoTime();

    StreamCopier(Sources sources, Place place, Progress progress) {
        this.sources = sources;
        this.place = place;
        this.progress = progress;
        lastSequence = progress.sequence();
        lastDigest = progress.digest();
        reader = new StreamReader(
                Clock.SYSTEM,
                sources.network,
                sources.nodes(NodeRole.RELAY).stream()
                        .map(NodeConfig::peerAddress)
                        .toList(),
                lastSequence + 1,
                this::onBlock);
    }

    /** A snapshot may lie within a block, and then has that block's digest. */
    private void onBlock(Block block) {
        if (!joined) {
            parted = lastDigest != (block.contains(lastSequence) ? block.digest() : block.previousDigest());
            joined = true;
        }
        if (length == 0) {
            firstSequence = block.firstSequence();
        }
        blocks.putBytes(length, block.buffer(), block.offset(), block.length());
        length += block.length();
        lastSequence = block.lastSequence();
        lastDigest = block.digest();
        lastTimeNanos = block.timeNanos();
    }

    /** The newest record at any relay. Whatever a client had heard of before this call is no later. */
    long awaitHead() throws IOException {
        for (long startNanos = System.nanoTime();
                reader.head() == 0 || System.nanoTime() - startNanos < ROLL_CALL_NANOS; ) {
            if (reader.gone()) {
                break;
            }
            readOn(false);
        }
        return reader.head();
    }

    long head() {
        return reader.head();
    }

    /** The oldest record that a relay has, if the one that the backup needs next is gone. Otherwise 0. */
    long goneBefore() {
        return reader.gone() ? reader.oldest() : 0;
    }

    /** Stores one part: as soon as it is full, or has that record and has waited so long. */
    void copyPart(long wantedSequence, Duration patience) throws IOException {
        long startNanos = System.nanoTime();
        while (length < PART_BYTES
                && (length == 0
                        || lastSequence < wantedSequence
                        || System.nanoTime() - startNanos < patience.toNanos())) {
            if (reader.gone()) {
                throw new BackupException(
                        "the backup ends at record " + progress.sequence() + ", and the venue's stream now begins at "
                                + reader.oldest() + ". Begin a new backup in another place");
            }
            try {
                readOn(true);
            } catch (IOException silence) {
                if (length == 0) {
                    throw silence;
                }
                break; // These may be the last records that the venue ever made.
            }
        }
        Names.Part part = new Names.Part(firstSequence, lastSequence, lastTimeNanos);
        place.write(Names.of(part), new StreamPart(chainsAt(lastSequence), blocks.byteArray(), length).encode());
        progress.onStream(part, lastDigest);
        length = 0;
        heardNanos = System.nanoTime();
    }

    private void readOn(boolean evenIfFull) throws IOException {
        long nowNanos = System.nanoTime();
        boolean full = length >= PART_BYTES && !evenIfFull;
        boolean progressed = !full && reader.doWork(nowNanos) > 0;
        if (parted) {
            throw new BackupException(
                    "the venue's history has parted from that in " + place + " by record " + progress.sequence()
                            + ", as after a restore or an override. Keep that backup, and begin a new one in another place");
        } else if (progressed || full) {
            heardNanos = nowNanos;
        } else if (nowNanos - heardNanos > SILENCE_NANOS) {
            throw new IOException(
                    reader.head() == 0
                            ? "no relay answers that the sequencers have vouched for"
                            : "the relays have nothing that follows record " + lastSequence + "; their newest is "
                                    + reader.head());
        }
        sources.poll(progressed ? 0 : Sources.POLL_NANOS);
    }

    /** A replica that has not got there yet is asked again. One that is far ahead has forgotten, and a silent one is not waited for. */
    private Map<Integer, Long> chainsAt(long sequence) throws IOException {
        Map<Integer, Long> chains = new TreeMap<>();
        List<NodeConfig> behind = sources.nodes(NodeRole.MATCHING);
        for (int asking = 0; asking < ASKINGS && !behind.isEmpty(); asking++) {
            for (long startNanos = System.nanoTime();
                    System.nanoTime() - startNanos < asking * BETWEEN_ASKINGS_NANOS; ) {
                sources.poll(Sources.POLL_NANOS);
            }
            List<NodeConfig> stillBehind = new ArrayList<>();
            sources.await(CompletableFuture.allOf(behind.stream()
                    .map(replica -> sources.peers
                            .chains(replica, sequence, sequence)
                            .handle((chain, silent) -> {
                                if (silent == null && chain.length == 0) {
                                    stillBehind.add(replica);
                                } else if (silent == null) {
                                    chains.put(replica.id(), chain[0]);
                                }
                                return null;
                            }))
                    .toArray(CompletableFuture<?>[]::new)));
            behind = stillBehind;
        }
        return chains;
    }

    @Override
    public void close() {
        reader.close();
    }
}
