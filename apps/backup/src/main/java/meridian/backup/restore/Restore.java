package meridian.backup.restore;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import meridian.backup.BackupException;
import meridian.backup.Contents;
import meridian.backup.Manifest;
import meridian.backup.place.Place;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;

/** A backup that is to be checked or restored. It is never changed. */
public final class Restore {
    private final Place place;
    private final Optional<Manifest> manifest;
    private final StoredStream stream;
    private final boolean withHistory;

    /** @param withHistory if not, only the newest snapshot and the records after it are read */
    public Restore(Place place, boolean withHistory) throws IOException {
        this.place = place;
        this.withHistory = withHistory;
        Contents contents = Contents.of(place);
        manifest = contents.manifest();
        stream = new StoredStream(place, contents.parts());
        if (manifest.map(found -> found.sequence() == found.startsAfter()).orElse(stream.lastSequence() == 0)) {
            throw new BackupException(place + " holds no backup");
        }
    }

    /** Empty if it is missing or damaged. */
    public Optional<Manifest> manifest() {
        return manifest;
    }

    public long end() throws IOException {
        if (manifest.isEmpty()) {
            throw refusal(
                    0,
                    new Damage(
                            stream.lastSequence(),
                            "its manifest is missing or damaged, so nobody knows where it ends"));
        }
        return manifest.get().sequence();
    }

    /** The last record at or before that venue time. */
    public long sequenceAt(long timeNanos) throws IOException {
        long end = end();
        long endNanos = manifest.orElseThrow().timeNanos();
        if (timeNanos > endNanos) {
            throw new BackupException(
                    "the backup ends at " + Instant.EPOCH.plusNanos(endNanos) + ", with record " + end);
        }
        try {
            long sequence = timeNanos == endNanos
                    ? end
                    : stream.lastSequenceAt(timeNanos, manifest.get().startsAfter());
            if (sequence == 0) {
                throw new BackupException("the backup begins after " + Instant.EPOCH.plusNanos(timeNanos));
            }
            return sequence;
        } catch (Damage damage) {
            throw refusal(0, damage);
        }
    }

    /** Checks all that a restore up to that record would use. */
    public Restored verify(long target) throws IOException {
        try (Staging staging = Staging.forChecking()) {
            return inspect(target, staging);
        }
    }

    /** Fills the empty directories of these nodes, after everything has been checked. */
    public Restored into(ClusterConfig cluster, List<NodeConfig> nodes, long target) throws IOException {
        try (NodeFiles files = new NodeFiles(cluster, nodes)) {
            files.claim();
            try (Staging staging = files.newStaging()) {
                Restored restored = inspect(target, staging);
                files.write(restored, staging);
                return restored;
            } catch (BackupException refusal) {
                files.giveUp();
                throw refusal;
            }
        }
    }

    private Restored inspect(long target, Staging staging) throws IOException {
        long first = manifest.map(found -> found.startsAfter() + 1).orElse(stream.firstSequence());
        long last = manifest.map(Manifest::sequence).orElse(stream.lastSequence());
        if (target < first || target > last) {
            throw new BackupException(
                    "the backup has the records from " + first + " to " + last + ", and not " + target);
        }
        try {
            return new Inspection(place, manifest, stream, staging, target).run(withHistory);
        } catch (Damage damage) {
            throw refusal(target, damage);
        }
    }

    /** Names only what it has tried, since an earlier record may need other objects, and those may be damaged too. */
    private BackupException refusal(long target, Damage damage) throws IOException {
        long good = damage.limit;
        for (Damage next; good > 0 && (next = damageUpTo(good, withHistory)) != null; ) {
            good = Math.min(next.limit, good - 1);
        }
        String without = target > 0 && withHistory && damageUpTo(target, false) == null
                ? " With --without-history it can be restored up to record " + target + "."
                : "";
        return new BackupException("the backup in " + place + " is damaged or incomplete: " + damage.getMessage() + ". "
                + (good > 0 ? "The last good record is " + good + "." : "No record is good with all its history.")
                + without);
    }

    /** Null if there is none. */
    private Damage damageUpTo(long target, boolean history) throws IOException {
        try (Staging staging = Staging.forChecking()) {
            new Inspection(place, manifest, stream, staging, target).run(history);
            return null;
        } catch (Damage damage) {
            return damage;
        }
    }
}
