package meridian.harness.machines;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.harness.load.LoadGenerator;
import meridian.operator.Main;
import meridian.operator.keys.KeyMaker;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.JvmKind;
import meridian.operator.local.Launch;
import meridian.operator.venue.Passwords;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterId;
import meridian.protocol.Credential;

/**
 * One directory with all that any machine of a run needs: this build, a new cluster's files, each process's command, and the script
 * {@code start}. Every path in it is relative, so it can be copied anywhere.
 */
public record Bundle(Path directory, MachineList machines) {
    static final String CLUSTER_FILE = "cluster.toml";
    public static final String WORKLOAD_FILE = "workload.toml";

    public Path clusterFile() {
        return directory.resolve(CLUSTER_FILE);
    }

    /**
     * Writes it all.
     *
     * @param model a cluster in this directory, whose settings and keys the new one gets
     * @param launches a node's first binary, and what it gets besides the options of its kind
     * @param loadShares over all of the load's machines
     */
    public void write(
            ClusterConfig model,
            Function<NodeConfig, Launch> launches,
            List<String> loadFlags,
            int loadShares,
            boolean warmUp)
            throws IOException {
        ClusterConfig cluster = found(model);
        Map<Path, Path> copies = new HashMap<>();
        String classPath = copy(Distribution.current(), "lib", copies);
        String firstClassPath = copy(launches.apply(cluster.nodes().get(0)).distribution(), "older", copies);
        boolean rolls = !firstClassPath.equals(classPath);
        if (rolls) {
            writeCommand("rolls", classPath, JvmKind.TOOL.flags(), RollSchedule.class, List.of());
        }
        for (NodeConfig node : cluster.nodes()) {
            List<String> flags = new ArrayList<>(JvmKind.of(node).flags());
            flags.addAll(launches.apply(node).jvmFlags());
            List<String> arguments = List.of(
                    "node",
                    node.name(),
                    "--cluster=cluster.toml",
                    "--fault-injection",
                    "--insecure=" + cluster.keys().isEmpty());
            addProcess(node.host(), node.name(), firstClassPath, flags, arguments);
            if (rolls) {
                writeCommand(node.name() + ".newer", classPath, flags, Main.class, arguments);
            }
        }
        int count = machines.load().size();
        for (int index = 0; index < Math.min(count, loadShares); index++) {
            int threads = loadShares / count + (index < loadShares % count ? 1 : 0);
            List<String> arguments = List.of(
                    "load",
                    machines.bench(),
                    Integer.toString(machines.loadPort()),
                    "--wait=300",
                    "--threads=" + threads,
                    "--warm-up=" + warmUp,
                    "--tls=" + cluster.keys().isPresent());
            addProcess(
                    machines.load().get(index),
                    "load-" + (index + 1),
                    classPath,
                    LoadGenerator.jvmFlags(loadFlags),
                    arguments);
        }
        try (InputStream script = Bundle.class.getResourceAsStream("/machines/start")) {
            Files.copy(script, directory.resolve("start"));
        }
        Files.setPosixFilePermissions(directory.resolve("start"), PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    private ClusterConfig found(ClusterConfig model) throws IOException {
        String password = Credential.newPassword();
        String credential = HexFormat.of().formatHex(Credential.slowOf(password));
        Files.createDirectories(directory);
        ClusterFile.write(
                new ClusterConfig("bench", credential, machines.nodes(directory), model.settings(), model.keys())
                        .withId(ClusterId.random()),
                clusterFile());
        ClusterConfig cluster = ClusterFile.read(clusterFile());
        Passwords.beside(clusterFile()).put(Passwords.FIRST_OPERATOR, password);
        if (cluster.keys().isPresent()) {
            KeyMaker.makeMissing(cluster, List.of(AdminClient.operatorName()));
        }
        for (NodeConfig sequencer : cluster.nodes(NodeRole.SEQUENCER)) {
            ClusterId.markFounder(sequencer.directory(), cluster.id());
        }
        return cluster;
    }

    /** Copies what is not yet among the copies, and returns the class path. Names stay, since a build's ID depends on them. */
    private String copy(Distribution build, String place, Map<Path, Path> copies) throws IOException {
        List<String> classPath = new ArrayList<>();
        for (String entry : build.classPath()) {
            Path original = Path.of(entry);
            // Directories of classes all have the same name.
            Path parent =
                    Files.isRegularFile(original) ? Path.of(place) : Path.of(place, Integer.toString(copies.size()));
            Path copy = parent.resolve(original.getFileName());
            if (copies.putIfAbsent(original, copy) == null && Files.exists(original)) {
                Files.createDirectories(directory.resolve(parent));
                try (Stream<Path> files = Files.walk(original)) {
                    for (Path file : files.toList()) {
                        Files.copy(file, directory.resolve(copy).resolve(original.relativize(file)));
                    }
                }
            }
            classPath.add(copies.get(original).toString());
        }
        return String.join(File.pathSeparator, classPath);
    }

    /** A command is written with one word on each line, so no shell ever reads it. */
    private void writeCommand(String name, String classPath, List<String> flags, Class<?> main, List<String> arguments)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(machines.java()));
        command.addAll(Jvm.options("common"));
        command.addAll(flags);
        command.addAll(List.of("-cp", classPath, main.getName()));
        command.addAll(arguments);
        Files.write(Files.createDirectories(directory.resolve("commands")).resolve(name), command);
    }

    private void addProcess(String host, String name, String classPath, List<String> flags, List<String> arguments)
            throws IOException {
        writeCommand(name, classPath, flags, Main.class, arguments);
        Files.write(
                Files.createDirectories(directory.resolve("hosts")).resolve(host),
                List.of(name),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }
}
