package meridian.operator.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import meridian.operator.Main;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;

/** One {@code meridian} process of a local cluster. A file records it, so that a later command can find it again. */
public final class LocalProcess {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

    private final String name;
    private final Path recordFile;
    private final Path log;
    private final List<String> identifyingArguments;
    private final JvmKind kind;
    private volatile LastStart lastStart;
    private volatile Process child;
    private volatile long stoppedPid;

    LocalProcess(Path clusterDirectory, String name, List<String> identifyingArguments, JvmKind kind) {
        this.kind = kind;
        this.name = name;
        this.recordFile = clusterDirectory.resolve("run").resolve(name + ".json");
        this.log = clusterDirectory.resolve("logs").resolve(name + ".log");
        this.identifyingArguments = identifyingArguments;
        try {
            this.lastStart = Files.exists(recordFile) ? JSON.readValue(recordFile.toFile(), LastStart.class) : null;
        } catch (IOException e) {
            throw new OperatorException("cannot read " + recordFile + ": " + e.getMessage(), e);
        }
    }

    /** Its standard output and error, over all its starts. */
    public Path log() {
        return log;
    }

    /** How it was last started. */
    public Optional<Launch> launch() {
        return Optional.ofNullable(lastStart).map(LastStart::launch);
    }

    /** The process, if it is running or paused. */
    public Optional<ProcessHandle> handle() {
        Process ownChild = child;
        if (ownChild != null) {
            return Optional.of(ownChild.toHandle()).filter(handle -> ownChild.isAlive());
        }
        // Process IDs are reused, and a signal must never reach a stranger.
        return Optional.ofNullable(lastStart)
                .flatMap(recorded -> ProcessHandle.of(recorded.pid()))
                .filter(handle ->
                        List.of(handle.info().arguments().orElse(new String[0])).containsAll(identifyingArguments));
    }

    public boolean isAlive() {
        return handle().isPresent();
    }

    /** Returns as soon as the process exists. */
    public synchronized void start(Launch launch, List<String> moreArguments) {
        if (isAlive()) {
            throw new OperatorException(name + " is already running");
        }
        List<String> arguments = new ArrayList<>(identifyingArguments);
        arguments.addAll(moreArguments);
        if (!launch.detached()) {
            arguments.add(Main.SUPERVISED_OPTION);
        }
        List<String> flags = new ArrayList<>(kind.flags());
        flags.addAll(launch.jvmFlags());
        ProcessBuilder builder = Jvm.process(launch.distribution(), flags, Main.class, arguments)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        if (launch.detached() && Files.isExecutable(SETSID)) {
            builder.command().add(0, SETSID.toString()); // Out of reach of the terminal's Ctrl-C and hang-up.
        }
        try {
            Files.createDirectories(log.getParent());
            Files.createDirectories(recordFile.getParent());
            Process started = builder.start();
            lastStart = new LastStart(started.pid(), launch);
            child = started;
            Path draft = Files.write(recordFile.resolveSibling(name + ".new"), JSON.writeValueAsBytes(lastStart));
            Files.move(draft, recordFile, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            kill();
            throw new OperatorException("cannot start " + name + ": " + e.getMessage(), e);
        }
    }

    /** SIGKILL. Returns once it is gone. */
    public void kill() {
        handle().ifPresent(ProcessHandle::destroyForcibly);
        awaitExit();
    }

    /** SIGTERM, and SIGKILL if that is not enough. Returns once it is gone. */
    public void stop() {
        handle().ifPresent(handle -> {
            stoppedPid = handle.pid();
            handle.destroy();
        });
        try {
            resume();
            awaitExit();
        } catch (OperatorException stuck) {
            kill();
        }
    }

    /** Whether this is the process that {@link #stop} last ended. */
    public boolean wasStopped(ProcessHandle process) {
        return process.pid() == stoppedPid;
    }

    /** SIGSTOP. Returns once it has taken effect, which waits for the main thread to get a processor. */
    public void pause() {
        signal("STOP");
        Await.until(name + " to pause", EXIT_TIMEOUT, () -> Await.unless(!isKnownToRun(), "it is still running"));
    }

    /** Whether the kernel shows it as alive and not paused. False on a system without {@code /proc}. */
    public boolean isKnownToRun() {
        try {
            String stat = Files.readString(
                    Path.of("/proc", Long.toString(handle().orElseThrow().pid()), "stat"));
            return !stat.startsWith(") T", stat.lastIndexOf(')'));
        } catch (IOException | NoSuchElementException goneOrNotLinux) {
            return false;
        }
    }

    public void resume() {
        signal("CONT");
    }

    /** The end of its log, to explain why it is not running. */
    public String lastWords() {
        try {
            List<String> lines = Files.readAllLines(log);
            return String.join("\n", lines.subList(Math.max(0, lines.size() - 12), lines.size()));
        } catch (IOException e) {
            return "(no log)";
        }
    }

    boolean isSupervisedChild() {
        return child != null && !lastStart.launch().detached();
    }

    private void awaitExit() {
        Await.until(name + " to exit", EXIT_TIMEOUT, () -> Await.unless(!isAlive(), "it is still running"));
    }

    private void signal(String signal) {
        handle().ifPresent(handle -> {
            try {
                // The shell's own kill: a minimal system may have no such program.
                new ProcessBuilder("sh", "-c", "kill -" + signal + " " + handle.pid())
                        .start()
                        .onExit()
                        .join();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    record LastStart(long pid, Launch launch) {}
}
