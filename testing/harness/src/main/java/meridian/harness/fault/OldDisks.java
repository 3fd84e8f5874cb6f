package meridian.harness.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import meridian.harness.watch.Testbed;
import meridian.operator.local.Directories;
import meridian.operator.local.LocalProcess;
import meridian.platform.NodeConfig;

/** Copies of nodes' disks from early in the run, each as a crash at that moment would have left it. */
final class OldDisks {
    private final Testbed testbed;
    private final Map<NodeConfig, Long> sequences = new HashMap<>();

    OldDisks(Testbed testbed) {
        this.testbed = testbed;
    }

    void keep(NodeConfig node) {
        sequences.put(node, testbed.cluster().status(node).sequence());
        LocalProcess process = testbed.processes().process(node.name());
        process.pause();
        try {
            copy(node.directory(), place(node));
        } finally {
            process.resume();
        }
    }

    /** The node must not be running. Returns the sequence number that it falls back to. */
    long restore(NodeConfig node) {
        Directories.delete(node.directory());
        copy(place(node), node.directory());
        return sequences.get(node);
    }

    private static Path place(NodeConfig node) {
        return node.directory().resolveSibling(node.name() + ".old");
    }

    private static void copy(Path from, Path to) {
        try {
            Files.createDirectories(from);
            try (Stream<Path> tree = Files.walk(from)) {
                for (Path path : tree.toList()) {
                    Files.copy(path, to.resolve(from.relativize(path)));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
