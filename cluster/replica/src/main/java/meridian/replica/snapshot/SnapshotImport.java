package meridian.replica.snapshot;

import java.nio.file.Path;
import meridian.core.Core;
import meridian.core.snapshot.FrozenState;
import meridian.replica.lineage.Stamp;
import meridian.stream.block.Timelines;

/** Gives a replica that is not running a state which no record of its stream leads to, as after a migration. */
public final class SnapshotImport {
    private SnapshotImport() {}

    /**
     * Returns the file.
     *
     * @param digest the one that the stream's first block follows
     */
    public static Path write(Path nodeDirectory, Core core, long digest) {
        SnapshotStore store = new SnapshotStore(nodeDirectory.resolve("snapshots"));
        Stamp stamp = new Stamp(core.sequence(), digest, Timelines.NO_ID);
        try (FrozenState state = core.freeze()) {
            store.publish(store.writeDraft(state, stamp), core.sequence());
        }
        return store.file(core.sequence());
    }
}
