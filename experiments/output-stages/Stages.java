package meridian.delivery;

import meridian.replica.lineage.Stamp;
import meridian.replica.archive.OutputArchive;
import meridian.replica.archive.ArchiveWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import meridian.core.Core;
import meridian.frontend.common.SharedStream;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.fix.ExecutionReport;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.soup.Packets;
import meridian.replica.output.OutputRing;
import meridian.replica.output.RecentOutput;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Plays a tape's output through two replicas' rings, role threads and links to the threads of front ends, over real sockets. It
 * prints the processor time of each kind of thread. Arguments: the tape, a scratch directory, and requests a second.
 * With {@code archive} for the last, it plays the output into an archive instead, as quickly as that takes it.
 */
public final class Stages {
    private static final int BATCH = 256;
    private static final int DESKS = 8;
    private static final int ROUNDS = 4;
    private static final Channel[] CHANNELS = Channel.values();
    private static final Map<Channel, NodeRole> ROLES = Map.of(
            Channel.RESPONSE, NodeRole.GATEWAY, Channel.FEED, NodeRole.MARKETDATA, Channel.CLEARING, NodeRole.DROPCOPY);

    private static final ExpandableArrayBuffer outputs = new ExpandableArrayBuffer(1 << 30);
    private static final List<Integer> batchEnds = new ArrayList<>();
    private static final long[] made = new long[CHANNELS.length];
    private static final AtomicLong received = new AtomicLong();
    private static int end;
    private static long first;
    private static long records;

    public static void main(String[] arguments) throws Exception {
        play(Path.of(arguments[0]));
        if (arguments[2].equals("archive")) {
            archive(Path.of(arguments[1]));
        }
        long rate = Long.parseLong(arguments[2]);
        ClusterLayout layout = new ClusterLayout(Path.of(arguments[1])).nodes(NodeRole.ORDERS, 1);
        ROLES.values().forEach(role -> layout.nodes(role, 2));
        ClusterConfig cluster = layout.build();
        List<Publisher> publishers = List.of(new Publisher(cluster, 1), new Publisher(cluster, 2));
        LiveNode frontEnd = LiveNode.embedded(cluster, "orders-1");
        DeliveryStatus status = new DeliveryStatus(frontEnd.admin());
        for (int desk = 0; desk < DESKS; desk++) {
            listen(frontEnd, status, "desk", NodeRole.GATEWAY, desk, (key, number, message, offset, length) -> {});
        }
        listen(frontEnd, status, "feeds", NodeRole.MARKETDATA, 0, feeds());
        listen(frontEnd, status, "clearing", NodeRole.DROPCOPY, 0, clearing());
        Thread.sleep(2_000);
        System.out.printf("%d bytes for a record, in %.2f responses, %.2f feed messages and %.2f reports%n", end / records,
                (double) made[Channel.RESPONSE.ordinal()] / records, (double) made[Channel.FEED.ordinal()] / records,
                (double) made[Channel.CLEARING.ordinal()] / records);
        for (int round = 0; round < ROUNDS; round++) {
            Map<String, Long> before = processorNanos();
            long startNanos = System.nanoTime();
            int lap = round;
            List<Thread> threads = publishers.stream().map(each -> new Thread(() -> each.run(lap, rate, startNanos))).toList();
            threads.forEach(Thread::start);
            for (Thread thread : threads) {
                thread.join();
            }
            long deadline = System.nanoTime() + 2_000_000_000L;
            while (received.get() < made[0] + made[1] + made[2] && System.nanoTime() < deadline) {
                Thread.sleep(1);
            }
            StringBuilder line = new StringBuilder("%,d a second; ns a record:".formatted(records * 1_000_000_000 / (System.nanoTime() - startNanos)));
            line.append(" rings ").append(publishers.get(0).nanos / records);
            processorNanos().forEach((name, nanos) -> line.append(", %s %d".formatted(name, (nanos - before.get(name)) / records / (name.endsWith("role") ? 2 : 1))));
            System.out.println(line + "; missing " + (made[0] + made[1] + made[2] - received.getAndSet(0)));
        }
        System.exit(0);
    }

