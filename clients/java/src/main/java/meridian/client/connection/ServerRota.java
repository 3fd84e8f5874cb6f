package meridian.client.connection;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Which server to try next, and when. Each session has its own order, so a dead server's sessions scatter evenly. */
public final class ServerRota {
    private final List<InetSocketAddress> servers;
    private int next;
    private int failuresInARow;

    public ServerRota(List<InetSocketAddress> servers, int sessionId) {
        this.servers = new ArrayList<>(servers);
        // Random's first draws from neighbouring seeds are alike.
        Collections.shuffle(this.servers, new Random(new SplittableRandom(sessionId).nextLong()));
    }

    public InetSocketAddress next() {
        InetSocketAddress server = servers.get(next);
        next = (next + 1) % servers.size();
        return server;
    }

    /** In the order in which they would be tried. A lone server is its own alternative, since another of its threads may answer. */
    public List<InetSocketAddress> othersThan(InetSocketAddress avoided) {
        List<InetSocketAddress> others = new ArrayList<>(servers);
        Collections.rotate(others, -next);
        others.removeIf(avoided::equals);
        return others.isEmpty() ? List.of(avoided) : others;
    }

    /** From the one that this session prefers most. */
    public List<InetSocketAddress> byPreference() {
        return Collections.unmodifiableList(servers);
    }

    /** For a client that has come to a server out of turn. */
    public void continueAfter(InetSocketAddress server) {
        next = (servers.indexOf(server) + 1) % servers.size();
    }

    public void succeeded() {
        failuresInARow = 0;
    }

    /** Returns whether to rest, which is once every server has been tried. */
    public boolean failed() {
        return ++failuresInARow % (servers.size() + 1) == 0;
    }
}
