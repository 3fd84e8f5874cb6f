package meridian.platform.net;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Keeps a client's thread from handshakes that it does not need yet. Each costs both ends as much as a dozen orders (journal/533). */
final class HandshakePace {
    private static final int MOST_UNDERWAY = 4;
    /** An older one may be waiting for a server that has frozen. */
    private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A server's threads do not finish handshakes quite in the order in which they were dialled. */
    private static final long DISORDER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long BURST_NANOS = 8 * SPACING_NANOS;
    /** While the servers are full, each spare connection only displaces another. */
    private static final long CROWDED_SPACING_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Finished(long dialledNanos, long nanos) {}

    private final Set<FramedLink> dialled = new LinkedHashSet<>();

    private final Map<InetSocketAddress, Finished> lastFinished = new HashMap<>();

    private long dueNanos = System.nanoTime() - BURST_NANOS;

    void onDialled(FramedLink link) {
        forgetFinished(link.createdNanos());
        dialled.add(link);
        long savedNanos = Math.max(0, Math.min(BURST_NANOS, link.createdNanos() - dueNanos));
        waitUntil(link.createdNanos() - savedNanos + SPACING_NANOS);
    }

    void onSecured(FramedLink link, long nowNanos) {
        lastFinished.put(link.remoteAddress(), new Finished(link.createdNanos(), nowNanos));
    }

    boolean hasMovedUp(FramedLink link, long sinceNanos) {
        Finished last = lastFinished.get(link.remoteAddress());
        return last != null && last.nanos - sinceNanos > 0 && last.dialledNanos - link.createdNanos() < DISORDER_NANOS;
    }

    void onCrowdedOut(long nowNanos) {
        waitUntil(nowNanos + CROWDED_SPACING_NANOS);
    }

    boolean isBusy(long nowNanos) {
        if (nowNanos - dueNanos < 0) {
            return true;
        }
        forgetFinished(nowNanos);
        return dialled.size() >= MOST_UNDERWAY;
    }

    private void waitUntil(long nanos) {
        dueNanos = nanos - dueNanos > 0 ? nanos : dueNanos;
    }

    /** Only until it is known that there are many, since there may be thousands. */
    private void forgetFinished(long nowNanos) {
        int underway = 0;
        for (Iterator<FramedLink> links = dialled.iterator(); links.hasNext() && underway < MOST_UNDERWAY; ) {
            FramedLink link = links.next();
            if (link.isOpen() || link.hasEnded() || nowNanos - link.createdNanos() > RECENT_NANOS) {
                links.remove();
            } else {
                underway++;
            }
        }
    }
}
