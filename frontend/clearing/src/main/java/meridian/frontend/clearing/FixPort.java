package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import meridian.delivery.DeliveryStatus;
import meridian.delivery.LoginClaim;
import meridian.frontend.common.ClientPort;
import meridian.platform.Admin;
import meridian.platform.Allowance;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Wire;
import org.agrona.collections.Int2IntCounterMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The little that a front end's threads for FIX have in common: places, what an engine must find when it comes back, and one face for the
 * operators. In all else two threads are as separate as two front ends. For any thread.
 */
public final class FixPort {
    private static final Logger LOG = LoggerFactory.getLogger(Clearing.class);
    private static final int MAX_FIRMS = 256;
    private static final int MOST_THREADS_BY_DEFAULT = 4;
    private static final long EVENT_INTERVAL_NANOS = SECONDS.toNanos(10);

    /** Anybody can have a Logon refused, so after a burst the log gets one line a second. */
    private static final long LOG_LINE_NANOS = SECONDS.toNanos(1);

    final Node node;
    final ClientPort clients;
    final AtomicLong reportsRejected = new AtomicLong();
    final AtomicLong firmsAhead = new AtomicLong();

    /** By session, the MsgSeqNum that its engine expected when this front end's was too low for it. */
    final Map<Integer, Long> expected = new ConcurrentHashMap<>();

    private final int maxTraders;
    private final AtomicLong logonsRefused = new AtomicLong();
    private final AtomicLong lastToken;
    private final Allowance logLines;
    private final Map<String, Long> eventAtNanos = new HashMap<>();

    /** Those for recovery are left out. */
    private final Int2IntCounterMap connectionsBySession = new Int2IntCounterMap(0);

    private int firms;
    private int traders;

    public FixPort(Node node, DeliveryStatus delivery) {
        this.node = node;
        maxTraders = (int) node.cluster().get(Setting.FIX_TRADERS);
        clients = new ClientPort(
                node, NodeRole.CLEARING, Wire.RAW, delivery, MAX_FIRMS + maxTraders, Engine.MAX_CONNECTIONS);
        lastToken = new AtomicLong((long) (node.incarnation() & Integer.MAX_VALUE) << Integer.SIZE);
        logLines = new Allowance(60 * LOG_LINE_NANOS, node.clock().nanoTime());
        Admin admin = node.admin();
        admin.counter("logons_refused", "FIX Logons that were refused", logonsRefused::get);
        admin.counter("reports_rejected", "Reports that a clearing firm's engine rejected", reportsRejected::get);
        admin.counter(
                "firms_ahead", "Logons of firms that expect a number which has not been reached", firmsAhead::get);
    }

    long threadCount() {
        long set = node.cluster().get(Setting.FIX_THREADS);
        long sharing = node.cluster().nodes(NodeRole.CLEARING).stream()
                .filter(other -> other.host().equals(node.config().host()))
                .count();
        // A machine with several runs other nodes too, and each thread has links of its own to keep up.
        long fitting = sharing > 1 ? 1 : Runtime.getRuntime().availableProcessors() / 2;
        // A simulation must not depend on the machine that it runs on.
        return set > 0 ? set : Miniature.ON ? 1 : Math.min(MOST_THREADS_BY_DEFAULT, Math.max(1, fitting));
    }

    long newToken() {
        return lastToken.incrementAndGet();
    }

    /** Traders and clearing firms have their own places, so neither can keep the other out. */
    synchronized boolean takePlace(Logon logon, int sessionId) {
        boolean hasRoom = logon.isForOrders() ? traders < maxTraders : firms < MAX_FIRMS;
        if (hasRoom) {
            count(logon, sessionId, 1);
        }
        return hasRoom;
    }

    synchronized void giveBackPlace(Logon logon, int sessionId) {
        count(logon, sessionId, -1);
    }

    private void count(Logon logon, int sessionId, int change) {
        traders += logon.isForOrders() ? change : 0;
        firms += logon.isForOrders() ? 0 : change;
        connectionsBySession.addAndGet(sessionId, logon.isForRecovery() ? 0 : change);
    }

    /** Those that have places, and are not for recovery. */
    synchronized int connectionsOf(int sessionId) {
        return connectionsBySession.get(sessionId);
    }

    /** @param claim null if the Logon could not be read */
    synchronized void onLogonRefused(InetSocketAddress from, LoginClaim claim, String reason) {
        logonsRefused.incrementAndGet();
        long nowNanos = node.clock().nanoTime();
        if (logLines.isLeft(nowNanos)) {
            logLines.spend(LOG_LINE_NANOS, nowNanos);
            LOG.info("Refused a FIX Logon from {}{}: {}", from, claim == null ? "" : " for " + claim, reason);
        }
    }

    /** A firm decides how often these happen, so only some go on the timeline. */
    synchronized void tell(String kind, int sessionId, long position, String what) {
        long nowNanos = node.clock().nanoTime();
        String topic = kind + sessionId;
        if (nowNanos - eventAtNanos.getOrDefault(topic, nowNanos - EVENT_INTERVAL_NANOS) >= EVENT_INTERVAL_NANOS) {
            eventAtNanos.put(topic, nowNanos);
            node.admin().event(kind, position, "clearing session " + sessionId + " " + what);
        }
    }
}
