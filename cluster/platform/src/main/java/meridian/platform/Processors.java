package meridian.platform;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.platform.config.ConfigException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which processors each kind of thread may run on, as in {@code -Dmeridian.processors=core=2/clients=3-6/others=7}. An order passes
 * through a dozen threads, and on a busy machine Linux queues them behind other work while processors idle (journal/037).
 * Java 17 cannot set a thread's affinity, so {@code taskset} does; where that fails, threads run anywhere.
 */
public final class Processors {
    public static final String PROPERTY = "meridian.processors";

    private static final Logger LOG = LoggerFactory.getLogger(Processors.class);
    private static final Pattern SEAT = Pattern.compile("([a-z]+(?:-\\d+)?)=(\\d+(?:[-,]\\d+)*)");
    private static final String ALLOWED_FIELD = "Cpus_allowed_list:";

    private final Map<String, String> listsByThread = new HashMap<>();

    public static Processors ofThisProcess() {
        return new Processors(System.getProperty(PROPERTY, ""));
    }

    /** @param seats such as {@code core=2/clients=3-6}; empty to leave every thread alone */
    public Processors(String seats) {
        for (String seat : seats.isEmpty() ? new String[0] : seats.split("/")) {
            Matcher parts = SEAT.matcher(seat);
            if (!parts.matches()) {
                throw new ConfigException(PROPERTY + " has \"" + seat + "\"; write it like core=2/clients=3-6");
            }
            listsByThread.put(parts.group(1), parts.group(2));
        }
    }

    /** The processors that this process may use, in order; none where the system does not say. */
    public static List<Integer> allowed() {
        return allowedList().stream()
                .flatMap(list -> Stream.of(list.split(",")))
                .map(range -> range.split("-"))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList();
    }

    /**
     * Moves the calling thread, which blocks it for some milliseconds unless no thread has a seat. One for "clients" is also for
     * "clients-2". A thread without any is set free, since it has inherited the seat of the thread that started it.
     */
    public void takeSeat(String thread) {
        if (!listsByThread.isEmpty()) {
            Stream.of(thread, thread.replaceFirst("-\\d+$", ""), "others")
                    .map(listsByThread::get)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .or(Processors::allowedList)
                    .ifPresent(Processors::confineTo);
        }
    }

    /** That of the first thread, which never takes a seat. */
    private static Optional<String> allowedList() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith(ALLOWED_FIELD))
                    .map(line -> line.substring(ALLOWED_FIELD.length()).strip())
                    .findFirst();
        } catch (IOException notLinux) {
            return Optional.empty();
        }
    }

    private static void confineTo(String list) {
        try {
            String threadId = Files.readSymbolicLink(Path.of("/proc/thread-self"))
                    .getFileName()
                    .toString();
            Process taskset = new ProcessBuilder("taskset", "--pid", "--cpu-list", list, threadId)
                    .redirectErrorStream(true)
                    .start();
            String said = new String(taskset.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            taskset.getOutputStream().close();
            if (taskset.waitFor() != 0) {
                throw new IOException(said.strip());
            }
        } catch (IOException e) {
            LOG.warn("this thread could not be moved to processors {}: {}", list, e.getMessage());
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }
}
