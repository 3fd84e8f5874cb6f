import meridian.replica.lineage.Stamp;
import java.nio.file.Path;
import java.util.*;
import meridian.platform.*;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.Channel;
import meridian.replica.History;
import meridian.replica.archive.*;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Fills an archive as fast as it goes with 60-byte messages over 120,000 skewed keys, then times reads over TCP. */
public class Archive {
    public static void main(String[] arguments) {
        ClusterConfig cluster = new ClusterLayout(Path.of(arguments[0])).basePort(12500).nodes(NodeRole.SNAPSHOTTER, 1).build();
        LiveNode node = LiveNode.embedded(cluster, "snapshotter-1");
        OutputArchive archive = OutputArchive.start(node, () -> true);
        ArchiveWriter writer = archive.writerAfter(0, sequence -> Stamp.EMPTY);
        long messages = 100_000_000, start = System.nanoTime();
        long[] numbers = new long[120_000];
        SplittableRandom random = new SplittableRandom(1);
        UnsafeBuffer message = new UnsafeBuffer(new byte[60]);
        for (long sequence = 1; sequence <= messages; sequence++) {
            // The last keys are used at the very start and never again.
            int key = sequence <= 1000 ? numbers.length - (int) sequence : (int) (Math.pow(random.nextDouble(), 4) * 119_000);
            message.putLong(8, sequence);
            message.putLong(16, 1_800_000_000_000_000_000L + sequence / 500 * 512_345);
            message.putLong(24, ++numbers[key]);
            message.putLong(32, sequence - random.nextInt(100_000));
            message.putLong(40, 50_000 + random.nextInt(400));
            message.putLong(48, random.nextInt(100));
            writer.onOutput(Channel.RESPONSE, key, numbers[key], message, 0, 60);
            if (sequence % 512 == 0) writer.advance(sequence, sequence);
        }
        writer.cut(messages);
        while (archive.resumeAfter() != messages) writer.advance(messages, messages);
        System.out.printf("%.1f million a second, %d ns of CPU and %d bytes each%n", messages * 1e3 / (System.nanoTime() - start),
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / messages,
                (long) node.admin().status().get("archive_bytes") / messages);
        Network network = node.newNetwork();
        ArchiveClient client = new ArchiveClient(node, network);
        for (int i = 0; i < 1000; i++) network.poll(client.poll(System.nanoTime()) + 1_000_000); // Connects.
        for (int firstKey : new int[] {0, 0, 100_000, 119_500}) {
            long[] got = {0, 0};
            start = System.nanoTime();
            for (int i = 0; i < 400; i++) {
                int key = firstKey + i % 10;
                client.read(Channel.RESPONSE, key, 1 + random.nextLong(numbers[key]), 256, messages, numbers[key] + 1, new History.Reader() {
                    public void onOutput(Channel channel, int of, long number, DirectBuffer bytes, int offset, int length) { got[0]++; }
                    public void onEnd() { got[1]++; }
                    public void onGone(long oldest) { throw new AssertionError(); }
                });
                while (got[1] <= i) network.poll(client.poll(System.nanoTime()) > 0 ? 0 : 100_000);
            }
            System.out.printf("keys from %d: %.2f ms and %d messages a read%n", firstKey, (System.nanoTime() - start) / 400e6, got[0] / 400);
        }
        System.exit(0);
    }
}
