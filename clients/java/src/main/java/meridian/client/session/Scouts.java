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

    /** One that has not even reached its machine is in no queue, and has cost nobody anything. With several such, it is shared out. */
    static final long DIALLING_HEAD_START_NANOS = MILLISECONDS.toNanos(100);

    private static final long SHORTEST_REST_NANOS = MILLISECONDS.toNanos(100);
    private static final long LONGEST_REST_NANOS = MILLISECONDS.toNanos(500);

    /** Enough to get past other gateways that have frozen. Up to half of all may be out of reach besides, as a lost zone's are. */
    private static final int QUICK_SCOUTS = 3;

    /** After those the trouble is likely to be everybody's, and everybody's scouts would add to it. */
    private static final long SPREAD_NANOS = MILLISECONDS.toNanos(20_000);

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
    private final int answersWanted;

    private int opened;
    /** Where there are more scouts than places, each that comes back displaces another. */
    private int crowdedOut;

    private long openedNanos;
    /** How long it waits between scouts once it is in no hurry. */
    private long spreadNanos;

    /** @param gateways in the order in which to try them */
    Scouts(
            List<InetSocketAddress> gateways,
            Function<InetSocketAddress, GatewayConnection> dial,
            int sessionId,
            boolean encrypted,
            long nowNanos) {
        answersWanted = encrypted ? 1 : 2; // Under TLS a second opinion costs a handshake.
        this.dial = dial;
        openedNanos = nowNanos;
        gateways.forEach(gateway -> posts.add(new Post(gateway, nowNanos)));
        jitter = new SplittableRandom(nowNanos + sessionId);
        spreadNanos = jitter.nextLong(SPREAD_NANOS / 2);
    }

    /** @param standby may be null */
    void beginWith(GatewayConnection standby) {
        for (Post post : posts) {
            if (standby != null && post.gateway.equals(standby.gateway())) {
                opened++;
                post.scout = standby;
                standby.askAgain();
                return;
            }
        }
    }

    void poll(long nowNanos) {
        int unanswered = 0;
        int answered = 0;
        int unreached = 0;
        for (Post post : posts) {
            if (post.scout != null) {
                if (post.scout.report() != Report.NOTHING) {
                    answered++;
                } else if (post.scout.hasReachedItsMachine()) {
                    unanswered++;
                } else {
                    unreached++;
                }
                post.scout.keepAlive(nowNanos);
            }
        }
        boolean hasEnough = answered >= (opened < QUICK_SCOUTS ? answersWanted : 1)
                || unanswered >= QUICK_SCOUTS
                || unanswered + unreached >= Math.max(QUICK_SCOUTS, posts.size() / 2 + 1);
        long headStartNanos =
                unanswered > 0 ? HEAD_START_NANOS : unreached > 0 ? DIALLING_HEAD_START_NANOS / unreached : 0;
        long pauseNanos = hasEnough ? spreadNanos * Math.max(1, answered * answered) : headStartNanos;
        if (pauseNanos > 0 && nowNanos - openedNanos < pauseNanos) {
            return;
        }
        for (Post post : posts) {
            if (post.scout == null && nowNanos - post.dueNanos >= 0) {
                openedNanos = nowNanos;
                spreadNanos = opened++ == 0 ? spreadNanos : jitter.nextLong(SPREAD_NANOS / 4, SPREAD_NANOS);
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

    /** The same, which is then no longer one of these. */
    GatewayConnection takeBest() {
        GatewayConnection best = best();
        posts.removeIf(post -> post.scout == best);
        return best;
    }

    void onEnded(GatewayConnection ended, long nowNanos) {
        for (Post post : posts) {
            if (post.scout == ended) {
                post.scout = null;
                long extraNanos = ended.wasCrowdedOut() ? ++crowdedOut * SPREAD_NANOS : 0;
                post.dueNanos = nowNanos + jitter.nextLong(SHORTEST_REST_NANOS, LONGEST_REST_NANOS + extraNanos);
            }
        }
    }

    void dismissAll() {
        for (Post post : posts) {
            if (post.scout != null) {
                post.scout.logOut();
            }
        }
    }
}
