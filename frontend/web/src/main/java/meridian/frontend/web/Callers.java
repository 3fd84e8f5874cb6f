package meridian.frontend.web;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.handler.codec.http.HttpRequest;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/** Counts connections, for all of the server's threads. */
final class Callers {
    /** As many as the heap holds, each with a private stream. */
    private static final int MOST_CONNECTIONS = 60_000;

    /** For the connections to the venue and the history, and for the spare ones. */
    private static final int SPARE_FILES = 1_000;

    private static final int MOST_WAITING_FOR_HISTORY = 16;

    /** So many beyond a limit are kept until they can be told why they are not served. */
    private static final int SPARE_FOR_AN_ADDRESS = 8;

    private static final int SPARE_FOR_THE_SERVER = 200;

    /** What one connection counts for. It belongs to that connection's thread. */
    final class Place {
        private final InetAddress peer;
        private final boolean isSpare;
        private final boolean isProxys;
        private String address;

        /** A proxy's connection counts against a client only during that client's request, or as its WebSocket. */
        private Caller caller;

        private Place(InetAddress peer, boolean isSpare) {
            this.peer = peer;
            this.isSpare = isSpare;
            isProxys = proxies.includes(peer);
            address = peer.getHostAddress();
        }

        /** @param isOwn whether it is a check of the server's health, which a proxy may make for itself */
        Request admit(HttpRequest head, boolean isOwn) {
            if (isSpare || (isOwn && connections() >= mostConnections)) {
                throw Refusal.unavailable("this server has its " + mostConnections + " connections"
                        + (mostConnections < MOST_CONNECTIONS ? ", which is what its limit on open files allows" : "")
                        + "; try another");
            }
            if (isProxys) {
                address = (isOwn && !Proxies.namesAClient(head.headers()) ? peer : proxies.clientOf(head.headers()))
                        .getHostAddress();
                caller = join(address);
            }
            if (caller == null || caller.connections > connectionsPerAddress) {
                throw Refusal.tooMany("an address may have " + connectionsPerAddress + " connections");
            }
            return Request.of(head, caller, address);
        }

        void onAnswered() {
            if (isProxys) {
                part(this);
            }
        }

        void leave() {
            synchronized (Callers.this) {
                part(this);
                connections--;
            }
        }

        boolean staysWithItsClient() {
            return !isProxys;
        }

        boolean isSpare() {
            return isSpare;
        }

        boolean isAmongFirst(int ofItsAddress) {
            return caller != null && caller.connections <= ofItsAddress;
        }

        int hashOfAddress() {
            return peer.hashCode();
        }
    }

    private final int requestsPerSecond;
    private final int connectionsPerAddress;
    private final Proxies proxies;
    private final long mostConnections;
    private final Map<String, Caller> byAddress = new HashMap<>();
    private int connections;
    private long turnedAway;

    Callers(int requestsPerSecond, int connectionsPerAddress, Proxies proxies, long mostFiles) {
        this.requestsPerSecond = requestsPerSecond;
        this.connectionsPerAddress = connectionsPerAddress;
        this.proxies = proxies;
        mostConnections = Math.min(MOST_CONNECTIONS, mostFiles - SPARE_FILES);
    }

    static long fileLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    /** Null if there is no room even to tell it so. */
    synchronized Place onConnected(InetAddress peer) {
        Place place = new Place(peer, connections >= mostConnections);
        boolean isKept = connections < mostConnections + SPARE_FOR_THE_SERVER;
        if (isKept && !place.isProxys) {
            place.caller = join(place.address);
            isKept = place.caller != null;
        }
        turnedAway += place.isSpare ? 1 : 0;
        connections += isKept ? 1 : 0;
        return isKept ? place : null;
    }

    /** Null if the address has no spare connection left. */
    private synchronized Caller join(String address) {
        Caller caller = byAddress.computeIfAbsent(
                address, absent -> new Caller("an address", requestsPerSecond, MOST_WAITING_FOR_HISTORY));
        if (caller.connections >= connectionsPerAddress + SPARE_FOR_AN_ADDRESS) {
            return null;
        }
        caller.connections = caller.connections + 1;
        return caller;
    }

    private synchronized void part(Place place) {
        if (place.caller != null) {
            place.caller.connections = place.caller.connections - 1;
            place.caller = null;
        }
    }

    synchronized int connections() {
        return connections;
    }

    long mostConnections() {
        return mostConnections;
    }

    /** Those that came while the server was full. */
    synchronized long turnedAway() {
        return turnedAway;
    }

    synchronized void forgetIdleOnes() {
        byAddress.values().removeIf(Caller::isIdle);
    }
}
