import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import meridian.operator.Roles;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.replica.Replica;
import meridian.stream.block.BlockBuilder;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamLog;
import meridian.stream.net.Standing;
import meridian.stream.net.StreamServer;
import meridian.stream.relay.Relay;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Plays a tape through a real relay and one real replica, which is the only witness, and prints the processor time of its threads.
 * Arguments: the tape, a scratch directory, records a second, and the replica's other roles.
 */
public final class WholeReplica {
    private static final int BLOCK = 256;

    public static void main(String[] arguments) throws Exception {
        long rate = Long.parseLong(arguments[2]);
        Set<NodeRole> roles = EnumSet.of(NodeRole.MATCHING);
        List.of(arguments).subList(3, arguments.length).forEach(role -> roles.add(NodeRole.valueOf(role)));
        ClusterConfig cluster = new ClusterLayout(Path.of(arguments[1]))
                .nodes(NodeRole.SEQUENCER, 1).nodes(NodeRole.RELAY, 1).nodes(roles, 1).build();
        LiveNode sequencer = LiveNode.embedded(cluster, "sequencer-1");
        StreamLog log = StreamLog.open(sequencer);
        Network serving = sequencer.newNetwork();
        Standing standing = new Standing.Fixed(List.of(sequencer.config().id()), 0, true, Timelines.NONE.then(11, 1, 0));
        sequencer.run("stream", serving, new StreamServer(sequencer, serving, log, standing));
        Relay.start(LiveNode.embedded(cluster, "relay-1"));
        LiveNode replica = LiveNode.embedded(cluster, "matching-1");
        Replica.start(replica, Roles.factories(roles));

        List<Path> files = Files.list(Path.of(arguments[0])).sorted().toList();
        List<UnsafeBuffer> parts = new ArrayList<>();
        for (Path file : files) {
            parts.add(new UnsafeBuffer(Files.readAllBytes(file)));
        }
        if (Envelope.templateId(parts.get(0), 16) != GenesisEncoder.TEMPLATE_ID) {
            throw new IllegalArgumentException("the tape does not begin with the genesis");
        }
        new GenesisEncoder().wrap(parts.get(0), 16 + Envelope.HEADER_BYTES).witnesses(0, (short) replica.config().id());
        BlockBuilder block = new BlockBuilder().inTimeline(11);
        for (int part = 0; part < parts.size(); part++) {
            boolean measured = files.get(part).toString().endsWith(".measured");
            UnsafeBuffer bytes = parts.get(part);
            Map<String, Long> before = processorNanos();
            long first = log.lastSequence();
            long startNanos = System.nanoTime();
            for (int at = 0; at < bytes.capacity(); ) {
                LockSupport.parkNanos(startNanos + (log.lastSequence() - first) * 1_000_000_000 / (measured ? rate : 150_000) - System.nanoTime());
                while (!log.hasRoom()) {
                    LockSupport.parkNanos(100_000);
                }
                block.begin(log.lastSequence() + 1, log.lastDigest());
                long timeNanos = bytes.getLong(at);
                for (; at < bytes.capacity() && block.count() < BLOCK; at += 16 + bytes.getShort(at + 12)) {
                    block.add(RecordKind.values()[bytes.getShort(at + 14)], bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
                }
                log.append(block.finish(timeNanos, 0));
            }
            while (((Number) replica.admin().status().get("certified")).longValue() < log.lastSequence()) {
                Thread.sleep(5);
            }
            long records = log.lastSequence() - first;
            if (measured) {
                StringBuilder line = new StringBuilder("%,d a second; ns a record:".formatted(records * 1_000_000_000 / (System.nanoTime() - startNanos)));
                processorNanos().forEach((name, nanos) -> line.append(" %s %d".formatted(name, (nanos - before.getOrDefault(name, 0L)) / records)));
                System.out.println(line + "; " + replica.admin().status().get("state"));
            }
        }
        System.exit(0);
    }

    private static Map<String, Long> processorNanos() {
        Map<String, Long> all = new TreeMap<>();
        Thread.getAllStackTraces().keySet().stream().filter(thread -> thread.getName().startsWith("matching-1/")).forEach(thread ->
                all.merge(thread.getName().replaceAll(".*/|-?\\d", ""), ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()), Long::sum));
        return all;
    }
}
