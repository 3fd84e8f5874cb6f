package meridian.platform.config;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import meridian.platform.NodeConfig;

/**
 * Finds loopback ports below the ephemeral range, so that no outgoing connection takes one while its node is down. A
 * JVM claims whole blocks by keeping their first port bound, which keeps concurrent JVMs out of each other's way.
 */
public final class FreePorts {
    private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int USUAL_END_PORT = 32_768;
    private static final int PORTS_SEARCHED = 14_720;
    private static final int LEAST_ROOM_PORTS = 2_048;
    private static final int FIRST_UNPRIVILEGED_PORT = 1_024;

    private static final int END_PORT = endPort(ephemeralRange());
    private static final PortBlocks BLOCKS = new PortBlocks(
            Math.max(FIRST_UNPRIVILEGED_PORT, END_PORT - PORTS_SEARCHED),
            END_PORT,
            FreePorts::claim,
            port -> areFree(port, NodeConfig.MAX_PORTS));

    /** A socket that nothing refers to would be closed. */
    private static final List<ServerSocket> CLAIMS = new ArrayList<>();

    private FreePorts() {}

    /** The first of {@link NodeConfig#MAX_PORTS} free ports in a row. */
    public static synchronized int next() {
        return BLOCKS.next();
    }

    /** Ports are handed out again in turn, and those of a node that is down look free. This keeps them for its return. */
    public static synchronized void hold(int firstPort) {
        BLOCKS.hold(firstPort);
    }

    public static synchronized void release(int firstPort) {
        BLOCKS.release(firstPort);
    }

    public static boolean areFree(int firstPort, int count) {
        for (int port = firstPort; port < firstPort + count; port++) {
            try {
                bind(port).close();
            } catch (IOException taken) {
                return false;
            }
        }
        return true;
    }

    /** Takes the kernel's "FIRST LAST". A range that leaves no room below it cannot be avoided, and is ignored. */
    static int endPort(String ephemeralRange) {
        if (ephemeralRange.isBlank()) {
            return USUAL_END_PORT;
        }
        int firstEphemeral = Integer.parseInt(ephemeralRange.strip().split("\\s+")[0]);
        int end = Math.min(USUAL_END_PORT, firstEphemeral - firstEphemeral % PortBlocks.BLOCK_PORTS);
        return end - FIRST_UNPRIVILEGED_PORT >= LEAST_ROOM_PORTS ? end : USUAL_END_PORT;
    }

    private static String ephemeralRange() {
        // The kernel gives the line only to a single read, which Files.readString does not make.
        try (BufferedReader reader = Files.newBufferedReader(EPHEMERAL_RANGE)) {
            return Objects.requireNonNullElse(reader.readLine(), "");
        } catch (IOException notLinux) {
            return "";
        }
    }

    private static boolean claim(int port) {
        try {
            return CLAIMS.add(bind(port));
        } catch (IOException claimedAlready) {
            return false;
        }
    }

    private static ServerSocket bind(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
