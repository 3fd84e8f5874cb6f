package meridian.client.session;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import meridian.client.connection.ServerRota;
import meridian.platform.net.ClientNetwork;

/**
 * Takes a session back to the gateway that it prefers, once that has been repaired, so that sessions spread out again. It scouts the
 * gateway, and then asks its own whether the move would cancel any order.
 */
final class Rebalancing {
    private static final long FIRST_REST_NANOS = TimeUnit.SECONDS.toNanos(40);
    private static final long LONGEST_REST_NANOS = TimeUnit.MINUTES.toNanos(5);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final List<InetSocketAddress> byPreference;
    private final Function<InetSocketAddress, GatewayConnection> dial;
    private final SplittableRandom jitter;

    private int bestPlace = Integer.MAX_VALUE;
    /** How many gateways, from the most preferred, are worth a move. Those that it has only passed over since a failure are not. */
    private int worthAMove;

    private int next;
    private GatewayConnection scout;
    private boolean asked;
    private long dueNanos;
    private long loginNanos;
    private long restNanos = FIRST_REST_NANOS;

    Rebalancing(ServerRota rota, Function<InetSocketAddress, GatewayConnection> dial, int sessionId) {
        byPreference = rota.byPreference();
        this.dial = dial;
        jitter = new SplittableRandom(~(long) sessionId << Integer.SIZE);
    }

    void onLoggedIn(InetSocketAddress gateway, long nowNanos) {
        // Otherwise the rests go on growing, so that a gateway which keeps sending its sessions away gets few back.
        if (worthAMove == 0 && nowNanos - loginNanos > LONGEST_REST_NANOS) {
            restNanos = FIRST_REST_NANOS;
        }
        int place = byPreference.indexOf(gateway);
        bestPlace = Math.min(bestPlace, place);
        worthAMove = Math.min(place, bestPlace + 1);
        loginNanos = nowNanos;
        if (worthAMove > 0) {
            rest(nowNanos);
        }
    }

    private void rest(long nowNanos) {
        next = 0;
        dueNanos = nowNanos + jitter.nextLong(restNanos / 2, restNanos);
        restNanos = Math.min(2 * restNanos, LONGEST_REST_NANOS);
    }

    /** When it next wants to be polled, if that is in the future. */
    long dueNanos() {
        return dueNanos;
    }

    /** Only while the session is being served. */
    void poll(GatewayConnection home, ClientNetwork network, long nowNanos) {
        if (scout != null && !asked && scout.report() == Scouts.Report.PROMPT) {
            asked = true;
            home.askWhetherItMayMove();
        } else if (worthAMove > 0 && nowNanos - dueNanos >= 0 && !network.isBusyWithHandshakes()) {
            dismiss();
            if (next == worthAMove) {
                rest(nowNanos);
            } else {
                scout = dial.apply(byPreference.get(next++));
                dueNanos = nowNanos + PATIENCE_NANOS;
            }
        }
    }

    /** Returns the scout to log in on, or null if the session is to stay. */
    GatewayConnection onAnswer(boolean mayMove) {
        GatewayConnection chosen = mayMove && asked && scout.report() == Scouts.Report.PROMPT ? scout : null;
        scout = chosen == null ? scout : null;
        worthAMove = mayMove ? worthAMove : 0;
        dismiss();
        return chosen;
    }

    /** Returns whether the scout was this one's. */
    boolean onEnded(GatewayConnection ended, long nowNanos) {
        if (ended != scout) {
            return false;
        }
        dismiss();
        dueNanos = nowNanos;
        return true;
    }

    void dismiss() {
        if (scout != null) {
            scout.logOut();
        }
        scout = null;
        asked = false;
    }
}
