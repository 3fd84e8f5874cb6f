package meridian.replica.snapshot;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.replica.snapshot.SnapshotSources.Copy;

/**
 * Which snapshots some nodes hold.
 *
 * @param silent those that were asked and did not answer, and so may hold more
 */
record Survey(List<Copy> copies, List<NodeConfig> silent) {
    Survey and(Survey other) {
        return new Survey(
                Stream.concat(copies.stream(), other.copies.stream()).toList(),
                Stream.concat(silent.stream(), other.silent.stream()).toList());
    }

    /** 0 if there is none, which stands for the empty venue. */
    long newest() {
        return copies.stream().mapToLong(Copy::sequence).max().orElse(0);
    }

    long newestAt(NodeConfig holder) {
        return copies.stream()
                .filter(copy -> copy.holder().id() == holder.id())
                .mapToLong(Copy::sequence)
                .max()
                .orElse(0);
    }

    boolean foundNoneAtASnapshotter() {
        return copies.stream().noneMatch(copy -> copy.holder().has(NodeRole.SNAPSHOTTER));
    }

    /** The oldest that the stream reaches back to, if it begins at this number. */
    OptionalLong earliestStart(long oldestRecord) {
        return copies.stream()
                .mapToLong(Copy::sequence)
                .filter(sequence -> sequence + 1 >= oldestRecord)
                .min();
    }

    /** Whether a replica with nothing could start, if the stream begins at this number. */
    boolean offersStart(long oldestRecord) {
        return newest() + 1 >= oldestRecord;
    }
}
