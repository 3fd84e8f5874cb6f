package meridian.platform.node;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * What this process and each of its Java threads have used so far, for {@code /view/processor-time}.
 *
 * @param atNanos on this process's own clock, so only differences mean anything
 */
public record ProcessorTime(long pid, long atNanos, long cpuNanos, List<OfThread> threads) {
    public static final String VIEW = "processor-time";

    public record OfThread(long id, String name, long cpuNanos) {}

    public static ProcessorTime now() {
        ThreadMXBean jvm = ManagementFactory.getThreadMXBean();
        // Without stack traces, so no thread is stopped.
        List<OfThread> threads = Arrays.stream(jvm.getThreadInfo(jvm.getAllThreadIds(), 0))
                .filter(Objects::nonNull)
                .map(thread -> new OfThread(
                        thread.getThreadId(), thread.getThreadName(), jvm.getThreadCpuTime(thread.getThreadId())))
                .filter(thread -> thread.cpuNanos() >= 0)
                .toList();
        ProcessHandle process = ProcessHandle.current();
        long cpuNanos = process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
        return new ProcessorTime(process.pid(), System.nanoTime(), cpuNanos, threads);
    }
}
