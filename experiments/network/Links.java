import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.platform.config.FreePorts;
import meridian.platform.net.*;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What a link costs: the true length of a short wait, memory while idle, and CPU and garbage for each echoed frame. */
public class Links implements LinkHandler {
    static final int PAIRS = 9_000; // Both ends are in this process, which may open 20,000 files.
    final List<Link> open = new ArrayList<>();
    final boolean echoes;
    long frames;

    Links(boolean echoes) {
        this.echoes = echoes;
    }

    public static void main(String[] arguments) {
        NettyNetwork.newPollingThread("links", Links::measure).start();
    }

    static void measure() {
        Network network = new NettyNetwork();
        long[] waits = new long[5_000];
        for (int i = 0; i < waits.length; i++) {
            long start = System.nanoTime();
            network.poll(50_000);
            waits[i] = (System.nanoTime() - start) / 1000;
        }
        Arrays.sort(waits);
        System.out.printf("a 50 us wait takes: p50 %d us, p99 %d us%n", waits[2_500], waits[4_950]);

        Links server = new Links(true), client = new Links(false);
        var address = new InetSocketAddress("127.0.0.1", FreePorts.next());
        network.listen(address, Wire.SOUP, server);
        long before = heapBytes();
        for (int i = 0; i < PAIRS; i++) {
            network.connect(address, Wire.SOUP, client);
            network.poll(0);
        }
        while (server.open.size() < PAIRS || client.open.size() < PAIRS) network.poll(1_000_000);
        System.out.printf("an idle link holds %d bytes of heap%n", (heapBytes() - before) / (2 * PAIRS));

        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var frame = new UnsafeBuffer(new byte[56]);
        for (int round = 0; round < 3; round++) {
            long cpu = threads.getCurrentThreadCpuTime(), garbage = threads.getCurrentThreadAllocatedBytes();
            client.frames = 0;
            int sent = 0;
            while (sent < 200_000) {
                for (int i = 0; i < 32; i++, sent++) {
                    Link link = client.open.get((int) (sent * 7919L % PAIRS));
                    link.send(frame, 0, 56);
                    link.flush();
                }
                while (client.frames < sent) network.poll(0);
            }
            System.out.printf("one write and one read: %.1f us of CPU, %d bytes of garbage%n",
                    (threads.getCurrentThreadCpuTime() - cpu) / 2e3 / sent,
                    (threads.getCurrentThreadAllocatedBytes() - garbage) / 2 / sent);
        }
        network.close();
    }

    static long heapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    public void onOpen(Link link) {
        open.add(link);
    }

    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        frames++;
        if (echoes) {
            link.send(frame, offset, length);
            link.flush();
        }
    }

    public void onClose(Link link, String reason) {
        throw new IllegalStateException(reason);
    }
}
