package meridian.gateway;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.delivery.Outlets;
import meridian.platform.Allowance;
import meridian.platform.Node;
import meridian.platform.net.Link;
import meridian.protocol.DeskAddress;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Admits a link only for a desk of its own node, and limits how often a node's links may show a new secret. A secret has 31 bits, so
 * a copy of the key could find it within days if each handshake were a guess. At one a second it takes decades.
 */
final class Greetings implements Outlets.Admission {
    private static final long NEW_SECRET_NANOS = SECONDS.toNanos(1);
    private static final long BURST_NANOS = MINUTES.toNanos(1);

    /** Two secrets come again freely, for a front end that runs twice. Guesses displace the right one, so a refusal gives nothing away. */
    private static final class Shown {
        final Allowance allowance;
        final Allowance reports;
        int newest;
        int previous;

        Shown(long nowNanos) {
            allowance = new Allowance(BURST_NANOS, nowNanos);
            reports = new Allowance(0, nowNanos);
        }
    }

    private final Node node;
    private final Int2ObjectHashMap<Shown> byFrontEnd = new Int2ObjectHashMap<>();

    Greetings(Node node) {
        this.node = node;
    }

    @Override
    public boolean admits(Link link, int desk, int startSecret) {
        int frontEndId = DeskAddress.nodeId(desk);
        if (!link.maySpeakFor(frontEndId)) {
            return false;
        }
        long nowNanos = node.clock().nanoTime();
        Shown shown = byFrontEnd.computeIfAbsent(frontEndId, any -> new Shown(nowNanos));
        if (startSecret == shown.newest || startSecret == shown.previous) {
            return true;
        }
        if (shown.allowance.isLeft(nowNanos)) {
            shown.allowance.spend(NEW_SECRET_NANOS, nowNanos);
            shown.previous = shown.newest;
            shown.newest = startSecret;
            return true;
        }
        if (shown.reports.isLeft(nowNanos)) {
            shown.reports.spend(BURST_NANOS, nowNanos);
            node.admin().event("key_refused", 0, "the key of node " + frontEndId + " is used to guess at its secret");
        }
        return false;
    }
}
