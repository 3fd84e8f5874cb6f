package meridian.backup.take;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import meridian.backup.Names;
import meridian.backup.place.Place;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.replica.archive.ChunkFiles;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.ChunkName;
import meridian.replica.peer.OutputKind;
import meridian.replica.snapshot.SnapshotStore;
import meridian.stream.block.HistoryEnd;

/** Copies snapshots and kept output. Replicas offer only what is certified, and each file is checked before it is stored. */
final class FileCopier {
    private record Snapshot(long sequence, NodeConfig holder) {}

    private final Sources sources;
    private final Place place;
    private final Progress progress;
    private final HistoryEnd history;

    /** @param history only files of this are copied, since a snapshotter may have outlived its site */
    FileCopier(Sources sources, Place place, Progress progress, HistoryEnd history) {
        this.history = history;
        this.sources = sources;
        this.place = place;
        this.progress = progress;
    }

    /** The state from which the longest stream can still be had. */
    Stamp copyOldestSnapshotAtOrAfter(long sequence) throws IOException {
        return copyFirstOf(offered(held -> held >= sequence))
                .orElseThrow(() ->
                        new IOException("no snapshotter that answers has a snapshot from record " + sequence + " on"));
    }

    /** Returns whether there was a newer one than the backup has. It may not lie beyond the backup's stream. */
    boolean copyNewestSnapshot() throws IOException {
        long end = history.sequence();
        long newestCopied =
                Optional.ofNullable(Names.snapshots(place).floor(end)).orElse(0L);
        List<Snapshot> newer = offered(held -> held > newestCopied && held <= end);
        newer.sort(Comparator.comparingLong(Snapshot::sequence).reversed());
        return copyFirstOf(newer).isPresent();
    }

    /** Oldest first. */
    private List<Snapshot> offered(LongPredicate wanted) throws IOException {
        List<Snapshot> offered = new ArrayList<>();
        for (NodeConfig holder : sources.nodes(NodeRole.SNAPSHOTTER)) {
            long[] held = sources.await(sources.peers.snapshots(holder).exceptionally(silent -> new long[0]));
            LongStream.of(held).filter(wanted).forEach(sequence -> offered.add(new Snapshot(sequence, holder)));
        }
        offered.sort(Comparator.comparingLong(Snapshot::sequence));
        return offered;
    }

    /** Throws if there may be some of this history, and none can be had. */
    private Optional<Stamp> copyFirstOf(List<Snapshot> snapshots) throws IOException {
        Path file = Files.createTempFile("meridian", ".snapshot");
        boolean anyFailed = false;
        try {
            for (Snapshot snapshot : snapshots) {
                Optional<Stamp> stamp = download(snapshot, file);
                anyFailed |= stamp.isEmpty();
                if (stamp.isPresent() && !stamp.get().isForeignTo(history.timelines())) {
                    progress.storeSnapshot(snapshot.sequence, file);
                    return stamp;
                }
            }
        } finally {
            Files.delete(file);
        }
        if (anyFailed) {
            throw new IOException("no snapshotter has sent a sound snapshot");
        }
        return Optional.empty();
    }

    private Optional<Stamp> download(Snapshot snapshot, Path file) {
        try {
            sources.download(offset -> sources.peers.snapshotPart(snapshot.holder, snapshot.sequence, offset), file);
            return Optional.of(SnapshotStore.checkedStampOf(file))
                    .filter(stamp -> stamp.sequence() == snapshot.sequence);
        } catch (IOException | UncheckedIOException retiredOrDamaged) {
            return Optional.empty();
        }
    }

    /** Each snapshotter in turn is asked for whatever is still lacking. */
    void copyOutput() throws IOException {
        IOException failure = null;
        boolean heard = sources.nodes(NodeRole.SNAPSHOTTER).isEmpty();
        for (NodeConfig holder : sources.nodes(NodeRole.SNAPSHOTTER)) {
            List<ChunkName> wanted = new ArrayList<>();
            try {
                for (Gap gap : progress.lackingOutput(history)) {
                    wanted.addAll(chunksFor(gap, holder));
                }
                heard = true;
            } catch (IOException silent) {
                continue;
            }
            try {
                for (ChunkName chunk : wanted) {
                    copy(holder, chunk);
                }
                failure = wanted.isEmpty() ? failure : null;
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        } else if (!heard) {
            throw new IOException("no snapshotter answers");
        }
        progress.onOutputCopied(history);
    }

    /** Oldest first. */
    private Deque<ChunkName> chunksFor(Gap gap, NodeConfig holder) throws IOException {
        Deque<ChunkName> chunks = new ArrayDeque<>();
        for (long through = gap.through(); through > gap.after(); ) {
            Optional<ChunkName> found =
                    sources.await(sources.peers.newestChunk(holder, OutputKind.PRIVATE, gap.after(), through));
            found.filter(chunk -> Progress.isOf(history, chunk)).ifPresent(chunks::addFirst);
            through = found.map(ChunkName::afterSequence).orElse(gap.after());
        }
        return chunks;
    }

    private void copy(NodeConfig holder, ChunkName chunk) throws IOException {
        Path file = Files.createTempFile("meridian", ".output");
        try {
            sources.download(
                    offset -> sources.peers.chunkPart(holder, OutputKind.PRIVATE, chunk.throughSequence(), offset),
                    file);
            if (!ChunkFiles.isSound(file, chunk)) {
                throw new IOException(holder.name() + " has sent a damaged " + Names.of(chunk));
            }
            progress.store(chunk, file);
        } finally {
            Files.delete(file);
        }
    }
}
