package meridian.client.session;

import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import meridian.client.SessionConfig;
import meridian.client.connection.Backoff;
import meridian.client.connection.ServerRota;
import meridian.client.session.Scouts.Report;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.soup.OrderEntry;

/** Decides when a {@link Session} leaves its gateway, and for which. It has all the session's connections but the <em>home</em>, which has the login. */
final class GatewayChoice {
    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClientNetwork network;
    private final int sessionId;
    private final boolean hasAChoice;
    private final Function<InetSocketAddress, GatewayConnection> dial;
    private final Function<InetSocketAddress, GatewayConnection> dialScout;
    private final SilentMoves silentMoves = new SilentMoves();
    private final ServerRota rota;
    private final Backoff backoff;
    private final Standby standby;
    private final Rebalancing rebalancing;

    /** Only while the home is overdue or seems out of reach, or its gateway has said to ask the others. */
    private Scouts scouts;

    /** Until the next login: one that was serving the session when it left, and so is the likeliest to answer. */
    private InetSocketAddress leftByChoice;

    private long connectNanos;
    private boolean closed;

    GatewayChoice(
            ClientNetwork network,
            SessionConfig config,
            Function<InetSocketAddress, GatewayConnection> dial,
            Function<InetSocketAddress, GatewayConnection> dialScout,
            long nowNanos) {
        this.network = network;
        this.dial = dial;
        this.dialScout = dialScout;
        sessionId = config.sessionId();
        hasAChoice = config.gateways().size() > 1;
        rota = new ServerRota(config.gateways(), sessionId);
        standby = new Standby(rota, dial, sessionId);
        rebalancing = new Rebalancing(rota, dial, sessionId);
        backoff = new Backoff(nowNanos * 31 + sessionId);
        connectNanos = nowNanos;
    }

    /** For a session without a home. Null while it rests between rounds. */
    GatewayConnection dialNext(long nowNanos) {
        return nowNanos - connectNanos < 0 ? null : dial.apply(rota.next());
    }

    void leaveByChoice(GatewayConnection home) {
        leftByChoice = home.gateway();
        home.end(Session.LEFT_BY_CHOICE);
    }

    void onLoggedIn(GatewayConnection home, long nowNanos) {
        leftByChoice = null;
        rota.succeeded();
        rebalancing.onLoggedIn(home.gateway(), nowNanos);
        backoff.reset();
    }

    /**
     * Silence cannot tell a frozen gateway from a venue that is slow or stopped all over, where a move would gain nothing
     * and add a login to the load. So the home is kept until another gateway has shown itself to be better.
     */
    void review(GatewayConnection home, boolean ready, boolean paused, long nowNanos) {
        if (overdueNanos(home, nowNanos) <= 0 && !home.saysToAskOthers() && !home.seemsOutOfReach()) {
            dismissScouts();
            if (ready && keepsAStandby()) {
                standby.poll(home, network, nowNanos);
            } else if (ready) {
                dismissStandby();
            }
            if (ready && !paused) {
                rebalancing.poll(home, network, nowNanos);
            }
            return;
        }
        if (scouts == null) {
            rebalancing.dismiss();
            scouts = new Scouts(likeliestFirst(home), dialScout, sessionId, network.isEncrypted(), nowNanos);
            scouts.beginWith(standby.take());
        }
        if (!moveIfBetter(home, nowNanos)) {
            scouts.poll(nowNanos);
        }
    }

    /** This can change, since a network that shares its connections may find a gateway that does not. */
    private boolean keepsAStandby() {
        return hasAChoice && network.isEncrypted();
    }

    private List<InetSocketAddress> likeliestFirst(GatewayConnection home) {
        return rota.othersThan(home.gateway()).stream()
                .sorted(Comparator.comparing(home::hasNeighbour).thenComparing(other -> !other.equals(leftByChoice)))
                .toList();
    }

    /** How long the next review can wait, unless a connection has news. */
    long restNanos(long nowNanos) {
        return Math.min(until(standby.dueNanos(), nowNanos), until(rebalancing.dueNanos(), nowNanos));
    }

    private static long until(long dueNanos, long nowNanos) {
        return dueNanos - nowNanos > 0 ? Math.min(dueNanos - nowNanos, LONGEST_REST_NANOS) : LONGEST_REST_NANOS;
    }

    boolean isSearching() {
        return scouts != null;
    }

    /** It moves by ending the home, which leads to {@link #successor}. */
    boolean moveIfBetter(GatewayConnection home, long nowNanos) {
        GatewayConnection best = scouts == null ? null : scouts.best();
        if (best == null) {
            return false;
        }
        long overdueNanos = overdueNanos(home, nowNanos);
        // In time, even a slow gateway is better than a silent one.
        Report needed = overdueNanos + OrderEntry.PATIENCE_NANOS / 2 >= best.offeredNanos()
                ? Report.GIVES_OUTCOMES
                : Report.PROMPT;
        if (home.seemsOutOfReach() && best.report().compareTo(Report.GIVES_OUTCOMES) >= 0) {
            home.end("another gateway has answered first"); // No login has been sent, so the move adds none.
        } else if (overdueNanos > 0 && (best.saysAwake() || best.report().compareTo(needed) >= 0)) {
            silentMoves.onMove(nowNanos);
            home.endForSilence(nowNanos);
        } else if (home.saysToLeaveFor(best)) {
            home.end("it is in trouble, and another gateway is better");
        } else {
            return false;
        }
        return true;
    }

    private long overdueNanos(GatewayConnection home, long nowNanos) {
        return home.overdueNanos(nowNanos) - silentMoves.extraPatienceNanos(nowNanos);
    }

    /** The home has said whether the session may go back to a gateway that it prefers. */
    void onMayMove(GatewayConnection home, boolean mayMove) {
        GatewayConnection preferred = rebalancing.onAnswer(mayMove);
        if (preferred != null) {
            GatewayConnection spare = standby.take();
            standby.keep(preferred);
            leaveByChoice(home);
            if (spare != null && (closed || spare.gateway().equals(preferred.gateway()))) {
                spare.logOut();
            } else {
                standby.keep(spare);
            }
        }
    }

    /** For any connection but the home. */
    void onEnded(GatewayConnection ended, long nowNanos) {
        if (rebalancing.onEnded(ended, nowNanos)) {
            return;
        }
        if (scouts == null) {
            standby.onEnded(ended);
            if (ended.wasCrowdedOut()) {
                network.onSpareLinkCrowdedOut();
            }
        } else {
            scouts.onEnded(ended, nowNanos);
        }
    }

    /** The home has ended. Returns a connection to log in on at once, or null. */
    GatewayConnection successor(long nowNanos) {
        rebalancing.dismiss();
        connectNanos = nowNanos + (rota.failed() ? backoff.next() : 0);
        GatewayConnection successor = scouts == null ? standby.takeIfAnswering(nowNanos) : scouts.takeBest();
        dismissScouts();
        if (successor != null) {
            rota.continueAfter(successor.gateway());
        }
        return successor;
    }

    void close() {
        closed = true;
        dismissScouts();
        rebalancing.dismiss();
        dismissStandby();
    }

    private void dismissStandby() {
        GatewayConnection spare = standby.take();
        if (spare != null) {
            spare.logOut();
        }
    }

    private void dismissScouts() {
        if (scouts != null) {
            if (keepsAStandby()) {
                standby.keep(scouts.takeBest());
            }
            scouts.dismissAll();
            scouts = null;
        }
    }
}
