import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.sequencer.Sequencer;
import meridian.stream.ingress.SequencerClient;
import org.agrona.concurrent.UnsafeBuffer;

/** Kills three sequencers just before a checkpoint is due, starts them again, and times each step of their return. */
public class ColdStart {
    static final int SESSIONS = 60_000;
    static final int PER_SECOND = 300_000;
    static final Map<String, Long> STEPS = new ConcurrentHashMap<>();

    static ClusterConfig cluster(String[] args) {
        return new ClusterLayout(Path.of(args[0]))
                .basePort(Integer.parseInt(args[1]))
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.GATEWAY, 1)
                .set(Setting.SEGMENT_MB, Long.parseLong(args[2]))
                .build();
    }

    public static void main(String[] args) throws Exception {
        if (args.length > 3) {
            member(args);
            return;
        }
        List<Process> members = startAll(args, true);
        try {
            long sent = load(args);
            for (Process member : members) {
                member.destroyForcibly();
            }
            for (Process member : members) {
                member.waitFor();
            }
            STEPS.clear();
            members = startAll(args, false);
            for (int i = 0; i < 3000 && STEPS.keySet().stream().filter(step -> step.endsWith("replayed")).count() < 3; i++) {
                Thread.sleep(10);
            }
            Thread.sleep(200);
            System.out.printf("segment_mb %s, %d records: of a majority, ms from the start: open %d, leader %d, replayed %d%n",
                    args[2], sent, second("open"), second("commit"), second("replayed"));
        } finally {
            members.forEach(Process::destroyForcibly);
        }
        System.exit(0);
    }

    static long second(String step) {
        return STEPS.entrySet().stream().filter(entry -> entry.getKey().endsWith(step))
                .mapToLong(Map.Entry::getValue).sorted().skip(1).findFirst().orElse(-1);
    }

    /** Runs until seven tenths of an interval after it has seen the third checkpoint. */
    static long load(String[] args) throws Exception {
        LiveNode node = LiveNode.embedded(cluster(args), "gateway-1");
        Network network = node.newNetwork();
        SequencerClient client = new SequencerClient(node, network);
        UnsafeBuffer payload = new UnsafeBuffer(new byte[64]);
        for (int session = 1; session <= SESSIONS; session++) {
            client.login(session, 0, payload, 0, 0);
        }
        while (client.pendingBytes() > 0) {
            client.poll(System.nanoTime());
            network.poll(1_000_000);
        }
        Path checkpoint = cluster(args).node("sequencer-1").orElseThrow().directory().resolve("checkpoint");
        List<Long> sentAtCheckpoints = new ArrayList<>();
        long startNanos = System.nanoTime();
        long sent = 0;
        long stopAt = Long.MAX_VALUE;
        for (long modified = 0; sent < stopAt || client.pendingBytes() > 0; network.poll(500_000)) {
            long due = Math.min(Math.min(stopAt, sent + 600), (System.nanoTime() - startNanos) / 1_000 * PER_SECOND / 1_000_000);
            for (; sent < due && client.pendingBytes() < 256 << 10; sent++) {
                client.request((int) (sent % SESSIONS) + 1, 1, sent / SESSIONS + 1, payload, 0, 64);
            }
            client.poll(System.nanoTime());
            if (checkpoint.toFile().lastModified() != modified) {
                modified = checkpoint.toFile().lastModified();
                sentAtCheckpoints.add(sent);
                if (sentAtCheckpoints.size() == 3) {
                    stopAt = sent + (sent - sentAtCheckpoints.get(0)) / 2 * 7 / 10;
                }
            }
        }
        return sent;
    }

    static List<Process> startAll(String[] args, boolean fresh) throws Exception {
        List<Process> members = new ArrayList<>();
        for (int i = 1; i <= 3; i++) {
            List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
            command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), "ColdStart"));
            command.addAll(List.of(args));
            command.addAll(List.of("sequencer-" + i, "" + fresh));
            Process member = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
            members.add(member);
            new Thread(() -> new BufferedReader(new InputStreamReader(member.getInputStream())).lines().forEach(line -> {
                String[] words = line.split(" ");
                STEPS.put(words[0] + words[1], Long.parseLong(words[2]));
                // -Dsteps=true prints each step of a start, and has no gain to measure. It is off to keep the totals
                // readable. Turn it on to see where a start's time goes (journal/017).
                if (!fresh && Boolean.getBoolean("steps")) {
                    System.out.println(line);
                }
            })).start();
        }
        return members;
    }

    static void member(String[] args) throws Exception {
        long startMillis = ManagementFactory.getRuntimeMXBean().getStartTime();
        Files.createDirectories(cluster(args).node(args[3]).orElseThrow().directory());
        LiveNode node = LiveNode.embedded(cluster(args), args[3]);
        Sequencer.start(node, Boolean.parseBoolean(args[4]));
        long held = (Long) node.admin().status().get("sequence");
        long checkpointIndex = (Long) node.admin().status().get("raft_applied");
        Map<String, Boolean> told = new java.util.HashMap<>();
        for (; told.size() < 4; Thread.sleep(2)) {
            boolean ready = node.admin().reasonsNotReady().isEmpty();
            Map<String, Object> status = node.admin().status();
            long sequence = (Long) status.get("sequence");
            long committed = (Long) status.get("raft_committed");
            boolean applying = (Long) status.get("raft_applied") > checkpointIndex;
            Map<String, Boolean> steps = Map.of(
                    "open", committed >= checkpointIndex, "commit", committed > checkpointIndex,
                    "replayed", applying && sequence >= held, "ready", ready);
            steps.forEach((step, reached) -> {
                if (reached && told.put(step, true) == null) {
                    System.out.printf("%s %s %d ms: checkpoint at entry %d, committed %d, %d records to replay%n",
                            args[3], step, System.currentTimeMillis() - startMillis, checkpointIndex, committed,
                            Math.max(0, held - sequence));
                }
            });
        }
        Thread.sleep(Long.MAX_VALUE);
    }
}
