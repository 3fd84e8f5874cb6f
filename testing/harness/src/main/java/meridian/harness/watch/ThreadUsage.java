package meridian.harness.watch;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.node.ProcessorTime;

/** Processor time by thread over the measured phases, from what the nodes say of themselves, so on any machine. */
public final class ThreadUsage {
    /** @param share of one processor */
    public record Busiest(String node, String thread, double share) {}

    private record ThreadKey(NodeConfig node, long pid, long id, String name) {
        /** A thread is named after the role that it works for. The core's threads and the JVM's count for the node's first. */
        NodeRole role() {
            String duty = name.substring(name.indexOf('/') + 1);
            return node.roles().stream()
                    .filter(role -> duty.startsWith(role.label()))
                    .findFirst()
                    .orElse(node.role());
        }
    }

    private final Map<NodeConfig, ProcessorTime> last = new HashMap<>();
    private final Map<NodeConfig, Long> measuredNanos = new HashMap<>();
    private final Map<NodeConfig, Long> processNanos = new HashMap<>();
    private final Map<ThreadKey, Long> threadNanos = new HashMap<>();

    /** @param measured whether the time since the node's last sample counts */
    synchronized void sample(NodeConfig node, ProcessorTime now, boolean measured) {
        ProcessorTime before = last.put(node, now);
        if (!measured || before == null || before.pid() != now.pid()) {
            return;
        }
        measuredNanos.merge(node, now.atNanos() - before.atNanos(), Long::sum);
        processNanos.merge(node, now.cpuNanos() - before.cpuNanos(), Long::sum);
        Map<Long, Long> earlier = before.threads().stream()
                .collect(Collectors.toMap(ProcessorTime.OfThread::id, ProcessorTime.OfThread::cpuNanos));
        for (ProcessorTime.OfThread thread : now.threads()) {
            threadNanos.merge(
                    new ThreadKey(node, now.pid(), thread.id(), thread.name()),
                    thread.cpuNanos() - earlier.getOrDefault(thread.id(), 0L),
                    Long::sum);
        }
    }

    synchronized Map<String, Busiest> busiestByRole() {
        Map<String, Busiest> busiest = new TreeMap<>();
        threadNanos.forEach((thread, nanos) -> busiest.merge(
                thread.role().label(),
                new Busiest(thread.node().name(), thread.name(), Math.round(1e3 * nanos / longestNanos()) / 1e3),
                BinaryOperator.maxBy(Comparator.comparingDouble(Busiest::share))));
        return busiest;
    }

    /** Takes figures in which each process counts for its first role, and moves to its other roles what their threads used. */
    synchronized Map<String, Double> shareOut(Map<String, Double> coresByFirstRole) {
        Map<String, Double> cores = new TreeMap<>(coresByFirstRole);
        threadNanos.forEach((thread, nanos) -> {
            String first = thread.node().role().label();
            if (cores.containsKey(first)) {
                double used = (double) nanos / longestNanos();
                cores.merge(first, -used, Double::sum);
                cores.merge(thread.role().label(), used, Double::sum);
            }
        });
        cores.replaceAll((role, used) -> Math.round(100 * used) / 100.0);
        return cores;
    }

    /** All nodes together. */
    synchronized double cores() {
        return (double) processNanos.values().stream()
                        .mapToLong(Long::longValue)
                        .sum()
                / longestNanos();
    }

    /** A node that was down for part of the time used nothing then. */
    private long longestNanos() {
        return measuredNanos.values().stream().max(Long::compare).orElse(1L);
    }
}
