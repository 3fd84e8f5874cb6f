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

/** Copies snapshots and kept output. Replicas offer only what is certified, and each file is checked before it is stored. */
final class FileCopier {
    private record Snapshot(long sequence, NodeConfig holder) {}

    private final Sources sources;
    private final Place place;
    private final Progress progress;

    FileCopier(Sources sources, Place place, Progress progress) {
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
        long newestCopied = Optional.ofNullable(Names.snapshots(place).floor(Long.MAX_VALUE))
                .orElse(0L);
        long end = progress.sequence();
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

    /** Throws if there are some, and none can be had. */
    private Optional<Stamp> copyFirstOf(List<Snapshot> snapshots) throws IOException {
        Path file = Files.createTempFile("meridian", ".snapshot");
        try {
            for (Snapshot snapshot : snapshots) {
                Optional<Stamp> stamp = download(snapshot, file);
                if (stamp.isPresent()) {
                    place.upload(Names.ofSnapshot(snapshot.sequence), file);
                    return stamp;
                }
            }
        } finally {
            Files.delete(file);
        }
        if (!snapshots.isEmpty()) {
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

    /** Takes the chunks of the snapshotter whose archive joins up with the backup's, or else reaches back furthest. */
    void copyOutput() throws IOException {
        record Run(NodeConfig holder, Deque<ChunkName> chunks) {}
        long copiedThrough = progress.outputThrough();
        List<Run> runs = new ArrayList<>();
        IOException failure = null;
        boolean heard = false;
        for (NodeConfig holder : sources.nodes(NodeRole.SNAPSHOTTER)) {
            try {
                runs.add(new Run(holder, newestChunks(holder, copiedThrough)));
                heard = true;
            } catch (IOException silent) {
                failure = new IOException("no snapshotter answers", silent);
            }
        }
        failure = heard ? null : failure;
        runs.removeIf(run -> run.chunks.isEmpty());
        runs.sort(Comparator.comparingLong(
                run -> Math.max(copiedThrough, run.chunks.getFirst().afterSequence())));
        for (Run run : runs) {
            try {
                for (ChunkName chunk : run.chunks) {
                    copy(run.holder, chunk);
                }
                return;
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    /** Oldest first, and with no gap between them. */
    private Deque<ChunkName> newestChunks(NodeConfig holder, long afterSequence) throws IOException {
        Deque<ChunkName> chunks = new ArrayDeque<>();
        for (long through = Long.MAX_VALUE;
                through > afterSequence;
                through = chunks.getFirst().afterSequence()) {
            Optional<ChunkName> chunk =
                    sources.await(sources.peers.newestChunk(holder, OutputKind.PRIVATE, afterSequence, through));
            if (chunk.isEmpty() || (!chunks.isEmpty() && chunk.get().throughSequence() < through)) {
                break;
            }
            chunks.addFirst(chunk.get());
        }
        return chunks;
    }

    private void copy(NodeConfig holder, ChunkName chunk) throws IOException {
        // One that lies beyond the stream would be of another history if the venue were restored from here.
        if (chunk.throughSequence() <= progress.outputThrough() || chunk.throughSequence() > progress.sequence()) {
            return;
        }
        Path file = Files.createTempFile("meridian", ".output");
        try {
            sources.download(
                    offset -> sources.peers.chunkPart(holder, OutputKind.PRIVATE, chunk.throughSequence(), offset),
                    file);
            if (!ChunkFiles.isSound(file, chunk)) {
                throw new IOException(holder.name() + " has sent a damaged " + Names.of(chunk));
            }
            place.upload(Names.of(chunk), file);
            progress.onOutput(chunk);
        } finally {
            Files.delete(file);
        }
    }
}
