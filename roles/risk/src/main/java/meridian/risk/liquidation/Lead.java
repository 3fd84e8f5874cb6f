package meridian.risk.liquidation;

import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Decides whether this replica leaves the proposing to another. One that proposes at full pace on a busy venue says in each of its
 * {@link Heartbeat}s that it <i>leads</i>. It keeps the lead until it falls silent, or another is clearly quicker.
 *
 * <p>A replica yields only to one that says so, and says so itself only while it does not yield. So they cannot all wait for each other. All
 * times are those of the sequence, so no two clocks are compared, and a replica that cannot read ahead yields to nobody.
 */
final class Lead {
    /** Several of a leader's heartbeats. Its death costs this long. */
    static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** More than two replicas that keep up differ by, since each looks at the prices at least every 40 ms. */
    private static final long CLEARLY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final class Peer {
        long leadsUntilNanos;
        /** From the state that its last heartbeat rested on, until that was sequenced. */
        long delayNanos;
    }

    private final int ownId;
    private final Int2ObjectHashMap<Peer> peers = new Int2ObjectHashMap<>();
    private long ownDelayNanos = TimeUnit.DAYS.toNanos(1);
    private boolean yields;
    private boolean leads;

    Lead(int ownId) {
        this.ownId = ownId;
    }

    void onHeartbeat(int nodeId, long timeNanos, long stateNanos, boolean itLeads) {
        if (nodeId == ownId) {
            ownDelayNanos = timeNanos - stateNanos;
        } else {
            Peer peer = peers.computeIfAbsent(nodeId, id -> new Peer());
            peer.delayNanos = timeNanos - stateNanos;
            peer.leadsUntilNanos = itLeads ? timeNanos + LEASE_NANOS : 0;
        }
    }

    /**
     * @param venueNanos of the newest record that this replica knows of
     * @param mayLead whether it has a reason to, and the means
     */
    void decide(long venueNanos, boolean mayLead) {
        yields = false;
        for (var each = peers.entrySet().iterator(); each.hasNext(); ) {
            each.next();
            yields |= venueNanos < each.getValue().leadsUntilNanos && comesFirst(each.getIntKey(), each.getValue());
        }
        leads = mayLead && !yields;
    }

    private boolean comesFirst(int nodeId, Peer leader) {
        long quickerByNanos = ownDelayNanos - leader.delayNanos;
        return Math.abs(quickerByNanos) > CLEARLY_NANOS ? quickerByNanos > 0 : !leads || nodeId < ownId;
    }

    boolean yields() {
        return yields;
    }

    boolean leads() {
        return leads;
    }
}
