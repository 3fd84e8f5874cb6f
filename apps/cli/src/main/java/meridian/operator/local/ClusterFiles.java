package meridian.operator.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.migration.Migration;
import meridian.operator.OperatorException;
import meridian.operator.venue.MasterKeyFile;
import meridian.operator.venue.Passwords;
import meridian.platform.ClusterConfig;
import meridian.platform.config.DatabaseFile;

/** What a local cluster makes in its directory, which is all that may ever be deleted with it. */
record ClusterFiles(Path directory, ClusterConfig config) {
    /** Makes sure that whatever is found under these names later is the new cluster's own. */
    void reserve() throws IOException {
        for (Path path : all()) {
            if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
                throw new OperatorException("cannot make a cluster in " + directory + ": " + path.getFileName()
                        + " is already there. Use another directory, or move that away");
            }
        }
        Files.createDirectories(directory);
        Files.createDirectory(directory.resolve("run")); // Of two commands at once, one fails here.
    }

    /** A cluster file that was edited or copied may name another cluster's directories. */
    void requireAllInside() {
        for (Path path : all()) {
            if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)
                    && (path.getParent() == null
                            || !Directories.real(path.getParent()).startsWith(directory))) {
                throw new OperatorException(
                        "nothing was erased: the cluster file names " + path + ", which is not in " + directory);
            }
        }
    }

    void delete() {
        all().forEach(Directories::delete);
        directory.toFile().delete(); // Only if it is now empty.
    }

    /** The cluster file comes last, so that an erasure which is cut short can be repeated. */
    private List<Path> all() {
        Path file = directory.resolve(LocalCluster.CLUSTER_FILE);
        List<Path> paths = new ArrayList<>();
        config.nodes().forEach(node -> paths.add(node.directory()));
        config.keys().ifPresent(keys -> paths.add(keys.directory()));
        paths.addAll(Migration.filesBeside(file));
        paths.add(DatabaseFile.beside(file));
        paths.add(Passwords.beside(file).turnsFile());
        paths.add(MasterKeyFile.beside(file).file());
        paths.addAll(List.of(directory.resolve("logs"), Passwords.beside(file).file(), directory.resolve("run"), file));
        return paths;
    }
}
