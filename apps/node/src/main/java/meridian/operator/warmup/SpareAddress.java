package meridian.operator.warmup;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Where scratch nodes listen. On Linux all of 127/8 is loopback, so the ports of a random address are nobody else's. */
record SpareAddress(String host, int port) {
    static SpareAddress find() throws IOException {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String host = "127." + random.nextInt(128, 255) + "." + random.nextInt(256) + "." + random.nextInt(1, 255);
        try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getByName(host))) {
            return new SpareAddress(host, probe.getLocalPort());
        }
    }
}
