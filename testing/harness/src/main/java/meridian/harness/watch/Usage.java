package meridian.harness.watch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Processor time and memory by role, from repeated samples of processes that may come and go. */
final class Usage {
    private static final Pattern HIGHEST_RSS_KB = Pattern.compile("VmHWM:\\s*(\\d+)");
    private static final int STATUS_BYTES = 2_048;

    private final Map<Long, Duration> cpuByPid = new HashMap<>();
    private final Map<String, Duration> measuredCpu = new TreeMap<>();
    private final Map<String, Long> maxRssMb = new TreeMap<>();

    /**
     * @param roles the process's time counts for the first, and its memory for each
     * @param measured whether the time since the last sample counts
     */
    void sample(List<String> roles, ProcessHandle process, boolean measured) {
        process.info().totalCpuDuration().ifPresent(total -> {
            Duration before = cpuByPid.put(process.pid(), total);
            if (measured) {
                measuredCpu.merge(roles.get(0), before == null ? total : total.minus(before), Duration::plus);
            }
        });
        long rssMb = rssMb(process);
        roles.forEach(role -> maxRssMb.merge(role, rssMb, Math::max));
    }

    /** All of a role's processes together. */
    Map<String, Double> cpuCores(long measuredNanos) {
        Map<String, Double> cores = new TreeMap<>();
        measuredCpu.forEach((role, cpu) -> cores.put(role, (double) cpu.toNanos() / measuredNanos));
        return cores;
    }

    double coresWithout(Set<String> roles, long measuredNanos) {
        return measuredCpu.entrySet().stream()
                        .filter(role -> !roles.contains(role.getKey()))
                        .mapToDouble(role -> role.getValue().toNanos())
                        .sum()
                / Math.max(1, measuredNanos);
    }

    /** A role's largest process. */
    Map<String, Long> maxRssMb() {
        return maxRssMb;
    }

    private static long rssMb(ProcessHandle process) {
        // Not line by line, whose buffers were half of the benchmark's garbage.
        try (InputStream status = Files.newInputStream(Path.of("/proc", Long.toString(process.pid()), "status"))) {
            Matcher highest = HIGHEST_RSS_KB.matcher(new String(status.readNBytes(STATUS_BYTES), US_ASCII));
            return highest.find() ? Long.parseLong(highest.group(1)) / 1024 : 0;
        } catch (IOException goneOrNotLinux) {
            return 0;
        }
    }
}
