package meridian.backup.restore;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import meridian.backup.BackupException;
import meridian.backup.Manifest;
import meridian.backup.Names;
import meridian.backup.place.Place;
import meridian.core.Core;
import meridian.core.UnknownVersionException;
import meridian.platform.Setting;
import meridian.protocol.OutputHandler;
import meridian.replica.archive.ChunkFiles;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.ChunkName;
import meridian.replica.snapshot.SnapshotStore;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamImport;

/**
 * Reads and checks all that a restore up to one record needs: the history that the venue then kept, the snapshot from which that
 * begins, the newest snapshot, and the kept output.
 */
final class Inspection {
    private final Place place;
    private final Optional<Manifest> manifest;
    private final StoredStream stream;
    private final Staging staging;
    private final long target;
    private long lastBlockStart;
    private long digest;
    private long retainFrom;

    Inspection(Place place, Optional<Manifest> manifest, StoredStream stream, Staging staging, long target) {
        this.place = place;
        this.manifest = manifest;
        this.stream = stream;
        this.staging = staging;
        this.target = target;
    }

    /** @param withHistory if not, it needs nothing from before the newest snapshot */
    Restored run(boolean withHistory) throws IOException, Damage {
        stream.read(target, target, (block, chains) -> onLastBlock(block));
        NavigableSet<Long> starts = starts();
        long newest = fetchNewestOf(starts);
        NavigableSet<Long> bases = starts.headSet(Math.max(starts.first(), retainFrom - 1), true);
        long base = withHistory && newest > bases.last() ? fetchNewestOf(bases) : newest;
        Core core = load(newest);
        Replay replay = new Replay(core);
        try (StreamImport files = staging.newStream()) {
            stream.read(base + 1, target, (block, chains) -> {
                if (block.lastSequence() > newest) {
                    replay.noteVotes(block);
                }
                if (staging.keepsFiles()) {
                    files.append(block);
                }
            });
        }
        stream.read(newest + 1, target, replay::apply);
        // The venue may have released more, for the sake of a snapshot that the backup lacks.
        Restored restored = new Restored(
                core, base, digest, Math.min(retainFrom, base + 1), replay.provedThrough(), Optional.empty());
        if (withHistory) {
            return fetchOutput(base, core.control().storage().keepFromSecond(), restored.timelines())
                    .map(restored::passingOver)
                    .orElse(restored);
        }
        return restored;
    }

    private void onLastBlock(Block block) throws Damage {
        lastBlockStart = block.firstSequence();
        digest = block.digest();
        retainFrom = block.retainFrom();
        if (manifest.isPresent()
                && manifest.get().sequence() == target
                && manifest.get().digest() != digest) {
            throw new Damage(0, "the stream is not the one that the manifest names");
        }
    }

    /** The snapshots that a restore can start from, with 0 for the empty venue. The last block may be cut, so none in it will do. */
    private NavigableSet<Long> starts() throws IOException, Damage {
        NavigableSet<Long> starts = new TreeSet<>(Names.snapshots(place));
        if (manifest.isPresent()) {
            starts.headSet(manifest.get().startsAfter()).clear();
            starts.add(manifest.get().startsAfter());
        } else if (stream.firstSequence() == 1) {
            starts.add(0L);
        }
        NavigableSet<Long> before = starts.headSet(lastBlockStart, false);
        if (before.isEmpty()) {
            throw new Damage(0, "it has no snapshot from before record " + lastBlockStart);
        }
        return before;
    }

    /** It passes over those of an abandoned history, which release 0.4.0 could store. */
    private long fetchNewestOf(NavigableSet<Long> starts) throws IOException, Damage {
        for (long start : starts.descendingSet()) {
            if (start == 0 || leadsOn(fetchSnapshot(start))) {
                return start;
            }
            Files.delete(staging.snapshot(start));
        }
        throw unusableSnapshot(starts.first(), "is of another history than the stream");
    }

    private boolean leadsOn(Stamp snapshot) throws IOException, Damage {
        return !snapshot.isContradictedBy(stream.blockWith(snapshot.sequence() + 1));
    }

    private Stamp fetchSnapshot(long sequence) throws IOException, Damage {
        if (!place.has(Names.ofSnapshot(sequence))) {
            throw new Damage(sequence, Names.ofSnapshot(sequence) + " is missing");
        }
        Path file = staging.snapshot(sequence);
        place.download(Names.ofSnapshot(sequence), file);
        try {
            Stamp stamp = SnapshotStore.checkedStampOf(file);
            if (stamp.sequence() != sequence) {
                throw unusableSnapshot(sequence, "is of record " + stamp.sequence());
            }
            return stamp;
        } catch (UncheckedIOException damaged) {
            rethrowIfLocal(damaged);
            throw unusableSnapshot(sequence, "is damaged");
        }
    }

