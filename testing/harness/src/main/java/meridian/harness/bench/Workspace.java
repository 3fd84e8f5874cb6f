package meridian.harness.bench;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;
import meridian.harness.watch.SequenceFiles;
import meridian.harness.workload.Workload;
import meridian.operator.local.Directories;
import org.agrona.CloseHelper;

/** A run's directories and processes, which are cleared away however it ends. Only logs can outlast it. */
final class Workspace implements AutoCloseable {
    private static final Path MEMORY = Path.of("/dev/shm");
    private static final long EVIDENCE_BYTES_PER_MESSAGE = 450;
    private static final long EVIDENCE_BYTES_PER_HISTORY_MESSAGE = 150;

    private final Path directory;
    private final Path evidence;
    private final Deque<AutoCloseable> running = new ArrayDeque<>();
    private final Thread onInterrupt = new Thread(this::clear, "clean-up");
    private volatile boolean keepsLogs = true;

    Workspace(Path parent, Workload workload) throws IOException {
        directory = Files.createTempDirectory(Files.createDirectories(parent.toAbsolutePath()), "bench-");
        evidence = Files.createTempDirectory(fitsInMemory(workload) ? MEMORY : directory, "meridian-evidence-");
        Runtime.getRuntime().addShutdownHook(onInterrupt);
    }

    /** On the cluster's disk, writing the evidence back would delay the sequencers' fsync. */
    private static boolean fitsInMemory(Workload workload) {
        long bytes = (workload.phaseMessages() + workload.restingOrders() + 1_000_000) * EVIDENCE_BYTES_PER_MESSAGE
                + workload.historyMessages() * EVIDENCE_BYTES_PER_HISTORY_MESSAGE;
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return Files.isWritable(MEMORY)
                && bytes < Math.min(MEMORY.toFile().getUsableSpace() / 2, system.getTotalMemorySize() / 4);
    }

    Path directory() {
        return directory;
    }

    Path evidence() {
        return evidence;
    }

    SequenceFiles sequence() {
        return new SequenceFiles(evidence);
    }

    Path keptSequence() {
        return logs().resolve("sequence");
    }

    Path logs() {
        return directory.resolve("logs");
    }

    /** For anything that writes here: it is closed before the files are deleted. */
    synchronized <T extends AutoCloseable> T hosts(T processes) {
        running.push(processes);
        return processes;
    }

    void dropLogs() {
        keepsLogs = false;
    }

    synchronized void stopProcesses() {
        while (!running.isEmpty()) {
            CloseHelper.quietClose(running.pop());
        }
    }

    private synchronized void clear() {
        stopProcesses();
        Directories.delete(evidence);
        if (!keepsLogs) {
            Directories.delete(directory);
            return;
        }
        try (Stream<Path> entries = Files.list(directory)) {
            entries.filter(entry -> !entry.equals(logs())).forEach(Directories::delete);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
        clear();
    }
}