    private static void archive(Path directory) {
        LiveNode node = LiveNode.embedded(new ClusterLayout(directory).nodes(NodeRole.SNAPSHOTTER, 1).build(), "snapshotter-1");
        OutputArchive archive = OutputArchive.start(node, () -> true);
        ArchiveWriter writer = archive.writerAfter(first, new ArchiveWriter.LastRecord() {
            public Stamp stampAt(long sequence) {
                return new Stamp(sequence, 0, 0);
            }

            public long runningSeconds() {
                return 0;
            }
        });
        for (int lap = 0; lap < ROUNDS; lap++) {
            long startNanos = System.nanoTime();
            long through = first + lap * records;
            for (int batch = 0, at = 0; batch < batchEnds.size(); batch++) {
                for (; at < batchEnds.get(batch); at += 16 + outputs.getShort(at)) {
                    outputs.putLong(at + 24, outputs.getLong(at + 24) + (lap == 0 ? 0 : records));
                    writer.onOutput(CHANNELS[outputs.getShort(at + 2)], outputs.getInt(at + 4), outputs.getLong(at + 8), outputs, at + 16, outputs.getShort(at));
                }
                through = first + lap * records + Math.min(records, (batch + 1L) * BATCH);
                for (writer.advance(through, through); !writer.hasRoom(); writer.advance(through, through)) {
                    LockSupport.parkNanos(500_000);
                }
            }
            for (writer.cut(through); archive.resumeAfter() != through; writer.advance(through, through)) {
                LockSupport.parkNanos(500_000);
            }
            System.out.printf("%,d a second, until all was durable%n", records * 1_000_000_000 / (System.nanoTime() - startNanos));
        }
        System.exit(0);
    }

