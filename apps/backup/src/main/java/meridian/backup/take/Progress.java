package meridian.backup.take;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import meridian.backup.BackupException;
import meridian.backup.Contents;
import meridian.backup.Manifest;
import meridian.backup.Names;
import meridian.backup.place.Place;
import meridian.platform.ClusterConfig;
import meridian.platform.config.ClusterId;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.ChunkName;
import meridian.stream.block.Block;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;

/**
 * Stores objects, and knows what has been stored, which becomes the manifest. An object counts only once it has been seen beside the
 * part before it, and the stream grows only while the manifest is the one that this process last saw. One thread stores the stream,
 * and another may store files.
 */
final class Progress {
    private final Place place;
    private final long clusterId;
    private final List<String> sequencers;
    private final String clusterFile;
    private final List<ChunkName> chunks = new ArrayList<>();

    /** The venue's time at the last record of each part whose output is not known to be stored. */
    private final NavigableMap<Long, Long> awaitingOutput = new TreeMap<>();

    private Optional<Manifest> written = Optional.empty();
    private List<Gap> holes = List.of();

    /** That of the last record, as found by the last {@link #reload}. */
    private Optional<Block> lastFound = Optional.empty();

    /** An object that tells this place from whatever lies under its mount point. */
    private volatile String landmark = Manifest.NAME;

    private volatile boolean hasLostObjects;
    private volatile HistoryEnd lastStored = HistoryEnd.NONE;
    private HistoryEnd end = HistoryEnd.NONE;
    private long startsAfter;
    private long sequence;
    private long digest;
    private long timeNanos;
    private long outputAfter;
    private long outputThrough;

    /** @param clusterFile its text */
    Progress(Place place, ClusterConfig cluster, String clusterFile) {
        this.place = place;
        this.clusterFile = clusterFile;
        clusterId = cluster.id();
        sequencers = Manifest.sequencersOf(cluster);
    }

    /** For the start, and for after a failure, since a write that seemed to fail may have taken effect. */
    synchronized void reload() throws IOException {
        end = HistoryEnd.NONE;
        Optional<Manifest> found = Manifest.asWritten(place);
        Contents contents = Contents.of(place, found);
        if (contents.manifest().isPresent()) {
            requireOwn(contents.manifest().get());
            resume(contents.manifest().get(), contents.parts());
        } else if (!contents.parts().isEmpty()) {
            throw new BackupException(
                    place + " holds a backup whose manifest is missing or damaged. Begin a new one in another place");
        } else if (written.isPresent()) {
            throw new PlaceChanged(place);
        }
        written = found;
        hasLostObjects = false;
    }

    private void requireOwn(Manifest manifest) throws IOException {
        if (manifest.clusterId() != clusterId) {
            throw new BackupException(place + " holds a backup of cluster " + ClusterId.text(manifest.clusterId())
                    + ", and this is " + ClusterId.text(clusterId) + ". Give each cluster a place of its own");
        }
        List<String> owners =
                manifest.sequencers().isEmpty() ? Manifest.sequencersOf(manifest.cluster()) : manifest.sequencers();
        if (Collections.disjoint(owners, sequencers)) {
            throw new BackupException(place + " holds a backup of the venue whose sequencers are at "
                    + owners + ", and this one's are at " + sequencers
                    + ". Give a copy, or a venue that has moved, a place of its own");
        }
    }

    private void resume(Manifest manifest, List<Names.Part> parts) throws IOException {
        startsAfter = manifest.startsAfter();
        sequence = manifest.sequence();
        digest = manifest.digest();
        timeNanos = manifest.timeNanos();
        outputAfter = manifest.outputAfter();
        outputThrough = manifest.outputThrough();
        if (hasBegun() && lacksSnapshot(startsAfter)) {
            throw new BackupException("the backup in " + place + " has lost " + Names.ofSnapshot(startsAfter)
                    + ", with which it begins. Begin a new backup in another place");
        }
        landmark = Manifest.NAME;
        lastFound = Optional.empty();
        awaitingOutput.clear();
        List<Names.Part> usable = new ArrayList<>();
        for (Names.Part part : parts) {
            Optional<Block> last = manifest.lastBlockIn(part, place);
            if (last.isPresent() || part.lastSequence() != sequence) {
                usable.add(part);
                awaitingOutput.put(part.lastSequence(), part.timeNanos());
                landmark = Names.of(part);
                lastFound = last.isPresent() ? last : lastFound;
            }
        }
        lastFound.ifPresent(last -> lastStored = HistoryEnd.at(last.timelineId(), last.lastSequence()));
        holes = new Gap(startsAfter, sequence).withoutParts(usable);
        onChunks(Names.chunks(place));
    }

    private boolean lacksSnapshot(long first) throws IOException {
        return first > 0 && !place.has(Names.ofSnapshot(first));
    }

    private synchronized void onChunks(List<ChunkName> listed) {
        chunks.clear();
        chunks.addAll(listed);
    }

