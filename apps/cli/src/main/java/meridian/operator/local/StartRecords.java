package meridian.operator.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import meridian.migration.FileTrees;
import meridian.operator.OperatorException;

/** What {@link LocalProcess} has recorded of a cluster's last starts. A migration needs it although it cannot read the cluster file. */
public final class StartRecords {
    private final Map<Path, LocalProcess> processes = new TreeMap<>();

    /** There are none unless {@code meridian up} started the cluster. */
    public StartRecords(Path clusterFile) throws IOException {
        if (!clusterFile.endsWith(LocalCluster.CLUSTER_FILE)) {
            return;
        }
        Path directory = Directories.real(clusterFile.getParent());
        List<String> arguments = List.of(
                "--cluster", directory.resolve(LocalCluster.CLUSTER_FILE).toString());
        for (Path file : FileTrees.list(directory.resolve("run"))) {
            String name = file.getFileName().toString();
            if (name.endsWith(".json")) {
                processes.put(
                        file, new LocalProcess(directory, name.replaceFirst("\\.json$", ""), arguments, JvmKind.TOOL));
            }
        }
    }

    public List<ProcessHandle> running() {
        return processes.values().stream()
                .flatMap(process -> process.handle().stream())
                .filter(handle -> !handle.equals(ProcessHandle.current()))
                .toList();
    }

    public void requireNoneRunning() {
        running().stream().findFirst().ifPresent(handle -> {
            throw new OperatorException("process " + handle.pid() + " of this cluster is still running. Stop it with '"
                    + release().map(directory -> directory + "/").orElse("") + "meridian down'");
        });
    }

    /** The directory of the release that the processes ran, if it is still there. */
    public Optional<Path> release() {
        return processes.values().stream()
                .flatMap(process -> process.launch().stream())
                .map(launch -> Path.of(launch.distribution().classPath().get(0)).getParent())
                .filter(lib -> lib.endsWith("lib") && Files.isDirectory(lib))
                .map(Path::getParent)
                .findFirst();
    }

    /** Otherwise the next {@code up} would start the other release again. */
    public void forget() throws IOException {
        for (Path file : processes.keySet()) {
            Files.deleteIfExists(file);
        }
    }
}
