import java.nio.file.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.*;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.*;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.*;
import meridian.sequencer.Sequencer;
import meridian.stream.RelayTail;
import meridian.stream.ingress.*;
import meridian.stream.relay.Relay;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.UnsafeBuffer;

/** Three sequencer processes and a relay; open-loop submitters; the wait from intended send to a reader of the relay. */
public class CommitPath {
    static final int SUBMITTERS = 8, SESSIONS = 7_500, PAYLOAD = 50;
    static final AdminClient ADMIN = new AdminClient();
    static final Map<String, Process> PROCESSES = new java.util.concurrent.ConcurrentHashMap<>();
    static volatile long worstNanos, startNanos = Long.MAX_VALUE;
    static ClusterConfig cluster;
    static Path directory;

    public static void main(String[] args) throws Exception {
        directory = Path.of(args[1]);
        if (args[0].equals("node")) {
            cluster = ClusterFile.read(directory.resolve("cluster.toml"));
            LiveNode node = LiveNode.standalone(cluster, cluster.node(args[2]).orElseThrow(), true);
            if (args[2].startsWith("relay")) Relay.start(node); else Sequencer.start(node, Boolean.parseBoolean(args[3]));
            node.markStarted();
            System.in.read();
            Runtime.getRuntime().halt(0);
        }
        Files.createDirectories(directory);
        cluster = new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).nodes(NodeRole.RELAY, 1).nodes(NodeRole.GATEWAY, 1)
                .basePort(Integer.getInteger("port", 11000)).operatorCredential("00").build();
        ClusterFile.write(cluster, directory.resolve("cluster.toml"));
        for (NodeConfig node : cluster.nodes()) if (node.role() != NodeRole.GATEWAY) start(node.name(), true);
        for (NodeConfig node : cluster.nodes(NodeRole.SEQUENCER)) awaitReady(node);
        LiveNode gateway = LiveNode.embedded(cluster, "gateway-1");
        long rate = Long.parseLong(args[2]), seconds = Long.parseLong(args[3]), warmUp = Long.getLong("warmUp", 8);
        for (int i = 0; i < SUBMITTERS; i++) submit(gateway, i, rate / SUBMITTERS);
        Histogram all = new Histogram(3), second = new Histogram(3);
        List<Long> secondP99s = Collections.synchronizedList(new ArrayList<>());
        long[] next = new long[SUBMITTERS * SESSIONS + 1], now = new long[2];
        Network network = gateway.newNetwork();
        RelayTail tail = new RelayTail(gateway, network);
        tail.seek(1);
        RecordHandler handler = (sequence, time, kind, writer, payload, offset, length) -> {
            if (kind != RecordKind.REQUEST) return;
            if (payload.getLong(offset + 8) != ++next[writer]) throw new IllegalStateException("gap or duplicate at " + sequence);
            long wait = Math.max(0, now[0] - payload.getLong(offset));
            if (wait > worstNanos) worstNanos = wait;
            if (now[0] > startNanos) second.recordValue(wait / 1000);
        };
        gateway.run("reader", network, new Duty() {
            public int doWork(long nowNanos) {
                now[0] = nowNanos;
                if (nowNanos - now[1] > 1_000_000_000L && second.getTotalCount() > 0) {
                    now[1] = nowNanos;
                    secondP99s.add(second.getValueAtPercentile(99));
                    synchronized (all) { all.add(second); }
                    second.reset();
                }
                return tail.poll(handler, 256) + 1; // Spins: the reader's own delay is not what we measure.
            }
        });
        Thread.sleep(warmUp * 1000);
        long term = number(leader(), "term"), entries = number(leader(), "raft_committed"), first = number(leader(), "sequence");
        Map<String, Long> cpu = cpuMillis();
        startNanos = System.nanoTime();
        Thread.sleep(seconds * 1000);
        synchronized (all) {
            List<Long> sorted = new ArrayList<>(secondP99s);
            Collections.sort(sorted);
            System.out.printf("%d/s: p50 %d p90 %d p99 %d p99.9 %d max %d us; median second's p99 %d; %d entries/s; %d elections; cores",
                    (number(leader(), "sequence") - first) / seconds, all.getValueAtPercentile(50), all.getValueAtPercentile(90),
                    all.getValueAtPercentile(99), all.getValueAtPercentile(99.9), all.getMaxValue(), sorted.get(sorted.size() / 2),
                    (number(leader(), "raft_committed") - entries) / seconds, number(leader(), "term") - term);
        }
        cpuMillis().forEach((name, millis) -> System.out.printf(" %.2f", (millis - cpu.get(name)) / 1000.0 / seconds));
        System.out.println("; load " + Files.readString(Path.of("/proc/loadavg")).split(" ")[0]);
        for (int i = 4; i < args.length; i++) fault(args[i]);
        PROCESSES.values().forEach(Process::destroyForcibly);
        Runtime.getRuntime().halt(0);
    }

    static void submit(Node node, int index, long rate) {
        Network network = node.newNetwork();
        Ingress ingress = new SequencerClient(node, network);
        UnsafeBuffer payload = new UnsafeBuffer(new byte[PAYLOAD]);
        for (int s = 1; s <= SESSIONS; s++) ingress.login(index * SESSIONS + s, 0, payload, 0, 0);
        long began = System.nanoTime();
        node.run("submitter-" + index, network, new Duty() {
            long sent;
            public int doWork(long nowNanos) {
                // Time is taken at the cycle, so that the submitter's own sleep is not counted; the schedule is still open-loop.
                for (long due = (long) ((nowNanos - began) / 1e9 * rate); sent < due && ingress.pendingBytes() < 64 << 20; sent++) {
                    long intended = began + (long) (sent * 1e9 / rate);
                    payload.putLong(0, nowNanos - intended < 1_000_000 ? nowNanos : intended);
                    payload.putLong(8, sent / SESSIONS + 1);
                    ingress.request(index * SESSIONS + (int) (sent % SESSIONS) + 1, 1, sent / SESSIONS + 1, payload, 0, PAYLOAD);
                }
                ingress.poll(nowNanos);
                LockSupport.parkNanos(100_000);
                return 1;
            }
        });
    }

    static void fault(String action) throws Exception {
        NodeConfig leader = leader();
        NodeConfig victim = action.equals("wipe") ? cluster.nodes(NodeRole.SEQUENCER).stream().filter(n -> n != leader).findFirst().get() : leader;
        Process process = PROCESSES.get(victim.name());
        long term = number(leader, "term");
        worstNanos = 0;
        switch (action) {
            case "kill", "wipe" -> process.destroyForcibly();
            case "full" -> new ProcessBuilder("prlimit", "--pid", "" + process.pid(), "--fsize=100000").start().waitFor();
            case "pause" -> signal("STOP", process);
            case "isolate" -> ADMIN.fault(victim, "isolate", Map.of("on", true));
            case "transfer" -> ADMIN.action(victim, "transfer", Map.of());
            case "corrupt" -> ADMIN.fault(victim, "corrupt", Map.of());
        }
        Thread.sleep(2000);
        long during = worstNanos;
        if (action.equals("wipe")) Files.move(victim.directory(), directory.resolve("wiped-" + System.nanoTime()));
        long began = System.nanoTime();
        worstNanos = 0;
        switch (action) {
            case "kill", "wipe", "full" -> start(victim.name(), false);
            case "pause" -> signal("CONT", process);
            case "isolate" -> ADMIN.fault(victim, "isolate", Map.of("on", false));
        }
        Thread.sleep(200);
        awaitReady(victim);
        long readyMillis = (System.nanoTime() - began) / 1_000_000;
        Thread.sleep(1000);
        System.out.printf("%s: worst wait %d ms; ready again after %d ms, worst wait meanwhile %d ms; %d new terms%n",
                action, during / 1_000_000, readyMillis, worstNanos / 1_000_000, number(leader(), "term") - term);
    }

    static void signal(String name, Process process) throws Exception {
        new ProcessBuilder("bash", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
    }

    static void start(String name, boolean newCluster) throws Exception {
        List<String> command = new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
        command.addAll(List.of(System.getenv("NODE_FLAGS").trim().split("\\s+")));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), "CommitPath", "node", directory.toString(), name, "" + newCluster));
        PROCESSES.put(name, new ProcessBuilder(command).redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve(name + ".log").toFile())).start());
    }

    static void awaitReady(NodeConfig node) throws Exception {
        while (!ADMIN.status(node).map(status -> status.path("ready").asBoolean()).orElse(false)) Thread.sleep(50);
    }

    static NodeConfig leader() {
        while (true) for (NodeConfig node : cluster.nodes(NodeRole.SEQUENCER)) if (number(node, "leader") == 1) return node;
    }

    static long number(NodeConfig node, String name) {
        return ADMIN.status(node).map(status -> status.path(name).asLong()).orElse(0L);
    }

    static Map<String, Long> cpuMillis() {
        Map<String, Long> millis = new TreeMap<>();
        PROCESSES.forEach((name, process) -> millis.put(name, process.info().totalCpuDuration().orElseThrow().toMillis()));
        return millis;
    }
}
