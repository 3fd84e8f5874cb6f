package meridian.frontend.web;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;

/** Counts connections, for all of the server's threads. */
final class Callers {
    /** As many as the heap holds, each with a private stream. */
    private static final int MOST_CONNECTIONS = 60_000;

    /** For the connections to the venue and the history. */
    private static final int SPARE_FILES = 1_000;

    private static final int MOST_WAITING_FOR_HISTORY = 16;

    /** So many beyond an address's limit are kept until they can be told why they are not served. */
    private static final int SPARE_CONNECTIONS = 8;

    private final WebSettings settings;
    private final Map<String, Caller> byAddress = new HashMap<>();
    private final long mostConnections = Math.min(MOST_CONNECTIONS, fileLimit() - SPARE_FILES);
    private int connections;

    Callers(WebSettings settings) {
        this.settings = settings;
    }

    private static long fileLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    /** Null if there is no room for it. */
    synchronized Caller onConnected(String address) {
        if (connections >= mostConnections) {
            return null;
        }
        Caller caller = byAddress.computeIfAbsent(
                address, absent -> new Caller("an address", settings.requestsPerSecond(), MOST_WAITING_FOR_HISTORY));
        if (caller.connections >= settings.connectionsPerAddress() + SPARE_CONNECTIONS) {
            return null;
        }
        caller.connections++;
        connections++;
        return caller;
    }

    synchronized boolean hasTooMany(Caller caller) {
        return caller.connections > settings.connectionsPerAddress();
    }

    synchronized void onClosed(Caller caller) {
        caller.connections--;
        connections--;
    }

    synchronized void forgetIdleOnes() {
        byAddress.values().removeIf(Caller::isIdle);
    }
}