    /** For the thread that stores files. It looks for objects that have gone since they were stored, and has them stored again. */
    void audit() throws IOException {
        Manifest expected = manifest();
        if (lacksSnapshot(expected.startsAfter())
                || !new Gap(expected.startsAfter(), expected.sequence())
                        .withoutParts(Contents.of(place).parts())
                        .isEmpty()) {
            hasLostObjects = true;
        }
        onChunks(Names.chunks(place));
    }

    /** For after each {@link #reload}, before anything of that venue's is stored. */
    synchronized void join(RollCall.Head head) throws IOException {
        Timelines venue = head.end().timelines();
        if (lastFound.isPresent() && !venue.admits(lastFound.get())) {
            if (head.isCertain()) {
                throw parted();
            }
            throw new IOException(
                    "no majority of the venue's sequencers answers, and no relay has the backup's history");
        }
        end = new HistoryEnd(venue.upTo(sequence), sequence);
    }

    synchronized BackupException parted() {
        return new BackupException("the venue's history has parted from that in " + place + " by record " + sequence
                + ", as after a restore or an override. Keep that backup, and begin a new one in another place");
    }

    /** Whether any of the stream has been stored. Until then the backup may begin again from a later snapshot. */
    synchronized boolean hasBegun() {
        return sequence > startsAfter;
    }

    synchronized void beginAfter(Stamp snapshot) {
        startsAfter = sequence = snapshot.sequence();
        digest = snapshot.digest();
    }

    synchronized long sequence() {
        return sequence;
    }

    synchronized long digest() {
        return digest;
    }

    /** How far the stored stream is known to go, and in which timelines. */
    synchronized HistoryEnd end() {
        return end;
    }

    /** The last record that has been stored. It never waits for the place. */
    HistoryEnd lastStored() {
        return lastStored;
    }

    /** Those that the last {@link #reload} found in the stream. */
    synchronized List<Gap> holes() {
        return holes;
    }

    /** Stores a part that the manifest names already. */
    void mend(StreamCopier.Copy copy) throws IOException {
        requireUnchanged();
        place.write(Names.of(copy.name), copy.bytes);
        requireStored(Names.of(copy.name));
    }

    void append(StreamCopier.Copy copy) throws IOException {
        mend(copy);
        synchronized (this) {
            landmark = Names.of(copy.name);
            sequence = copy.name.lastSequence();
            timeNanos = copy.name.timeNanos();
            digest = copy.digest;
            awaitingOutput.put(sequence, timeNanos);
            save();
            end = new HistoryEnd(copy.timelines, sequence);
            lastStored = end;
        }
    }

    void storeSnapshot(long of, Path file) throws IOException {
        upload(Names.ofSnapshot(of), file);
    }

    void store(ChunkName chunk, Path file) throws IOException {
        upload(Names.of(chunk), file);
        synchronized (this) {
            chunks.add(chunk);
        }
    }

    private void upload(String name, Path file) throws IOException {
        requireStored(Manifest.NAME);
        place.upload(name, file);
        requireStored(name);
    }

    /** The records of that history whose output has not been stored. Oldest first. */
    synchronized List<Gap> lackingOutput(HistoryEnd history) {
        return new Gap(0, history.sequence())
                .withoutChunks(
                        chunks.stream().filter(chunk -> isOf(history, chunk)).toList());
    }

    /** A file that lies beyond the stream would be of another history if the venue were restored from here. */
    static boolean isOf(HistoryEnd history, ChunkName chunk) {
        long last = chunk.throughSequence();
        return last <= history.sequence() && history.timelines().idAt(last) == chunk.timelineId();
    }

    /** For when all the output that can be had is stored. The manifest will name its newest unbroken run. */
    synchronized void onOutputCopied(HistoryEnd history) {
        outputAfter = 0;
        outputThrough = history.sequence();
        for (Gap gap : lackingOutput(history)) {
            if (gap.through() == history.sequence()) {
                outputThrough = gap.after();
            } else {
                outputAfter = gap.through();
            }
        }
        awaitingOutput.headMap(outputThrough, true).clear();
    }

    /** For how long the stored stream goes on after the stored output has ended. */
    synchronized Duration outputLag() {
        return Duration.ofNanos(
                awaitingOutput.isEmpty()
                        ? 0
                        : timeNanos - awaitingOutput.firstEntry().getValue());
    }

    synchronized Manifest save() throws IOException {
        Manifest manifest = manifest();
        if (!written.equals(Optional.of(manifest))) {
            requireUnchanged();
            manifest.writeTo(place);
            written = Optional.of(manifest);
        }
        requireStored(Manifest.NAME);
        return manifest;
    }

    private synchronized Manifest manifest() {
        return new Manifest(
                Manifest.FORMAT,
                clusterId,
                sequencers,
                startsAfter,
                sequence,
                digest,
                timeNanos,
                outputAfter,
                outputThrough,
                clusterFile);
    }

    private synchronized void requireUnchanged() throws IOException {
        if (hasLostObjects || !Manifest.asWritten(place).equals(written)) {
            throw new PlaceChanged(place);
        }
    }

    private void requireStored(String name) throws IOException {
        if (!place.has(name) || !place.has(landmark)) {
            throw new PlaceChanged(place);
        }
    }
}
