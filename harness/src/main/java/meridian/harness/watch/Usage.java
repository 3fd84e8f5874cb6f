package meridian.harness.watch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Processor time and memory by role, from repeated samples of processes that may come and go. */
final class Usage {
    private final Map<Long, Duration> cpuByPid = new HashMap<>();
    private final Map<String, Duration> measuredCpu = new TreeMap<>();
    private final Map<String, Long> maxRssMb = new TreeMap<>();

    /** @param measured whether the time since the last sample counts */
    void sample(String role, ProcessHandle process, boolean measured) {
        process.info().totalCpuDuration().ifPresent(total -> {
            Duration before = cpuByPid.put(process.pid(), total);
            if (measured) {
                measuredCpu.merge(role, before == null ? total : total.minus(before), Duration::plus);
            }
        });
        maxRssMb.merge(role, rssMb(process), Math::max);
    }

    /** All of a role's processes together. */
    Map<String, Double> cpuCores(long measuredNanos) {
        Map<String, Double> cores = new TreeMap<>();
        measuredCpu.forEach((role, cpu) -> cores.put(role, Math.round(100.0 * cpu.toNanos() / measuredNanos) / 100.0));
        return cores;
    }

    /** A role's largest process. */
    Map<String, Long> maxRssMb() {
        return maxRssMb;
    }

    private static long rssMb(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
                    .filter(line -> line.startsWith("VmHWM:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
                    .sum();
        } catch (IOException goneOrNotLinux) {
            return 0;
        }
    }
}
