package meridian.operator.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.Passwords;
import meridian.operator.venue.Venue;
import meridian.platform.config.ClusterFile;
import picocli.CommandLine.Option;

/** Which cluster a command means. */
public final class ClusterOption {
    @Option(
            names = {"-c", "--cluster"},
            paramLabel = "PATH",
            defaultValue = "${env:MERIDIAN_CLUSTER:-.meridian}",
            description = "A cluster file, or a local cluster's directory. Default: $MERIDIAN_CLUSTER, else .meridian.")
    private Path path;

    public Path file() {
        Path absolute = path.toAbsolutePath().normalize();
        boolean isFile = Files.isRegularFile(absolute) || absolute.toString().endsWith(".toml");
        return isFile ? absolute : absolute.resolve(LocalCluster.CLUSTER_FILE);
    }

    public Cluster cluster() {
        return new Cluster(ClusterFile.read(existingFile()));
    }

    public Venue venue(int sessionId) {
        return new Venue(cluster(), Passwords.beside(file()), sessionId);
    }

    /** For commands that start and stop processes. */
    public LocalCluster localCluster() {
        Path directory = existingFile().getParent();
        if (!file().endsWith(LocalCluster.CLUSTER_FILE) || !Files.isDirectory(directory.resolve("run"))) {
            throw new OperatorException(
                    file() + " was not started by 'meridian up'; its service manager runs its processes");
        }
        return LocalCluster.attach(directory, node -> new Launch(Distribution.current(), List.of(), false, true));
    }

    public Path existingFile() {
        if (!Files.exists(file())) {
            throw new OperatorException(
                    "there is no cluster at " + path + "; start one with 'meridian up', or name one with --cluster");
        }
        return file();
    }
}
