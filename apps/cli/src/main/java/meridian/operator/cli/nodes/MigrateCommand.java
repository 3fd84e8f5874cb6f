package meridian.operator.cli.nodes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import meridian.migration.Migration;
import meridian.migration.MigrationException;
import meridian.migration.NodeDirectory;
import meridian.migration.format6.OldRelease;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.local.StartRecords;
import meridian.platform.disk.DataFormat;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "migrate",
        description = {
            "Carry a stopped cluster's data from format 6 to this release's. Run it again to resume.",
            "The old files stay in each node's directory, under format-6. For nodes on several machines, see docs/runbooks/migration.md."
        })
public final class MigrateCommand extends ClusterCommand {
    @Option(
            names = "--old-release",
            paramLabel = "DIR",
            description = "The release that wrote the data, unpacked or built. Default: the one that 'up' last ran.")
    private Path oldRelease;

    @Option(
            names = "--copies",
            paramLabel = "DIR",
            description = "Only prepare the new files, in copies of the nodes' directories that are at DIR/NAME.")
    private Path copies;

    @Option(
            names = "--node-directory",
            paramLabel = "DIR",
            description =
                    "Only switch this directory to the prepared files that have been copied into it, or with --undo, back.")
    private Path nodeDirectory;

    @Option(
            names = "--undo",
            description = "Go back to the old files, for the old release. Refused once this release has run.")
    private boolean undo;

    @Override
    public Integer call() {
        if (copies != null && (undo || nodeDirectory != null)) {
            throw new OperatorException(
                    "--copies switches nothing, so it goes with neither --undo nor --node-directory");
        }
        try {
            if (nodeDirectory != null) {
                switchOneNode();
            } else if (copies != null) {
                prepareCopies();
            } else {
                migrateInPlace();
            }
            return 0;
        } catch (MigrationException e) {
            throw new OperatorException(e.getMessage(), e);
        } catch (IOException | UncheckedIOException e) {
            throw new OperatorException(
                    "a file could not be read or written: " + e + ". Mend that, and run this again", e);
        }
    }

    private void migrateInPlace() throws IOException {
        Migration migration = Migration.inPlace(target.existingFile(), out()::println);
        StartRecords starts = new StartRecords(target.file());
        starts.requireNoneRunning();
        if (undo) {
            migration.undo();
            starts.forget();
            out().println("The cluster is in data format 6. Start it with the old release.");
        } else {
            boolean migrated = migration.run(() -> openOldRelease(starts.release()));
            starts.forget();
            out().println(
                            migrated
                                    ? "The cluster is migrated. Its old files are in each node's " + NodeDirectory.OLD
                                            + " directory."
                                    : "The cluster is in this release's format already.");
        }
    }

    private void prepareCopies() throws IOException {
        Path directory = copies.toAbsolutePath().normalize();
        Path clusterFile = Migration.ofCopies(target.existingFile(), directory, out()::println)
                .prepare(() -> openOldRelease(Optional.empty()));
        out().println("The new files are prepared, and nothing has been switched. For each node:");
        out().println("  copy " + directory.resolve("NAME").resolve(DataFormat.MIGRATING) + " into its own directory");
        out().println("  run 'meridian migrate --node-directory DIR' there");
        out().println("Then install " + clusterFile + " as the cluster file on every machine.");
    }

    private void switchOneNode() throws IOException {
        if (!Files.isDirectory(nodeDirectory)) {
            throw new OperatorException(nodeDirectory + " is not a directory");
        }
        NodeDirectory directory =
                new NodeDirectory(nodeDirectory.toAbsolutePath().normalize());
        if (undo) {
            directory.switchBack().ifPresent(aside -> out().println("Newer files are kept in " + aside));
            out().println(nodeDirectory + " is as the old release left it.");
        } else {
            String node = directory.switchToNew().map(name -> ", as " + name).orElse("");
            out().println(nodeDirectory + " is in this release's format" + node + ".");
        }
    }

    private OldRelease openOldRelease(Optional<Path> lastRun) throws IOException {
        return OldRelease.at(
                Optional.ofNullable(oldRelease)
                        .or(() -> lastRun)
                        .orElseThrow(
                                () -> new MigrationException(
                                        "old records must be executed by the release that wrote them. Name its directory with --old-release")));
    }
}
