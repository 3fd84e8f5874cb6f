import java.nio.file.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.*;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.*;
import meridian.stream.*;
import meridian.stream.block.BlockBuilder;
import meridian.stream.log.StreamLog;
import meridian.stream.net.*;
import meridian.stream.relay.Relay;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Real relay processes between three stand-in sequencers, which append the same blocks on the same timetable, and one
 * reader. Each step is a fault, then the delay from a block's due time to the reader, and the attestation's round trip.
 * Arguments: directory, messages a second, relays, then steps such as wait, KILL:relay-1, STOP:sequencer-2, wipe:relay-1.
 */
public class Relays {
    static final int BASE_PORT = Integer.getInteger("port", 12000), STEP_SECONDS = 4;
    static final Map<String, Process> processes = new TreeMap<>();
    static String[] shared;

    public static void main(String[] arguments) throws Exception {
        shared = Arrays.copyOf(arguments, 3);
        int rate = Integer.parseInt(arguments[1]), relays = Integer.parseInt(arguments[2]);
        List<NodeConfig> nodes = new ArrayList<>();
        for (int i = 1; i <= 4 + relays; i++) {
            NodeRole role = i <= 3 ? NodeRole.SEQUENCER : i <= 3 + relays ? NodeRole.RELAY : NodeRole.MATCHING;
            String name = role.label() + "-" + (i <= 3 ? i : role == NodeRole.RELAY ? i - 3 : 1);
            // With more than two relays the reader sees only the last, which is a child in the tree.
            String host = relays > 2 && i >= 3 + relays ? "127.0.0.2" : "127.0.0.1";
            nodes.add(new NodeConfig(i, name, role, host, BASE_PORT + 4 * i, Path.of(arguments[0], name)));
        }
        LiveNode node = LiveNode.embedded(new ClusterConfig("x", "", nodes, Map.of()), System.getProperty("node", "matching-1"));
        long start = Long.getLong("start", System.nanoTime() + 3_000_000_000L);
        switch (node.config().role()) {
            case RELAY -> Relay.start(node);
            case SEQUENCER -> sequence(node, rate, start);
            default -> read(node, start, Arrays.copyOfRange(arguments, 3, arguments.length));
        }
    }

    static void sequence(LiveNode node, int rate, long start) {
        StreamLog log = StreamLog.open(node);
        Network network = node.newNetwork();
        node.run("stream", network, new StreamServer(node, network, log, new Standing.Fixed(List.of(1, 2, 3), 0, node.config().id() == 1)));
        int blocksPerSecond = Math.min(rate, 2000), records = rate / blocksPerSecond;
        BlockBuilder builder = new BlockBuilder();
        UnsafeBuffer payload = new UnsafeBuffer(new byte[48]);
        for (long index = log.lastSequence() / records; ; index++) {
            long due = start + index * (1_000_000_000L / blocksPerSecond);
            while (due - System.nanoTime() > 0) LockSupport.parkNanos(due - System.nanoTime());
            builder.begin(log.lastSequence() + 1, log.lastDigest());
            for (int i = 1; i <= records; i++) {
                payload.putLong(0, log.lastSequence() + i);
                builder.add(RecordKind.REQUEST, i, payload, 0, 48);
            }
            log.append(builder.finish(due, Math.max(0, log.lastSequence() - 15_000_000)));
            network.wakeUp();
        }
    }

    static void read(LiveNode node, long start, String[] steps) throws Exception {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> processes.values().forEach(Process::destroyForcibly)));
        for (NodeConfig other : node.cluster().nodes()) if (other != node.config()) spawn(other.name(), start);
        Network network = node.newNetwork();
        StreamTail tail = new RelayTail(node, network);
        Histogram delay = new Histogram(3), roundTrip = new Histogram(3);
        long[] last = {0, 0, 0};
        RecordHandler reader = (sequence, time, kind, writer, payload, offset, length) -> {
            if (sequence != ++last[0] || payload.getLong(offset) != sequence) throw new AssertionError(sequence);
            if (time != last[1]) delay.recordValue((System.nanoTime() - (last[1] = time)) / 1000);
        };
        for (String step : steps) {
            Thread fault = new Thread(() -> inject(step.split(":"), start));
            Map<String, Long> cpu = new TreeMap<>();
            processes.forEach((name, process) -> cpu.put(name, cpuMillis(process)));
            fault.start();
            for (long end = System.nanoTime() + STEP_SECONDS * 1_000_000_000L; System.nanoTime() < end; ) {
                if (tail.poll(reader, 4096) > 0) tail.attest(last[0], System.nanoTime());
                tail.pollAttestations((witness, sequence, sentAt) -> {
                    if (sequence > last[2]) roundTrip.recordValue((System.nanoTime() - sentAt) / 1000);
                    last[2] = Math.max(last[2], sequence);
                });
                network.poll(0);
            }
            cpu.replaceAll((name, before) -> Math.max(0, cpuMillis(processes.get(name)) - before) / STEP_SECONDS / 10);
            System.out.printf("%-18s block %s  attestation %s  read %,d  cpu%% %s%n", step, summary(delay), summary(roundTrip), last[0], cpu.values());
        }
        System.exit(0);
    }

    static void inject(String[] step, long start) {
        try {
            switch (step[0]) {
                case "wait" -> {}
                case "wipe", "start" -> {
                    if (step[0].equals("wipe")) {
                        processes.get(step[1]).destroyForcibly().waitFor();
                        Path disk = Path.of(shared[0], step[1]);
                        Files.move(disk, disk.resolveSibling("wiped-" + System.nanoTime()));
                    }
                    spawn(step[1], start);
                }
                default -> new ProcessBuilder("bash", "-c", "kill -" + step[0] + " " + processes.get(step[1]).pid()).start();
            }
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    static void spawn(String name, long start) throws Exception {
        List<String> command = new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED", "-Xmx256m", "-XX:+UseSerialGC", "-Dnode=" + name,
                "-Dstart=" + start, "-Dport=" + BASE_PORT, "-cp", System.getProperty("java.class.path"), "Relays"));
        command.addAll(List.of(shared));
        processes.put(name, new ProcessBuilder(command).redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(Path.of(shared[0], name + ".log").toFile())).start());
    }

    static long cpuMillis(Process process) {
        return process.info().totalCpuDuration().map(java.time.Duration::toMillis).orElse(0L);
    }

    static String summary(Histogram micros) {
        String text = "%4d/%6d/%7d us".formatted(micros.getValueAtPercentile(50), micros.getValueAtPercentile(99), micros.getMaxValue());
        micros.reset();
        return text;
    }
}
