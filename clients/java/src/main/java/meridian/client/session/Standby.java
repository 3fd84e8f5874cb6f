package meridian.client.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import meridian.client.connection.ServerRota;
import meridian.platform.net.ClientNetwork;

/**
 * Under TLS, a scout that waits at another gateway while all is well. No machine makes the handshakes of a dead gateway's sessions within
 * the time that an order may wait, so they are made beforehand, and far enough apart to delay nobody.
 */
final class Standby {
    private static final long SHORTEST_REST_NANOS = SECONDS.toNanos(2);
    private static final long FIRST_REST_NANOS = SECONDS.toNanos(9);

    /** Longer, since a gateway's failure takes thousands of standbys at once. */
    private static final long USUAL_REST_NANOS = SECONDS.toNanos(20);

    /** Where there are too few places, each standby that comes back displaces another. */
    private static final long CROWDED_REST_NANOS = SECONDS.toNanos(640);

    private final ServerRota rota;
    private final Function<InetSocketAddress, GatewayConnection> dial;
    private final SplittableRandom jitter;

    private final Map<InetSocketAddress, Long> zones = new HashMap<>();

    private GatewayConnection scout;
    /** Only while the scout is in the session's own zone. It takes the scout's place if it proves to be in another. */
    private GatewayConnection rival;

    private GatewayConnection judged;
    private boolean tooNear;
    private int refusalsInARow;
    private boolean resting;
    private long dueNanos;
    private long longestRestNanos = FIRST_REST_NANOS;
    private int losses;

    Standby(ServerRota rota, Function<InetSocketAddress, GatewayConnection> dial, int sessionId) {
        this.rota = rota;
        this.dial = dial;
        jitter = new SplittableRandom(-sessionId);
    }

    /** When it next wants to be polled, if that is in the future. */
    long dueNanos() {
        return dueNanos;
    }

    /** Only while the session is being served. */
    void poll(GatewayConnection home, ClientNetwork network, long nowNanos) {
        if (scout != null) {
            scout.keepAlive(nowNanos);
        }
        if (rival != null) {
            reviewRival(home, nowNanos);
        } else if (scout != null && !mayBeBettered(home)) {
            return;
        } else if (!resting) {
            resting = true;
            dueNanos = nowNanos + jitter.nextLong(SHORTEST_REST_NANOS, longestRestNanos);
            longestRestNanos = Math.max(longestRestNanos, USUAL_REST_NANOS);
        } else if (nowNanos - dueNanos >= 0 && !network.isBusyWithHandshakes()) {
            openAnother(home, nowNanos);
        }
    }

    /** It is judged once, when it has answered, since this is asked in every cycle. */
    private boolean mayBeBettered(GatewayConnection home) {
        if (judged != scout && scout.report() != Scouts.Report.NOTHING) {
            judged = scout;
            refusalsInARow = 0;
            tooNear = mayBeLostWith(home, scout) && !elsewhere(home).isEmpty();
        }
        return judged == scout && tooNear;
    }

    private void openAnother(GatewayConnection home, long nowNanos) {
        List<InetSocketAddress> others = elsewhere(home);
        if (scout == null && refusalsInARow >= others.size()) {
            others = rota.othersThan(home.gateway()); // One nearby is better than none.
        }
        GatewayConnection opened = dial.apply(others.get(losses % others.size()));
        if (scout == null) {
            keep(opened);
        } else {
            rival = opened;
            resting = false;
            dueNanos = nowNanos + USUAL_REST_NANOS;
        }
    }

    private void reviewRival(GatewayConnection home, long nowNanos) {
        if (rival.report() == Scouts.Report.NOTHING) {
            if (nowNanos - dueNanos >= 0) {
                rival.end("it does not answer");
            }
            return;
        }
        GatewayConnection loser = rival;
        if (scout == null || !mayBeLostWith(home, rival)) {
            loser = scout;
            scout = rival;
        }
        rival = null;
        judged = null;
        if (loser != null) {
            loser.logOut();
        }
    }

    private boolean mayBeLostWith(GatewayConnection home, GatewayConnection other) {
        if (other.zone() != 0) {
            zones.put(other.gateway(), other.zone());
        }
        return mayBeLostWith(home, other.gateway());
    }

    private boolean mayBeLostWith(GatewayConnection home, InetSocketAddress other) {
        return other.getHostString().equals(home.gateway().getHostString())
                || home.hasNeighbour(other)
                || Long.valueOf(home.zone()).equals(zones.get(other));
    }

    /** Those on other machines that have not said that they are in the same zone. */
    private List<InetSocketAddress> elsewhere(GatewayConnection home) {
        return rota.othersThan(home.gateway()).stream()
                .filter(other -> !mayBeLostWith(home, other))
                .toList();
    }

    /** @param spare may be null */
    void keep(GatewayConnection spare) {
        scout = spare;
        judged = null;
        resting = false;
    }

    /** Null if there is none. */
    GatewayConnection take() {
        if (rival != null) {
            rival.logOut();
            rival = null;
        }
        GatewayConnection taken = scout;
        forgetScout();
        return taken;
    }

    /** A login on one that has stopped would wait out all of its patience. */
    GatewayConnection takeIfAnswering(long nowNanos) {
        GatewayConnection taken = take();
        if (taken != null && taken.hasStoppedAnswering(nowNanos)) {
            rota.continueAfter(taken.gateway());
            taken.logOut();
            return null;
        }
        return taken;
    }

    /** A long rest from looking for a better one must not leave the session with none. */
    private void forgetScout() {
        if (tooNear) {
            resting = false;
            longestRestNanos = USUAL_REST_NANOS;
        }
        tooNear = false;
        scout = null;
    }

    void onEnded(GatewayConnection ended) {
        boolean backsOff = ended == rival || ended.wasCrowdedOut();
        if (ended == rival) {
            rival = null;
        } else {
            forgetScout();
            refusalsInARow += ended.wasOpened() ? 0 : 1;
        }
        losses++;
        longestRestNanos = backsOff ? Math.min(2 * longestRestNanos, CROWDED_REST_NANOS) : USUAL_REST_NANOS;
    }
}
