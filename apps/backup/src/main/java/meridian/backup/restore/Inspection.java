package meridian.backup.restore;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import meridian.backup.BackupException;
import meridian.backup.Manifest;
import meridian.backup.Names;
import meridian.backup.place.Place;
import meridian.core.Core;
import meridian.core.UnknownVersionException;
import meridian.protocol.OutputHandler;
import meridian.replica.archive.ChunkFiles;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.ChunkName;
import meridian.replica.snapshot.SnapshotStore;
import meridian.stream.block.Block;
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
    private final List<Stamp> stamps = new ArrayList<>();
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
        long newest = starts.last();
        long base = withHistory ? Objects.requireNonNullElse(starts.floor(retainFrom - 1), starts.first()) : newest;
        if (base != newest) {
            fetchSnapshot(base);
        }
        Core core = load(newest);
        Replay replay = new Replay(core);
        try (StreamImport files = staging.newStream()) {
            stream.read(base + 1, target, (block, chains) -> {
                checkStamps(block);
                if (block.lastSequence() > newest) {
                    replay.noteVotes(block);
                }
                if (staging.keepsFiles()) {
                    files.append(block);
                }
            });
        }
        stream.read(newest + 1, target, replay::apply);
        if (withHistory) {
            fetchOutput(base, core.control().storage().keepFromSecond());
        }
        return new Restored(core, base, digest, retainFrom, replay.provedThrough());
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

    private void fetchSnapshot(long sequence) throws IOException, Damage {
        if (sequence == 0) {
            stamps.add(Stamp.EMPTY);
            return;
        }
        try {
            place.download(Names.ofSnapshot(sequence), staging.snapshot(sequence));
            Stamp stamp = SnapshotStore.checkedStampOf(staging.snapshot(sequence));
            if (stamp.sequence() != sequence) {
                throw unusableSnapshot(sequence, "is of record " + stamp.sequence());
            }
            stamps.add(stamp);
        } catch (NoSuchFileException missing) {
            throw new Damage(sequence, Names.ofSnapshot(sequence) + " is missing");
        } catch (UncheckedIOException damaged) {
            throw unusableSnapshot(sequence, "is damaged");
        }
    }

    private Core load(long sequence) throws IOException, Damage {
        fetchSnapshot(sequence);
        try {
            return sequence == 0
                    ? new Core(OutputHandler.NOBODY)
                    : SnapshotStore.read(staging.snapshot(sequence), OutputHandler.NOBODY);
        } catch (UnknownVersionException e) {
            throw new BackupException(e.getMessage());
        } catch (UncheckedIOException e) {
            throw unusableSnapshot(sequence, "cannot be loaded (" + e.getCause().getMessage() + ")");
        }
    }

    private void checkStamps(Block block) throws Damage {
        for (Stamp stamp : stamps) {
            boolean differs = block.contains(stamp.sequence())
                    ? block.digest() != stamp.digest()
                    : block.firstSequence() == stamp.sequence() + 1 && block.previousDigest() != stamp.digest();
            if (differs) {
                throw unusableSnapshot(stamp.sequence(), "is of another history than the stream");
            }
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
    private void fetchOutput(long base, long keepFromSecond) throws IOException, Damage {
        long covered = manifest.map(Manifest::outputAfter).orElse(Long.MAX_VALUE);
        long needed = Math.min(base, manifest.map(Manifest::outputThrough).orElse(0L));
        for (ChunkName chunk : Names.chunks(place)) {
            boolean expired = chunk.second() < keepFromSecond && chunk.throughSequence() <= base;
            if (expired || chunk.afterSequence() <= covered) {
                covered = Math.max(covered, chunk.throughSequence());
            }
            if (!expired && chunk.throughSequence() < lastBlockStart) {
                fetchChunk(chunk, base);
            }
        }
        if (covered < needed) {
            throw new Damage(covered, "the responses and reports after record " + covered + " are missing");
        }
    }

    private void fetchChunk(ChunkName chunk, long base) throws IOException, Damage {
        Path file = staging.chunk(chunk);
        place.download(Names.of(chunk), file);
        if (!ChunkFiles.isSound(file, chunk)) {
            throw new Damage(
                    chunk.throughSequence(),
                    Names.of(chunk) + " is damaged"
                            + (chunk.afterSequence() < base
                                    ? ""
                                    : "; without that object, its output is made again from the stream"));
        }
        if (!staging.keepsFiles()) {
            Files.delete(file);
        }
    }
}
