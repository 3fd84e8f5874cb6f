package meridian.frontend.orders;

import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.protocol.soup.Notice;

/** What a desk does when the venue leaves its site, or comes to it. */
final class SiteChange {
    private static final Notice MOVED =
            new Notice(Notice.Code.DRAINING, 0, "the venue has moved to its other site; go there");

    /** Lets the backlog of the handover clear before any session moves, and the other site's cold front ends begin slowly. */
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** How far apart a site's sessions are sent to the other. Much closer, they swamp a client's thread that has thousands (journal/462). */
    private static final long NANOS_PER_SESSION = TimeUnit.SECONDS.toNanos(1) / 500;

    /** The witnesses follow the lead well within this time. */
    private static final long MOVE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Node node;
    private final long desksAtSite;
    private Drain drain;
    private long stoodByNanos;

    SiteChange(Node node, int desks) {
        this.node = node;
        desksAtSite = (long) desks * node.site().nodes(NodeRole.ORDERS).size();
        stoodByNanos = node.clock().nanoTime() - MOVE_NANOS;
    }

    void review(long nowNanos, int sessions) {
        if (!node.standsBy()) {
            drain = null;
            return;
        }
        stoodByNanos = nowNanos;
        if (drain == null) {
            drain = new Drain(
                    MOVED,
                    nowNanos + PAUSE_NANOS,
                    PAUSE_NANOS + sessions * desksAtSite * NANOS_PER_SESSION,
                    FrontDesk.SETTLING_NANOS);
        }
    }

    /** Null unless the site stands by. */
    Drain drain() {
        return drain;
    }

    /** Whether an order's way may lead through the other site. */
    boolean maySpanSites(long nowNanos) {
        return nowNanos - stoodByNanos < MOVE_NANOS;
    }
}
