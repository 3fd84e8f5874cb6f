package meridian.backup.take;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import meridian.backup.BackupException;
import meridian.backup.Manifest;
import meridian.backup.Names;
import meridian.backup.place.Place;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterId;
import meridian.replica.lineage.Stamp;
import meridian.replica.peer.ChunkName;

/** What has been stored so far, which becomes the manifest. Any thread may call. */
final class Progress {
    private final Place place;
    private final long clusterId;
    private final List<String> sequencers;
    private boolean begun;
    private long startsAfter;
    private long sequence;
    private long digest;
    private long timeNanos;
    private long outputAfter;
    private long outputThrough;

    /** Goes on from the backup that is there, if there is one. */
    Progress(Place place, ClusterConfig cluster) throws IOException {
        this.place = place;
        clusterId = cluster.id();
        sequencers = cluster.nodes().stream()
                .filter(node -> node.has(NodeRole.SEQUENCER))
                .map(node -> node.host() + ":" + node.port())
                .toList();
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
        if (!manifest.sequencers().isEmpty() && Collections.disjoint(manifest.sequencers(), sequencers)) {
            throw new BackupException(place + " holds a backup of the venue whose sequencers are at "
                    + manifest.sequencers() + ", and this one's are at " + sequencers
                    + ". Give a copy, or a venue that has moved, a place of its own");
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
                    sequencers,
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
