import java.nio.file.*;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.*;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.*;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.*;
import meridian.stream.*;
import meridian.stream.ingress.*;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.UnsafeBuffer;

/** Three sequencers and two relays as real processes; open-loop submitters; the wait from a send to a reader of the relays. */
public class SequencePath {
    static final int SUBMITTERS = Integer.getInteger("submitters", 8), SESSIONS = 120_000 / SUBMITTERS, PAYLOAD = 50;
    static final long CYCLE_NANOS = Long.getLong("cycleUs", 300) * 1000;
    static final AdminClient ADMIN = new AdminClient();
    static final Map<String, Process> PROCESSES = new ConcurrentHashMap<>();
    static final Histogram ALL = new Histogram(3);
    static final List<Long> SECOND_P99 = new ArrayList<>(), SECOND_MAX = new ArrayList<>();
    static volatile long worstNanos, readNanos, newestSentNanos, readSequence, startNanos = Long.MAX_VALUE;
    static ClusterConfig cluster;
    static Path distribution, directory;

    public static void main(String[] args) throws Exception {
        try {
            run(args);
        } catch (Throwable e) {
            e.printStackTrace();
        }
        PROCESSES.values().forEach(Process::destroyForcibly);
        Runtime.getRuntime().halt(0);
    }

    static void run(String[] args) throws Exception {
        distribution = Path.of(args[0]);
        directory = Files.createDirectories(Path.of(args[1]));
        long rate = Long.parseLong(args[2]), seconds = Long.parseLong(args[3]);
        ClusterLayout layout = new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).nodes(NodeRole.RELAY, 2)
                .nodes(NodeRole.GATEWAY, 1).nodes(NodeRole.ORDERS, 1).nodes(NodeRole.MATCHING, 1).nodes(NodeRole.RISK, 1).basePort(11000).operatorCredential("00")
                .set(Setting.WARM_UP_MS, Setting.WARM_UP_MS.defaultValue());
        for (Setting setting : Setting.values()) if (Long.getLong(setting.name()) != null) layout.set(setting, Long.getLong(setting.name()));
        ClusterFile.write(layout.build(), directory.resolve("cluster.toml"));
        meridian("found", "found", "sequencer-1").waitFor();
        cluster = ClusterFile.read(directory.resolve("cluster.toml"));
        // As in a local cluster, so that each warms up thoroughly.
        for (NodeConfig node : cluster.nodes(NodeRole.SEQUENCER).subList(1, 3)) {
            Files.copy(cluster.node("sequencer-1").orElseThrow().directory().resolve(ClusterId.FOUNDER_FILE), Files.createDirectories(node.directory()).resolve(ClusterId.FOUNDER_FILE));
        }
        for (NodeConfig node : cluster.nodes()) if (node.has(NodeRole.SEQUENCER) || node.has(NodeRole.RELAY)) start(node);
        for (NodeConfig node : cluster.nodes()) if (node.has(NodeRole.SEQUENCER) || node.has(NodeRole.RELAY)) awaitReady(node);
        LiveNode gateway = LiveNode.embedded(cluster, "gateway-1");
        for (int i = 0; i < SUBMITTERS; i++) submit(gateway, i, rate / SUBMITTERS);
        read(gateway);
        Thread.sleep(Long.getLong("warmUp", 15) * 1000);
        NodeConfig leader = leader();
        long term = number(leader, "term"), entries = number(leader, "raft_committed"), first = number(leader, "sequence");
        Map<String, long[]> before = threads(leader);
        if (System.getenv("DURING") != null) {
            ProcessBuilder during = new ProcessBuilder("bash", "-c", System.getenv("DURING")).inheritIO();
            during.environment().putAll(Map.of("LEADER", pid(leader), "FOLLOWER", pid(follower()), "RELAY", "" + PROCESSES.get("relay-1").pid()));
            during.start();
        }
        startNanos = System.nanoTime();
        Thread.sleep(seconds * 1000);
        Map<String, long[]> after = threads(leader);
        startNanos = Long.MAX_VALUE;
        synchronized (ALL) {
            System.out.printf("%d/s: p50 %d p90 %d p99 %d p99.9 %d max %d us; %d entries/s; %d elections; load %s%n",
                    (number(leader, "sequence") - first) / seconds, ALL.getValueAtPercentile(50), ALL.getValueAtPercentile(90),
                    ALL.getValueAtPercentile(99), ALL.getValueAtPercentile(99.9), ALL.getMaxValue(),
                    (number(leader, "raft_committed") - entries) / seconds, number(leader, "term") - term,
                    Files.readString(Path.of("/proc/loadavg")).split(" ")[0]);
            System.out.println("worst of each second, ms: " + SECOND_MAX);
        }
        double total = 0, wakes = 0;
        for (String name : after.keySet()) {
            long[] was = before.getOrDefault(name, new long[2]);
            double share = (after.get(name)[0] - was[0]) / 1e9 / seconds, woken = (after.get(name)[1] - was[1]) / (double) seconds;
            total += share;
            wakes += woken;
            if (share > 0.008 && Boolean.getBoolean("threads")) System.out.printf("  %-32s %.3f %6.0f/s%n", name, share, woken);
        }
        System.out.printf("processors %.2f, %.0f wake-ups/s%n", total, wakes);
        for (int i = 4; i < args.length; i++) fault(args[i]);
    }

    static void read(Node node) {
        Histogram second = new Histogram(3);
        long[] next = new long[SUBMITTERS * SESSIONS + 1], now = new long[2];
        Network network = node.newNetwork();
        RelayTail tail = new RelayTail(node, network).wokenByRelays(true);
        tail.seek(1);
        RecordHandler handler = (sequence, time, kind, writer, payload, offset, length) -> {
            if (kind != RecordKind.REQUEST) return;
            if (payload.getLong(offset + 8) != ++next[writer]) throw new IllegalStateException("gap or duplicate at " + sequence);
            long wait = Math.max(0, now[0] - payload.getLong(offset));
            if (wait > worstNanos) worstNanos = wait;
            if (now[0] > startNanos) second.recordValue(wait / 1000);
            if ((sequence & 63) == 0) {
                readSequence = sequence;
                newestSentNanos = payload.getLong(offset);
            }
        };
        node.run("reader", network, new Duty() {
            public int doWork(long nowNanos) {
                now[0] = nowNanos;
                if (nowNanos - now[1] > 1_000_000_000L && second.getTotalCount() > 0) {
                    now[1] = nowNanos;
                    synchronized (ALL) {
                        SECOND_MAX.add(second.getMaxValue() / 1000);
                        ALL.add(second);
                    }
                    second.reset();
                }
                int records = tail.poll(handler, 4096);
                if (records > 0) readNanos = nowNanos;
                return records;
            }

            public long idleNanos() {
                return tail.idleNanos();
            }
        });
    }

    static void submit(Node node, int index, long rate) {
        Network network = node.newNetwork();
        Ingress ingress = new SequencerClient(node, network);
        UnsafeBuffer payload = new UnsafeBuffer(new byte[PAYLOAD]);
        for (int s = 1; s <= SESSIONS; s++) ingress.login(index * SESSIONS + s, 0, payload, 0, 0);
        long began = System.nanoTime() + 1_000_000_000;
        node.run("submitter-" + index, network, new Duty() {
            long sent;

            public int doWork(long nowNanos) {
                // The submitter's own sleep is not counted, unless it is late by more than 1 ms.
                for (long due = (long) ((nowNanos - began) / 1e9 * rate); sent < due && ingress.pendingBytes() < 64 << 20; sent++) {
                    long intended = began + (long) (sent * 1e9 / rate);
                    payload.putLong(0, nowNanos - intended < 1_000_000 ? nowNanos : intended);
                    payload.putLong(8, sent / SESSIONS + 1);
                    ingress.request(index * SESSIONS + (int) (sent % SESSIONS * 7919 % SESSIONS) + 1, 1, sent / SESSIONS + 1, payload, 0, PAYLOAD);
                    if (index == 0 && sent % 100_000 == 0) ingress.releaseHistoryBefore(Math.max(0, readSequence - Long.getLong("kept", 4_000_000)));
                }
                ingress.poll(nowNanos);
                LockSupport.parkNanos(rate == 0 ? 20_000_000 : CYCLE_NANOS);
                return 1;
            }
        });
    }

    static void fault(String action) throws Exception {
        NodeConfig leader = leader();
        Process process = PROCESSES.get(leader.name());
        List<NodeConfig> all = cluster.nodes(NodeRole.SEQUENCER);
        long term = number(leader, "term");
        NodeConfig away = follower();
        if (action.equals("behind")) {
            ADMIN.fault(away, "isolate", Map.of("on", true));
            Thread.sleep(20_000);
        }
        Process freezer = new ProcessBuilder("bash", "-c", "read -r && kill -STOP " + process.pid()).start();
        Thread.sleep(100);
        worstNanos = 0;
        System.err.println("STEP " + System.currentTimeMillis() + " FAULT:" + action);
        switch (action) {
            case "kill" -> process.destroyForcibly();
            case "behind" -> {
                process.destroyForcibly();
                ADMIN.fault(away, "isolate", Map.of("on", false));
                Thread.sleep(300);
                while (System.nanoTime() - readNanos > 100_000_000) Thread.sleep(1);
            }
            case "pause" -> { freezer.getOutputStream().write('\n'); freezer.getOutputStream().flush(); }
            case "isolate" -> ADMIN.fault(leader, "isolate", Map.of("on", true));
            case "transfer" -> ADMIN.action(leader, "transfer", Map.of());
            case "restart" -> all.forEach(node -> PROCESSES.get(node.name()).destroyForcibly());
        }
        Thread.sleep(action.equals("restart") ? 500 : 2000);
        freezer.destroy();
        long during = worstNanos, began = System.nanoTime();
        worstNanos = 0;
        switch (action) {
            case "kill", "behind" -> start(leader);
            case "pause" -> new ProcessBuilder("bash", "-c", "kill -CONT " + process.pid()).start().waitFor();
            case "isolate" -> ADMIN.fault(leader, "isolate", Map.of("on", false));
            case "restart" -> {
                System.err.println("STEP " + System.currentTimeMillis() + " FAULT:start");
                for (NodeConfig node : all) start(node);
                while (readNanos < began) Thread.sleep(1);
                long firstNanos = System.nanoTime();
                while (System.nanoTime() - newestSentNanos > 100_000_000) Thread.sleep(1);
                System.out.printf("restart: first record after %d ms, level after %d ms%n", (firstNanos - began) / 1_000_000, (System.nanoTime() - began) / 1_000_000);
            }
        }
        Thread.sleep(200);
        awaitReady(leader);
        long readyMillis = (System.nanoTime() - began) / 1_000_000;
        Thread.sleep(action.equals("kill") || action.equals("restart") ? 9000 : 1000);
        System.out.printf("%s: worst wait %d ms; ready again after %d ms, worst wait meanwhile %d ms; %d new terms%n",
                action, during / 1_000_000, readyMillis, worstNanos / 1_000_000, number(leader(), "term") - term);
    }

    static void start(NodeConfig node) throws Exception {
        PROCESSES.put(node.name(), meridian(node.name(), "node", node.name(), "--fault-injection"));
    }

    static Process meridian(String log, String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(distribution.resolve("meridian").toString()));
        command.addAll(List.of(arguments));
        command.addAll(List.of("-c", directory.resolve("cluster.toml").toString()));
        return new ProcessBuilder(command).redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve(log + ".log").toFile())).start();
    }

    static void awaitReady(NodeConfig node) throws Exception {
        while (!ADMIN.status(node).map(status -> status.path("ready").asBoolean()).orElse(false)) {
            if (!PROCESSES.get(node.name()).isAlive()) throw new IllegalStateException(node.name() + " has ended");
            Thread.sleep(50);
        }
    }

    static NodeConfig leader() {
        while (true) for (NodeConfig node : cluster.nodes(NodeRole.SEQUENCER)) if (number(node, "leader") == 1) return node;
    }

    static NodeConfig follower() {
        NodeConfig leader = leader();
        return cluster.nodes(NodeRole.SEQUENCER).stream().filter(node -> node != leader).findFirst().orElseThrow();
    }

    static String pid(NodeConfig node) {
        return "" + PROCESSES.get(node.name()).pid();
    }

    static long number(NodeConfig node, String name) {
        return ADMIN.status(node).map(status -> status.path(name).asLong()).orElse(0L);
    }

    /** Nanoseconds on a processor and times scheduled, by kind of node and name of thread. */
    static Map<String, long[]> threads(NodeConfig leader) throws Exception {
        Map<String, long[]> sums = new TreeMap<>();
        for (String node : PROCESSES.keySet()) {
            String kind = node.equals(leader.name()) ? "leader " : node.startsWith("relay") ? "relays " : "followers ";
            try (var tasks = Files.list(Path.of("/proc/" + PROCESSES.get(node).pid() + "/task"))) {
                for (Path task : tasks.toList()) {
                    try {
                        String[] figures = Files.readString(task.resolve("schedstat")).trim().split(" ");
                        long[] sum = sums.computeIfAbsent(kind + Files.readString(task.resolve("comm")).trim().replaceAll("[0-9]+", ""), any -> new long[2]);
                        sum[0] += Long.parseLong(figures[0]);
                        sum[1] += Long.parseLong(figures[2]);
                    } catch (java.io.IOException ended) {
                    }
                }
            }
        }
        return sums;
    }
}
