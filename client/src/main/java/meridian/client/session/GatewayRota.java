package meridian.client.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Which gateway to try next, and when. Each session has its own order, so a dead gateway's sessions scatter evenly. */
final class GatewayRota {
    private static final long REST_NANOS = MILLISECONDS.toNanos(100);

    private final List<InetSocketAddress> gateways;
    private int next;
    private int failuresInARow;

    GatewayRota(List<InetSocketAddress> gateways, int sessionId) {
        this.gateways = new ArrayList<>(gateways);
        // Random's first draws from neighbouring seeds are alike.
        Collections.shuffle(this.gateways, new Random(new SplittableRandom(sessionId).nextLong()));
    }

    InetSocketAddress next() {
        InetSocketAddress gateway = gateways.get(next);
        next = (next + 1) % gateways.size();
        return gateway;
    }

    void succeeded() {
        failuresInARow = 0;
    }

    /** Returns how long to wait: not at all until every gateway has been tried. */
    long failed() {
        return ++failuresInARow % (gateways.size() + 1) == 0 ? REST_NANOS : 0;
    }
}
