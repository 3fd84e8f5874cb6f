package meridian.operator.cli.backup;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import meridian.backup.Manifest;
import meridian.backup.place.Place;
import meridian.backup.take.Backup;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cli.ListeningOptions;
import meridian.operator.history.Past;
import meridian.platform.ClusterConfig;
import meridian.platform.config.TextFile;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.platform.net.PeerHandshake;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = {
            "Copy the running venue to a directory or an object store.",
            "If a backup of it is there already, only what is new is added. See docs/backups.md."
        })
public final class BackupCommand extends ClusterCommand {
    private static final int LONGEST_SECONDS = 86_400;

    @Option(names = "--to", required = true, paramLabel = "PLACE", description = "A directory, or s3://BUCKET/PREFIX.")
    private String to;

    @ArgGroup(exclusive = false)
    private Continuous continuous;

    private volatile int lackedVersion;

    private static final class Continuous {
        @Option(
                names = "--continuous",
                required = true,
                description = "Keep it up to date until this process is stopped.")
        private boolean on;

        @Option(
                names = "--every",
                paramLabel = "SECONDS",
                description = "How often new records are stored. Default: 5.")
        private int streamSeconds = 5;

        @Option(
                names = "--snapshot-every",
                paramLabel = "SECONDS",
                description = "Copy a snapshot at most this often. Default: 600.")
        private int snapshotSeconds = 600;

        @Option(
                names = "--metrics",
                paramLabel = "HOST:PORT",
                description = "Where Prometheus can see how old the backup is.")
        private String metrics;
    }

    @Override
    public Integer call() {
        ClusterConfig cluster = target.cluster().config();
        try (Place place = Place.named(to, System.getenv())) {
            Backup backup = new Backup(cluster, TextFile.read(target.file()), () -> newNetwork(cluster), place);
            if (continuous == null || !continuous.on) {
                Manifest taken = backup.takeOnce();
                out().printf(
                                "The backup in %s has the records from %d to %d, at %s.%n",
                                place,
                                taken.startsAfter() + 1,
                                taken.sequence(),
                                Instant.EPOCH.plusNanos(taken.timeNanos()));
            } else {
                keepUp(backup);
            }
            return 0;
        } catch (IOException e) {
            Past.requireFinalVersion(lackedVersion);
            throw new OperatorException("the backup is not up to date: " + Failures.describe(e), e);
        }
    }

    /** A continuous backup makes new links every few seconds. It ends here, so that a service manager starts the newer release. */
    private Network newNetwork(ClusterConfig cluster) {
        Past.requireFinalVersion(lackedVersion);
        return new NettyNetwork(Past.nodeIdentity(cluster)).of(new PeerHandshake.Identity() {
            @Override
            public void onOutdated(int finalVersion) {
                lackedVersion = finalVersion;
            }
        });
    }

    private void keepUp(Backup backup) throws IOException {
        Duration betweenParts = seconds("--every", continuous.streamSeconds);
        Duration betweenSnapshots = seconds("--snapshot-every", continuous.snapshotSeconds);
        if (continuous.metrics != null) {
            backup.ages().metrics().serve(ListeningOptions.metricsAddress(continuous.metrics));
        }
        backup.keepUp(betweenParts, betweenSnapshots);
    }

    private static Duration seconds(String option, int seconds) {
        if (seconds < 1 || seconds > LONGEST_SECONDS) {
            throw new OperatorException(option + " must be from 1 to " + LONGEST_SECONDS);
        }
        return Duration.ofSeconds(seconds);
    }
}
