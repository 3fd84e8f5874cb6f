package meridian.operator.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import meridian.backup.Manifest;
import meridian.backup.place.Place;
import meridian.backup.restore.LocalCopy;
import meridian.backup.restore.Restore;
import meridian.backup.restore.Restored;
import meridian.core.admin.Holds;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cli.history.Period;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.Passwords;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterId;
import meridian.platform.config.ConfigException;
import meridian.platform.config.DatabaseFile;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = {
            "Make a cluster from a backup, or check a backup. It starts nothing.",
            "With a cluster file it fills the nodes' empty directories. Without one it makes a local cluster. See docs/backups.md."
        })
public final class RestoreCommand extends ClusterCommand {
    @Option(
            names = "--from",
            required = true,
            paramLabel = "PLACE",
            description = "A directory, or s3://BUCKET/PREFIX.")
    private String from;

    @ArgGroup
    private End end = new End();

    private static final class End {
        @Option(
                names = "--sequence",
                paramLabel = "N",
                description = "The last record to keep. Default: the last in the backup.")
        private Long sequence;

        @Option(
                names = "--time",
                paramLabel = "TIME",
                converter = Period.Moment.class,
                description =
                        "Keep the records up to this venue time, such as 2027-01-08T09:30:00, in UTC unless it has an offset.")
        private Long timeNanos;
    }

    @Option(names = "--verify", description = "Only check all that the restore would use.")
    private boolean verify;

    @Option(
            names = "--nodes",
            split = ",",
            paramLabel = "NAME",
            description = "Only these nodes of the cluster file. It needs --sequence, so that all machines end alike.")
    private List<String> names;

    // Restores a backup whose older objects are damaged, and copies less; that gain was not measured. It is off because
    // clients can then resume from no earlier number. Give it only if a whole restore fails (journal/670).
    @Option(
            names = "--without-history",
            description =
                    "Use only the newest snapshot and what follows. Earlier records, responses and reports are lost.")
    private boolean withoutHistory;

    @Override
    public Integer call() {
        if (names != null && (verify || end.sequence == null)) {
            throw new OperatorException("--nodes needs --sequence, and does not go with --verify");
        }
        try (Place place = Place.named(from, System.getenv())) {
            Restore backup = new Restore(place, !withoutHistory);
            long last = end.sequence != null
                    ? end.sequence
                    : end.timeNanos != null ? backup.sequenceAt(end.timeNanos) : backup.end();
            if (verify) {
                check(backup, last);
            } else if (Files.exists(target.file()) || names != null) {
                fillDirectories(backup, last);
            } else {
                makeLocalCluster(backup, last);
            }
            return 0;
        } catch (IOException e) {
            throw new OperatorException("nothing was restored or checked: " + Failures.describe(e), e);
        }
    }

    /** It goes by the cluster file that a restore would use. */
    private void check(Restore backup, long last) throws IOException {
        Restored restored = backup.verify(last);
        describe("The backup is sound", restored);
        if (backup.manifest().isPresent()) {
            Manifest manifest = backup.manifest().get();
            Optional<ClusterConfig> own = ownClusterFile().filter(cluster -> cluster.id() == manifest.clusterId());
            restored.whyNotIn(own.isPresent() ? own.get() : manifest.cluster()).ifPresent(why -> {
                throw new OperatorException(
                        "a restore with " + (own.isPresent() ? target.file() : "the backup's cluster file")
                                + " would be refused: " + why);
            });
        }
    }

    /** A backup can be checked by somebody who has no cluster file, or may not read it. */
    private Optional<ClusterConfig> ownClusterFile() {
        try {
            return Optional.of(ClusterFile.read(target.file()));
        } catch (ConfigException unusable) {
            return Optional.empty();
        }
    }

    private void fillDirectories(Restore backup, long last) throws IOException {
        Cluster cluster = target.cluster();
        long id = backup.manifest()
                .map(Manifest::clusterId)
                .orElse(cluster.config().id());
        if (cluster.config().id() != id || id == ClusterConfig.NOT_FOUNDED) {
            throw new OperatorException(target.file() + " is not that of the backup's cluster. If it is to be, give it "
                    + (id == ClusterConfig.NOT_FOUNDED ? "that cluster's ID" : "the line " + ClusterId.line(id)));
        }
        List<NodeConfig> nodes = names == null
                ? cluster.config().nodes()
                : names.stream().distinct().map(cluster::node).toList();
        if (names == null && nodes.stream().map(NodeConfig::host).distinct().count() > 1) {
            throw new OperatorException(
                    "the nodes are on several machines, so run this on each, with --nodes and --sequence " + last);
        }
        Restored restored = backup.into(cluster.config(), nodes, last);
        describe("The directories of " + nodes.size() + " nodes are restored", restored);
        warnOfLostChanges(restored);
        out().println(
                        "Make sure that no node of the old cluster can still run. Then start these; they begin a new timeline.");
    }

    private void makeLocalCluster(Restore backup, long last) throws IOException {
        Path directory = target.file().getParent();
        if (!target.file().endsWith(LocalCluster.CLUSTER_FILE)) {
            throw new OperatorException("there is no " + target.file()
                    + "; name a cluster file that exists, or a directory for a local cluster");
        }
        Manifest manifest = backup.manifest()
                .orElseThrow(() -> new OperatorException(
                        "the manifest is missing or damaged, so name a cluster file of your own with --cluster"));
        if (Files.exists(DatabaseFile.beside(target.file()))) {
            throw new OperatorException(DatabaseFile.beside(target.file())
                    + " may name another cluster's database. Move it away, or restore somewhere else");
        }
        ClusterConfig cluster = LocalCopy.of(manifest, directory);
        Restored restored = backup.into(cluster, cluster.nodes(), last);
        describe("A local cluster in " + directory + " is restored", restored);
        warnOfLostChanges(restored);
        LocalCluster.adopt(directory, cluster);
        Path passwords = Passwords.beside(target.file()).file();
        if (Files.notExists(passwords)) {
            out().println("A backup has no passwords. Copy your file of them to " + passwords + ".");
        }
        out().println("'meridian up --cluster " + directory + "' starts it, on new ports and on a new timeline.");
    }

    private void warnOfLostChanges(Restored restored) {
        out().println("Later cancels, revocations of keys and changes of password are undone.");
        out().println(
                        restored.core().control().version().finalised() >= Holds.VERSION
                                ? "So its books take only cancels until you give 'meridian confirm-access' and 'meridian resume --all'."
                                : "Its books are as open as they were, since cluster version " + Holds.VERSION
                                        + " was not final. Keep clients away until you have repeated those changes.");
    }

    private void describe(String verdict, Restored restored) {
        long last = restored.core().sequence();
        out().printf(
                        "%s: records %d to %d, at %s, with the hash %s.%n",
                        verdict,
                        restored.startsAfter() + 1,
                        last,
                        Instant.EPOCH.plusNanos(restored.core().timeNanos()),
                        HexFormat.of().toHexDigits(restored.core().chain()));
        out().println(
                        restored.provedThrough() == last
                                ? "The venue's witnesses had that hash."
                                : "The hashes are those of the venue's witnesses up to record "
                                        + restored.provedThrough() + ". Only the stream's digests vouch for the rest.");
        restored.damagedOldOutput()
                .ifPresent(
                        name -> out().println(
                                        name
                                                + " is damaged. Its output is from before the retention period, and is left out with all that is older."));
    }
}
