package meridian.core.state;

import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.sbe.NodeAliveDecoder;

/** What the sequence knows of the venue's own processes. */
public final class Nodes extends DenseTable {
    public static final int MAX_ID = 1023;

    private static final long LIVE_NANOS = 5_000_000_000L;
    /** Ticks come far more often, so a longer gap between records means that nothing could be sequenced. */
    static final long OUTAGE_NANOS = 1_000_000_000L;

    private static final Layout LAYOUT = new Layout("node", 8);
    private static final Column WITNESS = LAYOUT.unsigned("witness", Layout.FLAG_BITS);
    private static final Column ANNOUNCED = LAYOUT.unsigned("announced", Layout.FLAG_BITS);
    private static final Column INCARNATION = LAYOUT.signed("incarnation", Integer.SIZE);
    private static final Column OLDEST_RULES = LAYOUT.unsigned("oldestRules", Byte.SIZE);
    private static final Column NEWEST_RULES = LAYOUT.unsigned("newestRules", Byte.SIZE);
    private static final Column NEWEST_VERSION = LAYOUT.unsigned("newestVersion", Short.SIZE);
    private static final Column HEAP = LAYOUT.signed("heapMegabytes", Integer.SIZE);
    private static final Column LAST_ALIVE = LAYOUT.number("lastAliveNanos");
    private static final Column OUTAGES_SINCE = LAYOUT.number("outageNanos");

    Nodes(Store store) {
        super(store, LAYOUT);
    }

    public static boolean inRange(int node) {
        return node >= 1 && node <= MAX_ID;
    }

    public void announce(int node, NodeAliveDecoder alive, long nowNanos) {
        insert(node);
        set(node, ANNOUNCED, true);
        set(node, INCARNATION, alive.incarnation());
        set(node, OLDEST_RULES, alive.oldestRules());
        set(node, NEWEST_RULES, alive.newestRules());
        set(node, NEWEST_VERSION, alive.newestVersion());
        set(node, HEAP, alive.heapMegabytes());
        set(node, LAST_ALIVE, nowNanos);
        set(node, OUTAGES_SINCE, 0);
    }

    /** Nobody can be heard during an outage, so it is not held against anybody. */
    public void onTimePassed(long nanos) {
        if (nanos > OUTAGE_NANOS) {
            excuse(nanos);
        }
    }

    private void excuse(long outageNanos) {
        for (int node = 1; node <= highestRow(); node++) {
            if (hasAnnounced(node)) {
                add(node, OUTAGES_SINCE, outageNanos);
            }
        }
    }

    public boolean hasAnnounced(int node) {
        return exists(node) && is(node, ANNOUNCED);
    }

    public boolean isLive(int node, long nowNanos) {
        return hasAnnounced(node) && nowNanos - lastAliveNanos(node) - get(node, OUTAGES_SINCE) <= LIVE_NANOS;
    }

    /** By its last announcement, however old. */
    public boolean hasRules(int node, int version) {
        return hasAnnounced(node) && version >= oldestRules(node) && version <= newestRules(node);
    }

    public int incarnation(int node) {
        return getInt(node, INCARNATION);
    }

    public int oldestRules(int node) {
        return getInt(node, OLDEST_RULES);
    }

    public int newestRules(int node) {
        return getInt(node, NEWEST_RULES);
    }

    /** The newest cluster version in its last announcement, or 0. */
    public int newestVersion(int node) {
        return getInt(check(node), NEWEST_VERSION);
    }

    int heapMegabytes(int node) {
        return getInt(node, HEAP);
    }

    public long lastAliveNanos(int node) {
        return get(node, LAST_ALIVE);
    }

    public boolean isWitness(int node) {
        return exists(node) && is(node, WITNESS);
    }

    public void setWitness(int node, boolean witness) {
        set(insert(node), WITNESS, witness);
    }

    public int[] witnesses() {
        return IntStream.rangeClosed(1, highestRow()).filter(this::isWitness).toArray();
    }
}
