package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import meridian.platform.net.Link;
import meridian.protocol.soup.Notice.Code;
import org.agrona.collections.ArrayListUtil;

/** Every open connection. None has a timer: a few are visited in each step of a round that takes about 50 ms. */
final class Connections {
    static final long STEP_NANOS = MILLISECONDS.toNanos(2);

    private static final long ROUND_NANOS = MILLISECONDS.toNanos(50);

    /** Room for all of a dead front end's clients, but not for strangers to use up the process's files. */
    private static final int MAX_NEWCOMERS = 8_192;

    /** Strangers can all speak or close in the same instant, and a trader's order then waits while each is dealt with. */
    private static final int MAX_ANONYMOUS = 2_048;

    private final Queue<Connection> newest = new ArrayDeque<>();
    /** Those that are open and have sent no Login Request, oldest first. */
    private final Set<Connection> anonymous = new LinkedHashSet<>();

    private final long maxConnections;
    private final DeskStatus status;
    private final BooleanSupplier roomForMore;
    private final ArrayList<Connection> all = new ArrayList<>();
    private final List<Connection> unflushed = new ArrayList<>();

    private long nowNanos;
    private long roundNanos;
    private int roundSize;
    /** A round runs downwards, so that new connections, and those moved to fill a gap, are behind it. */
    private int unvisited;
    /** Keeps the compiler from dropping loads that only fill the cache. */
    private long touched;

    Connections(DeskStatus status, long maxConnections, BooleanSupplier roomForMore, long nowNanos) {
        this.maxConnections = maxConnections;
        this.roomForMore = roomForMore;
        this.status = status;
        this.nowNanos = nowNanos;
        roundNanos = nowNanos;
    }

    /** As of the start of this cycle, which is close enough for heartbeats and saves a reading for each message. */
    long nowNanos() {
        return nowNanos;
    }

    void startCycle(long cycleNanos) {
        nowNanos = cycleNanos;
    }

    boolean hasRoomForMore() {
        return roomForMore.getAsBoolean();
    }

    /** The oldest stranger makes way. Refusing the newest would let idle sockets lock everybody out. */
    Connection add(Link link) {
        if (anonymous.size() == MAX_ANONYMOUS) {
            makeWay(anonymous.iterator().next());
        }
        while (newest.size() == MAX_NEWCOMERS || (all.size() >= maxConnections && !newest.isEmpty())) {
            Connection oldest = newest.remove();
            if (oldest.session() == null && !oldest.isClosed()) {
                makeWay(oldest);
                break;
            }
        }
        Connection connection = new Connection(link, this);
        all.add(connection);
        newest.add(connection);
        anonymous.add(connection);
        return connection;
    }

    private static void makeWay(Connection stranger) {
        stranger.close(Code.TRY_AGAIN, 0, "too many connections have yet to log in");
    }

    void removeAnonymous(Connection connection) {
        anonymous.remove(connection);
    }

    /** Counts one that has closed until the round reaches it. */
    int size() {
        return all.size();
    }

    void step(Consumer<Connection> visitor) {
        long leftNanos = Math.max(0, roundNanos + ROUND_NANOS - nowNanos);
        int mayRemain = (int) (roundSize * leftNanos / ROUND_NANOS);
        // In a loop this short, the cache misses of the coming visits overlap (journal/068).
        for (int index = mayRemain; index < unvisited; index++) {
            touched += all.get(index).touch();
        }
        while (unvisited > mayRemain) {
            Connection connection = all.get(--unvisited);
            if (connection.isClosed()) {
                ArrayListUtil.fastUnorderedRemove(all, unvisited);
            } else {
                visitor.accept(connection);
            }
        }
        if (leftNanos == 0) {
            roundNanos = nowNanos;
            roundSize = unvisited = all.size();
        }
    }

    void forEach(Consumer<Connection> action) {
        all.forEach(action);
    }

    void flushSoon(Connection connection) {
        unflushed.add(connection);
    }

    /** One write for each connection, however many packets this cycle had for it. */
    void flush() {
        for (int i = 0; i < unflushed.size(); i++) {
            unflushed.get(i).flush();
        }
        unflushed.clear();
    }

    void countClosing(Code code) {
        status.countClosing(code);
    }
}