    /** A fetched file that cannot be opened is no fault of the backup's. */
    private static void rethrowIfLocal(UncheckedIOException failure) throws FileSystemException {
        if (failure.getCause() instanceof FileSystemException local) {
            throw local;
        }
    }

    private Core load(long sequence) throws IOException, Damage {
        try {
            return sequence == 0
                    ? new Core(OutputHandler.NOBODY)
                    : SnapshotStore.read(staging.snapshot(sequence), OutputHandler.NOBODY);
        } catch (UnknownVersionException e) {
            throw new BackupException(e.getMessage());
        } catch (UncheckedIOException e) {
            rethrowIfLocal(e);
            throw unusableSnapshot(sequence, "cannot be loaded (" + e.getCause().getMessage() + ")");
        }
    }

    private Damage unusableSnapshot(long sequence, String why) {
        boolean isFirst = manifest.isEmpty() || sequence == manifest.get().startsAfter();
        return new Damage(
                sequence,
                Names.ofSnapshot(sequence) + " " + why
                        + (isFirst ? "" : "; without that object, a restore starts from the snapshot before it"));
    }

    /** Snapshotters make again whatever is missing after the first snapshot. What is missing before it would be lost. */
    private Optional<String> fetchOutput(long base, long keepFromSecond, Timelines timelines)
            throws IOException, Damage {
        long covered = manifest.map(Manifest::outputAfter).orElse(Long.MAX_VALUE);
        long needed = Math.min(base, manifest.map(Manifest::outputThrough).orElse(0L));
        List<ChunkName> required = new ArrayList<>();
        List<ChunkName> older = new ArrayList<>();
        for (ChunkName chunk : Names.chunks(place)) {
            if (timelines.idAt(chunk.throughSequence()) != chunk.timelineId() && chunk.throughSequence() <= target) {
                continue;
            }
            boolean expired = chunk.second() < keepFromSecond && chunk.throughSequence() <= base;
            if (expired || chunk.afterSequence() <= covered) {
                covered = Math.max(covered, chunk.throughSequence());
            }
            if (expired) {
                older.add(chunk);
            } else if (chunk.throughSequence() < lastBlockStart) {
                required.add(chunk);
                if (!fetchIfSound(chunk)) {
                    String advice = chunk.afterSequence() < base
                            ? ""
                            : "; without that object, its output is made again from the stream";
                    throw new Damage(chunk.throughSequence(), Names.of(chunk) + " is damaged" + advice);
                }
            }
        }
        if (covered < needed) {
            throw new Damage(covered, "the responses and reports after record " + covered + " are missing");
        }
        return fetchWhileThereIsRoom(older, required, base);
    }

    /** An archive keeps output beyond the retention period until it needs the room. Returns the damaged object at which it stopped, if any. */
    private Optional<String> fetchWhileThereIsRoom(List<ChunkName> older, List<ChunkName> required, long base)
            throws IOException {
        long archiveMegabytes = manifest.isPresent()
                ? manifest.get().cluster().get(Setting.OUTPUT_ARCHIVE_MB)
                : Setting.OUTPUT_ARCHIVE_MB.defaultValue();
        long room = (archiveMegabytes << 20)
                - required.stream().mapToLong(ChunkName::bytes).sum();
        long after = required.stream().mapToLong(ChunkName::afterSequence).reduce(base, Math::min);
        older.sort(Comparator.comparingLong(ChunkName::throughSequence).reversed());
        for (ChunkName chunk : older) {
            if (room > 0 && chunk.afterSequence() < after && after <= chunk.throughSequence()) {
                if (!fetchIfSound(chunk)) {
                    return Optional.of(Names.of(chunk));
                }
                room -= chunk.bytes();
                after = chunk.afterSequence();
            }
        }
        return Optional.empty();
    }

    private boolean fetchIfSound(ChunkName chunk) throws IOException {
        Path file = staging.chunk(chunk);
        place.download(Names.of(chunk), file);
        boolean sound = ChunkFiles.isSound(file, chunk);
        if (!sound || !staging.keepsFiles()) {
            Files.delete(file);
        }
        return sound;
    }
}