    private static Map<String, Long> processorNanos() {
        Map<String, Long> all = new TreeMap<>();
        Thread.getAllStackTraces().keySet().stream().filter(thread -> thread.getName().contains("/:")).forEach(thread ->
                all.merge(thread.getName().split("/:")[1], ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()), Long::sum));
        return all;
    }

    private static MessageHandler feeds() {
        SharedStream[] books = new SharedStream[1_024];
        return (key, number, message, offset, length) -> {
            books[key] = books[key] == null ? new SharedStream(key, Packets::write) : books[key];
            books[key].append(Math.max(0, books[key].lastNumber()) + 1, message, offset, length);
        };
    }

    private static MessageHandler clearing() {
        var header = new MessageHeaderDecoder();
        var fill = new ClearingFillDecoder();
        var notation = new ExecutionReport.Notation("B17-PERP", 2, 4, 6);
        var writer = new FixWriter(Fix.VENUE, "FIRM-3");
        return (key, number, message, offset, length) -> {
            if (Envelope.templateId(message, offset) == ClearingFillDecoder.TEMPLATE_ID) {
                fill.wrapAndApplyHeader(message, offset, header);
                ExecutionReport.write(fill, notation, writer.begin(Fix.EXECUTION_REPORT, number, fill.time()));
                writer.finish();
            }
        };
    }

    private static void listen(LiveNode node, DeliveryStatus status, String name, NodeRole role, int audience, MessageHandler handler) {
        Network network = node.newNetwork();
        long[] count = {0};
        long[] newest = new long[1 << 18];
        ReplicaPair pair = new ReplicaPair(node, network, role, audience, status, new ReplicaPair.Listener() {
            public void onStart(long sequence) {}

            public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {
                if (role != NodeRole.DROPCOPY || number > newest[key]) { // Reports may come twice.
                    handler.onMessage(key, number, message, offset, length);
                    count[0]++;
                    if (role == NodeRole.DROPCOPY) {
                        newest[key] = number;
                    }
                }
            }
        });
        node.run(":" + name, network, nowNanos -> {
            pair.poll(nowNanos);
            received.addAndGet(count[0]);
            count[0] = 0;
            return 0;
        });
    }

    private static final class Publisher {
        final Role[] roles = new Role[CHANNELS.length];
        final UnsafeBuffer transcript = new UnsafeBuffer(new byte[4 << 20]);
        long nanos;

        Publisher(ClusterConfig cluster, int number) {
            ROLES.forEach((channel, role) -> roles[channel.ordinal()] = new Role(LiveNode.embedded(cluster, role.label() + "-" + number), channel));
        }

        /** Fetching a batch from the tape stands for the core, and is not timed. */
        void run(int lap, long rate, long startNanos) {
            nanos = 0;
            for (int batch = 0, from = 0; batch < batchEnds.size(); from = batchEnds.get(batch++)) {
                LockSupport.parkNanos(startNanos + batch * (BATCH * 1_000_000_000L / rate) - System.nanoTime());
                int bytes = batchEnds.get(batch) - from;
                transcript.putBytes(0, outputs, from, bytes);
                for (int at = 0; at < bytes; at += 16 + transcript.getShort(at)) {
                    transcript.putLong(at + 8, transcript.getLong(at + 8) + lap * 100_000_000L);
                    transcript.putLong(at + 24, transcript.getLong(at + 24) + lap * records);
                    transcript.putLong(at + 32, transcript.getLong(at + 32) + lap * 100_000_000_000L);
                }
                for (Role role : roles) {
                    while (role.ring.isNearlyFull()) {
                        LockSupport.parkNanos(100_000);
                    }
                }
                nanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                for (int at = 0; at < bytes; at += 16 + transcript.getShort(at)) {
                    int channel = transcript.getShort(at + 2);
                    roles[channel].ring.onOutput(CHANNELS[channel], transcript.getInt(at + 4), transcript.getLong(at + 8), transcript, at + 16, transcript.getShort(at));
                }
                for (Role role : roles) {
                    role.ring.publish();
                    role.certified = first + lap * records + Math.min(records, (batch + 1L) * BATCH);
                }
                nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                roles[Channel.RESPONSE.ordinal()].network.wakeUp();
            }
        }
    }

    private static final class Role implements Duty, OutputHandler {
        final OutputRing ring;
        final RecentOutput recent;
        final Network network;
        final Outlets outlets;
        volatile long certified = first;
        long released = first;

        Role(LiveNode node, Channel channel) {
            ring = new OutputRing(Set.of(channel), 128 << 20, first);
            recent = new RecentOutput(ring);
            network = node.newNetwork();
            outlets = new Outlets(network, node.config().serviceAddress(ROLES.get(channel)), () -> released, System::nanoTime, question -> {});
            node.run(":" + ROLES.get(channel).label() + " role", network, this);
        }

        public int doWork(long nowNanos) {
            long through = certified;
            released = recent.release(through, 4_096, this);
            outlets.poll(nowNanos);
            return released < through ? 1 : 0;
        }

        public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
            if (channel == Channel.RESPONSE) {
                outlets.sendTo(key % DESKS, 0, key, number, message, offset, length);
            } else {
                outlets.sendToAll(key, number, message, offset, length);
            }
        }
    }

    private static void play(Path tape) throws Exception {
        boolean[] measured = {false};
        Core core = new Core((channel, key, number, message, offset, length) -> {
            if (measured[0]) {
                outputs.putShort(end, (short) length);
                outputs.putShort(end + 2, (short) channel.ordinal());
                outputs.putInt(end + 4, key);
                outputs.putLong(end + 8, number);
                outputs.putBytes(end + 16, message, offset, length);
                end += 16 + length;
                made[channel.ordinal()]++;
            }
        });
        for (Path file : Files.list(tape).sorted().toList()) {
            measured[0] = file.toString().endsWith(".measured");
            first = records == 0 ? core.sequence() : first;
            UnsafeBuffer bytes = new UnsafeBuffer(Files.readAllBytes(file));
            for (int at = 0; at < bytes.capacity(); at += 16 + bytes.getShort(at + 12)) {
                RecordKind kind = RecordKind.values()[bytes.getShort(at + 14)];
                core.onRecord(core.sequence() + 1, bytes.getLong(at), kind, bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
                if (measured[0] && ++records % BATCH == 0) {
                    batchEnds.add(end);
                }
            }
        }
        batchEnds.add(end);
    }
}
