package meridian.client.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * A session's search for a better gateway, with at most one scout at each. A scout that has not been refused is never given up: when
 * thousands of sessions move at once it may be next in a long queue, and a new one would start at the back.
 */
final class Scouts {
    /** Most searches end with their first scout, and each further one costs a handshake. */
    private static final long HEAD_START_NANOS = MILLISECONDS.toNanos(500);

    private static final long SHORTEST_REST_NANOS = MILLISECONDS.toNanos(100);
    private static final long LONGEST_REST_NANOS = MILLISECONDS.toNanos(500);

    /** In a long outage there can be more scouts than places, and each that comes back displaces another. */
    private static final long CROWDED_REST_NANOS = MILLISECONDS.toNanos(10_000);

    /** What a scout has found out about its gateway, from the worst to the best. */
    enum Report {
        NOTHING,
        ANSWERS,
        GIVES_OUTCOMES,
        PROMPT
    }

    private static final class Post {
        final InetSocketAddress gateway;
        GatewayConnection scout;
        long dueNanos;

        Post(InetSocketAddress gateway, long dueNanos) {
            this.gateway = gateway;
            this.dueNanos = dueNanos;
        }
    }

    private final List<Post> posts = new ArrayList<>();
    private final Function<InetSocketAddress, GatewayConnection> dial;
    private final SplittableRandom jitter;
    private final long startNanos;

    private long openedNanos;

    /** @param gateways in the order in which to try them */
    Scouts(
            List<InetSocketAddress> gateways,
            Function<InetSocketAddress, GatewayConnection> dial,
            int sessionId,
            long nowNanos) {
        this.dial = dial;
        startNanos = nowNanos;
        gateways.forEach(gateway -> posts.add(new Post(gateway, nowNanos)));
        jitter = new SplittableRandom(nowNanos + sessionId);
    }

    void poll(long nowNanos) {
        if (nowNanos - openedNanos < HEAD_START_NANOS && awaitsAnAnswer()) {
            return;
        }
        for (Post post : posts) {
            if (post.scout == null && nowNanos - post.dueNanos >= 0) {
                openedNanos = nowNanos;
                post.scout = dial.apply(post.gateway);
                return;
            }
        }
    }

    /** The most promising one. Null if there is none. */
    GatewayConnection best() {
        GatewayConnection best = null;
        for (Post post : posts) {
            if (post.scout != null && (best == null || post.scout.report().compareTo(best.report()) > 0)) {
                best = post.scout;
            }
        }
        return best;
    }

    private boolean awaitsAnAnswer() {
        return posts.stream().anyMatch(post -> post.scout != null && post.scout.report() == Report.NOTHING);
    }

    void onEnded(GatewayConnection ended, long nowNanos) {
        for (Post post : posts) {
            if (post.scout == ended) {
                post.scout = null;
                long extraNanos = ended.wasCrowdedOut() ? Math.min(nowNanos - startNanos, CROWDED_REST_NANOS) : 0;
                post.dueNanos = nowNanos + jitter.nextLong(SHORTEST_REST_NANOS, LONGEST_REST_NANOS + extraNanos);
            }
        }
    }

    /** @param kept may be null */
    void dismissAllBut(GatewayConnection kept) {
        for (Post post : posts) {
            if (post.scout != null && post.scout != kept) {
                post.scout.logOut();
            }
        }
    }
}
