package meridian.platform.net;

import io.netty.util.concurrent.EventExecutor;
import java.net.InetAddress;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/** The places and threads that one listening port has for its connections. docs/security.md lists them for operators. */
final class PortLimits {
    /** Few enough that a newcomer is read before others can displace it. */
    static final int ACCEPTS_PER_POLL = 16;

    /** Likewise, and enough for a busy thread, which may poll only ten times a second, to take in its share of a dead front end's clients. */
    static final int CLIENT_ACCEPTS_PER_POLL = 256;

    private static final int CLUSTER_NEWCOMERS = 256;
    private static final int OTHER_NEWCOMERS = 128;
    private static final int CLIENT_NEWCOMERS = 1_024;
    private static final int MAX_PEER_LINKS = 4_096;

    private static final int HALF_THE_PROCESSORS =
            Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    private static final int CLUSTER_THREADS = Math.min(4, HALF_THE_PROCESSORS);
    /** All of a process's client ports share these. A dead gateway's clients come by the thousand. */
    private static final HandshakeThreads CLIENT_THREADS = new HandshakeThreads(HALF_THE_PROCESSORS);

    private final Predicate<InetAddress> inCluster;
    private final Newcomers fromCluster;
    private final Newcomers fromElsewhere;
    private int linksLeft;

    private PortLimits(Predicate<InetAddress> inCluster, Newcomers fromCluster, Newcomers fromElsewhere, int maxLinks) {
        this.inCluster = inCluster;
        this.fromCluster = fromCluster;
        this.fromElsewhere = fromElsewhere;
        linksLeft = maxLinks;
    }

    /** The cluster's own machines have places and threads apart, which no number of other addresses can touch. */
    static PortLimits forNodes(EventExecutor loop, Predicate<InetAddress> inCluster) {
        return new PortLimits(
                inCluster,
                new Newcomers(loop, CLUSTER_NEWCOMERS, new HandshakeThreads(CLUSTER_THREADS)),
                new Newcomers(loop, OTHER_NEWCOMERS, new HandshakeThreads(1)),
                MAX_PEER_LINKS);
    }

    /**
     * Once a client's link is open, it is for the role to count it and to give it a deadline for logging in. Until then it may have one
     * of the role's free places: a crowd that the role has room for must not displace itself, and come back, and do so again.
     */
    static PortLimits forClients(EventExecutor loop, IntSupplier freePlaces, Predicate<Object> isKnown) {
        Newcomers all = new Newcomers(
                loop, () -> CLIENT_NEWCOMERS + Math.max(0, freePlaces.getAsInt()), CLIENT_THREADS, true, isKnown);
        return new PortLimits(any -> false, all, all, Integer.MAX_VALUE);
    }

    Newcomers.Place arrive(InetAddress from, Runnable close) {
        return (inCluster.test(from) ? fromCluster : fromElsewhere).add(from, close);
    }

    /** The next listener lends the same places again. */
    void onListenerClosed() {
        fromElsewhere.expelAll();
    }

    /** Counts a link that has finished its handshake, unless the port has too many. */
    boolean tryOpenLink() {
        if (linksLeft == 0) {
            return false;
        }
        linksLeft--;
        return true;
    }

    void onLinkClosed() {
        linksLeft++;
    }
}
