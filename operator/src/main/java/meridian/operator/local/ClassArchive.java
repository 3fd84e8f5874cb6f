package meridian.operator.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import meridian.operator.OperatorException;
import meridian.platform.NodeRole;

/**
 * A sequencer's classes, already parsed and verified, in the JDK's ahead-of-time cache. It only saves time: a JVM passes over
 * one that is missing or damaged, or was made by another JDK (journal/054).
 */
public record ClassArchive(Distribution distribution) {
    private static final int FIRST_JAVA = 25;

    /** Beside the directory of jars, where the launcher looks too. */
    public Path path() {
        return Path.of(distribution.classPath().get(0))
                .resolve("../../sequencer.aot")
                .normalize();
    }

    List<String> flags() {
        return isCurrent() ? List.of("-XX:AOTCache=" + path()) : List.of();
    }

    /** A JVM may take classes from it although the jars have changed. Unpacking sets their other times back, but not this one. */
    private boolean isCurrent() {
        try {
            FileTime made = Files.getLastModifiedTime(path());
            for (String jar : distribution.classPath()) {
                if (((FileTime) Files.getAttribute(Path.of(jar), "unix:ctime")).compareTo(made) > 0) {
                    return false;
                }
            }
            return true;
        } catch (IOException | UnsupportedOperationException absent) {
            return false;
        }
    }

    /** Runs the class in a JVM like a sequencer's, and archives what that loaded. Blocks for some seconds. */
    public void make(Class<?> training) throws IOException, InterruptedException {
        if (Runtime.version().feature() < FIRST_JAVA) {
            throw new OperatorException("archiving classes needs Java " + FIRST_JAVA + " or newer");
        }
        Path draft =
                path().resolveSibling("sequencer-" + ProcessHandle.current().pid() + ".draft");
        List<String> flags = new ArrayList<>(Jvm.nodeFlags(NodeRole.SEQUENCER));
        flags.add("-XX:AOTCacheOutput=" + draft);
        try {
            Process process = Jvm.process(distribution, flags, training, List.of())
                    .redirectErrorStream(true)
                    .start();
            String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.waitFor() != 0 || !Files.exists(draft)) {
                throw new OperatorException("the classes could not be archived:\n" + said);
            }
            try (FileChannel file = FileChannel.open(draft, StandardOpenOption.READ)) {
                file.force(true);
            }
            Files.move(draft, path(), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
