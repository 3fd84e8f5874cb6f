package meridian.platform.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.platform.Daemons;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminRegistry;
import meridian.platform.disk.SharedDisk;

/**
 * The ID under which a sequencer or a matching replica has voted. The venue knows its voters and witnesses by that alone, so one that was
 * renumbered would run, and count for nothing. A directory that was copied from a node of another name is left alone.
 */
public final class VoterId {
    private static final String FILE = "node";
    private static final long LOOK_MILLIS = 250;

    private VoterId() {}

    /** @throws ConfigException if the node has had another ID */
    public static void check(NodeConfig node) throws IOException {
        Matcher former =
                Pattern.compile(Pattern.quote(node.name()) + " (\\d+) \\1\n").matcher(read(node));
        if (votes(node) && former.matches() && !former.group().equals(lineOf(node))) {
            throw new ConfigException(node.name() + " has run with the ID " + former.group(1)
                    + ", by which the venue counts its vote, and the cluster file says " + node.id()
                    + ". Put the old ID back, or move " + node.directory() + " away to start a new node");
        }
    }

    /** Until the venue counts the node's vote its ID may be a mistyped one, and binds nobody. */
    public static void claimOnceCounted(NodeConfig node, AdminRegistry status) throws IOException {
        if (votes(node) && !read(node).equals(lineOf(node))) {
            ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor(new Daemons("voter-id"));
            Runnable look = () -> {
                if (isCounted(status) && claim(node)) {
                    watcher.shutdown();
                }
            };
            var unused = watcher.scheduleWithFixedDelay(look, 0, LOOK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** One that is not ready may have only its own cluster file's word for it. */
    private static boolean isCounted(AdminRegistry status) {
        return status.valueOf("voter") + status.valueOf("witness") > 0
                && status.reasonsNotReady().isEmpty();
    }

    private static boolean claim(NodeConfig node) {
        try {
            SharedDisk.replace(node.directory().resolve(FILE), lineOf(node).getBytes(StandardCharsets.US_ASCII));
            return true;
        } catch (IOException noRoom) {
            return false;
        }
    }

    private static boolean votes(NodeConfig node) {
        return node.has(NodeRole.SEQUENCER) || node.has(NodeRole.MATCHING);
    }

    /** The ID comes twice, so that damage cannot pass for another. */
    private static String lineOf(NodeConfig node) {
        return node.name() + " " + node.id() + " " + node.id() + "\n";
    }

    private static String read(NodeConfig node) throws IOException {
        Path file = node.directory().resolve(FILE);
        return Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
    }
}
