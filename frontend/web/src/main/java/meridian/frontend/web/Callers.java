package meridian.frontend.web;

import java.util.HashMap;
import java.util.Map;

/** Counts connections, for all of the server's threads. */
final class Callers {
    private static final int MOST_CONNECTIONS = 16_000;
    private static final int MOST_WAITING_FOR_HISTORY = 16;

    /** So many beyond an address's limit are kept until they can be told why they are not served. */
    private static final int SPARE_CONNECTIONS = 8;

    private final WebSettings settings;
    private final Map<String, Caller> byAddress = new HashMap<>();
    private int connections;

    Callers(WebSettings settings) {
        this.settings = settings;
    }

    /** Null if there is no room for it. */
    synchronized Caller onConnected(String address) {
        if (connections >= MOST_CONNECTIONS) {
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
