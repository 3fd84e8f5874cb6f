package meridian.migration;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.core.view.Conservation;
import meridian.migration.format6.OldHistory;
import meridian.migration.format6.OldNode;
import meridian.migration.format6.OldRelease;
import meridian.migration.format6.OldStamp;
import meridian.migration.format6.OldStream;
import meridian.migration.format6.OldVenue;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.OutputHandler;
import meridian.replica.archive.ArchiveImport;
import meridian.replica.snapshot.SnapshotImport;
import meridian.replica.snapshot.SnapshotStore;
import meridian.sequencer.apply.InitialFiles;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.numbering.SessionNumbers;
import meridian.stream.log.EmptyStream;
import meridian.stream.log.StreamLog;

/** Writes each node's files in the present format, beside its old ones, and checks them by reading them back. */
final class NewFiles {
    private final ClusterConfig cluster;
    private final OldHistory history;
    private final Path shared;
    private final Consumer<String> progress;
    private final NumberingState start;

    /** @param shared an empty directory, for what several nodes get copies of */
    NewFiles(ClusterConfig cluster, OldHistory history, Path shared, Consumer<String> progress) {
        this.cluster = cluster;
        this.history = history;
        this.shared = shared;
        this.progress = progress;
        OldStamp end = history.end();
        start = SessionNumbers.stateOf(history.sessions(), end.sequence(), end.digest(), end.timeNanos());
    }

    /** Makes the snapshot and the output archive. */
    void carryOver(OldRelease release, List<OldNode> nodes) throws IOException {
        ArchiveImport archive = new ArchiveImport(ofSnapshotters(), TimeUnit.NANOSECONDS.toSeconds(start.timeNanos()));
        OutputSteps output = new OutputSteps(archive, start.sequence(), start.digest());
        OldVenue venue = OldVenue.replay(release, nodes, history, output);
        venue.warnings().forEach(progress);
        if (archive.messagesReadBack() != output.messages()) {
            throw failedCheck(output.messages() + " kept messages have become " + archive.messagesReadBack());
        }
        Tables state = venue.tables();
        StateSteps.apply(state);
        StateSteps.setRetention(state, cluster.get(Setting.INITIAL_RETENTION_S));
        Path snapshot =
                SnapshotImport.write(ofReplicas(), Core.of(state, venue.chain(), OutputHandler.NOBODY), start.digest());
        check(state, SnapshotStore.read(snapshot, OutputHandler.NOBODY));
        progress.accept("Checked "
                + Stream.of("account", "balance", "position", "order", "session", "transfer")
                        .map(table -> state.get(table).rows().size() + " " + table + "s")
                        .collect(Collectors.joining(", "))
                + " and " + output.messages() + " kept messages.");
    }

    /** Today's core must hold exactly the state that it was given, and its money must add up. */
    static void check(Tables expected, Core loaded) {
        loaded.verify();
        Tables found = new Tables();
        loaded.writeTables(found);
        expected.differenceFrom(found).ifPresent(difference -> {
            throw failedCheck(difference);
        });
        for (Table.Row asset : expected.get("asset").rows()) {
            Conservation sums = loaded.conservation((int) asset.key());
            if (!sums.holds()) {
                throw failedCheck("asset " + asset.key() + " does not add up: " + sums);
            }
        }
    }

    /** For after {@link #carryOver}. */
    void write(NodeConfig node, OldNode old, Path directory) throws IOException {
        boolean votes = history.voters().contains(node.id());
        if (votes) {
            NumberingState saved = InitialFiles.write(directory, cluster, history.voters(), start);
            if (saved.sequence() != start.sequence() || !Arrays.equals(saved.sessions(), start.sessions())) {
                throw failedCheck("the checkpoint of " + node.name() + " has other numbers");
            }
        }
        if (votes || node.has(NodeRole.RELAY)) {
            EmptyStream.write(StreamLog.directoryIn(directory), start.sequence(), start.digest());
        }
        if (old.keepsTheStream()) {
            history.writeEnd(old.directory(), directory.resolve(OldStream.END));
        }
        if (node.isReplica()) {
            FileTrees.copy(ofReplicas(), directory);
        }
        if (node.has(NodeRole.SNAPSHOTTER)) {
            FileTrees.copy(ofSnapshotters(), directory);
        }
    }

    private Path ofReplicas() {
        return shared.resolve("replica");
    }

    private Path ofSnapshotters() {
        return shared.resolve("snapshotter");
    }

    private static MigrationException failedCheck(String what) {
        return new MigrationException("the new files failed their check, so nothing was switched: " + what);
    }
}
