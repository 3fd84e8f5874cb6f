package meridian.backup.take;

import java.io.IOException;
import java.util.Optional;
import meridian.backup.BackupException;
import meridian.backup.Manifest;
import meridian.backup.Names;
import meridian.backup.place.Place;
import meridian.platform.config.ClusterId;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.ChunkName;

/** What has been stored so far, which becomes the manifest. Any thread may call. */
final class Progress {
    private final Place place;
    private final long clusterId;
    private boolean begun;
    private long startsAfter;
    private long sequence;
    private long digest;
    private long timeNanos;
    private long outputAfter;
    private long outputThrough;

    /** Goes on from the backup that is there, if there is one. */
    Progress(Place place, long clusterId) throws IOException {
        this.place = place;
        this.clusterId = clusterId;
        reload();
    }

    /** For after a failure, since a write that seemed to fail may have taken effect. */
    void reload() throws IOException {
        Optional<Manifest> found = Manifest.in(place);
        if (found.isPresent()) {
            resume(found.get());
        } else if (!Names.parts(place).isEmpty()) {
            throw new BackupException(
                    place + " holds a backup whose manifest is missing or damaged. Begin a new one in another place");
        }
    }

    private synchronized void resume(Manifest manifest) {
        if (manifest.clusterId() != clusterId) {
            throw new BackupException(place + " holds a backup of cluster " + ClusterId.text(manifest.clusterId())
                    + ", and this is " + ClusterId.text(clusterId) + ". Give each cluster a place of its own");
        }
        begun = manifest.sequence() > manifest.startsAfter();
        startsAfter = manifest.startsAfter();
        sequence = manifest.sequence();
        digest = manifest.digest();
        timeNanos = manifest.timeNanos();
        if (manifest.outputThrough() > outputThrough) { // The thread that copies output may be further.
            outputAfter = manifest.outputAfter();
            outputThrough = manifest.outputThrough();
        }
    }

    /** Whether any of the stream has been stored. Until then the backup may begin again from a later snapshot. */
    synchronized boolean hasBegun() {
        return begun;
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

    synchronized long outputThrough() {
        return outputThrough;
    }

    synchronized void onStream(Names.Part part, long lastDigest) {
        begun = true;
        sequence = part.lastSequence();
        timeNanos = part.timeNanos();
        digest = lastDigest;
    }

    synchronized void onOutput(ChunkName chunk) {
        if (chunk.afterSequence() > outputThrough) {
            outputAfter = chunk.afterSequence();
        }
        outputThrough = chunk.throughSequence();
    }

    /** For one thread at a time. */
    Manifest save(String clusterFile) throws IOException {
        Manifest manifest;
        synchronized (this) {
            manifest = new Manifest(
                    Manifest.FORMAT,
                    clusterId,
                    startsAfter,
                    sequence,
                    digest,
                    timeNanos,
                    outputAfter,
                    outputThrough,
                    clusterFile);
        }
        manifest.writeTo(place);
        return manifest;
    }
}
