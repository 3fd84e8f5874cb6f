package meridian.harness.machines;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.harness.load.LoadGenerator;
import meridian.operator.Main;
import meridian.operator.keys.KeyMaker;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.JvmKind;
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
    public Path clusterFile() {
        return directory.resolve("cluster.toml");
    }

    /**
     * Writes it all.
     *
     * @param model a cluster in this directory, whose settings and keys the new one gets
     * @param jvmFlags what a node gets besides the options of its kind
     * @param loadShares over all of the load's machines
     */
    public void write(
            ClusterConfig model,
            Function<NodeConfig, List<String>> jvmFlags,
            List<String> loadFlags,
            int loadShares,
            boolean warmUp)
            throws IOException {
        ClusterConfig cluster = found(model);
        String classPath = copyBuild();
        for (NodeConfig node : cluster.nodes()) {
            List<String> flags = new ArrayList<>(JvmKind.of(node).flags());
            flags.addAll(jvmFlags.apply(node));
            List<String> arguments = List.of(
                    "node",
                    node.name(),
                    "--cluster=cluster.toml",
                    "--fault-injection",
                    "--insecure=" + cluster.keys().isEmpty());
            addProcess(node.host(), node.name(), classPath, flags, arguments);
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
                    "--warm-up=" + warmUp);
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

    /** Returns the class path of the copy. */
    private String copyBuild() throws IOException {
        Files.createDirectories(directory.resolve("lib"));
        List<String> copies = new ArrayList<>();
        for (String entry : Distribution.current().classPath()) {
            Path original = Path.of(entry);
            if (Files.exists(original)) {
                // Directories of classes all have the same name.
                Path copy = Path.of(
                        "lib", original.getFileName() + (Files.isDirectory(original) ? "-" + copies.size() : ""));
                copies.add(copy.toString());
                try (Stream<Path> files = Files.walk(original)) {
                    for (Path file : files.toList()) {
                        Files.copy(file, directory.resolve(copy).resolve(original.relativize(file)));
                    }
                }
            }
        }
        return String.join(File.pathSeparator, copies);
    }

    /** A command is written with one word on each line, so no shell ever reads it. */
    private void addProcess(String host, String name, String classPath, List<String> flags, List<String> arguments)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(machines.java()));
        command.addAll(Jvm.options("common"));
        command.addAll(flags);
        command.addAll(List.of("-cp", classPath, Main.class.getName()));
        command.addAll(arguments);
        Files.write(Files.createDirectories(directory.resolve("commands")).resolve(name), command);
        Files.write(
                Files.createDirectories(directory.resolve("hosts")).resolve(host),
                List.of(name),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }
}
