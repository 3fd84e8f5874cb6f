package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.delivery.HomeAddresses;
import meridian.platform.Clock;
import meridian.platform.net.Link;
import meridian.platform.net.WaitingRoom;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Notice.Code;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.ArrayListUtil;

/** Every open connection. None has a timer: a few are visited in each step of a round that takes about 50 ms. */
final class Connections {
    static final long STEP_NANOS = MILLISECONDS.toNanos(2);

    private static final long ROUND_NANOS = MILLISECONDS.toNanos(50);

    private static final long FLUSH_NANOS = MILLISECONDS.toNanos(1);
    private static final int WRITES_PER_READING = 16;

    private static final int FEW = 256;

    /** Room for all of a dead front end's clients, but not for strangers to use up the process's files. */
    private static final int MAX_NEWCOMERS = 8_192;

    /** So that an operator's login is not displaced by the next trader who looks for a place. */
    private static final int NEWCOMERS_WHEN_FULL = 16;

    /** Strangers can all speak or close in the same instant, and a trader's order then waits while each is dealt with. */
    private static final int MAX_ANONYMOUS = 2_048;

    /** An address from which nobody has logged in displaces no standby once it has more than one poll can bring. */
    private static final int FLOOD = 256;

    /** One poll does not read every socket, nor both the end of a handshake and what follows it. */
    private static final int CYCLES_TO_CATCH_UP = 8;

    /** Those that are open and have no session yet, but for standbys. */
    private final WaitingRoom<Object, Connection> newcomers;
    /** Those of them that have sent no Login Request. */
    private final WaitingRoom<Object, Connection> anonymous;

    /** Scouts that seldom speak. They have only places that nobody else wants. */
    private final WaitingRoom<Object, Connection> standbys;

    private final HomeAddresses homes;
    private final boolean encrypted;
    private final long maxConnections;
    private final DeskStatus status;
    private final Supplier<Notice> adviceToScouts;
    private final List<Notice> zone;
    private final SharedConnections shared;
    private final ArrayList<Connection> all = new ArrayList<>();
    private final Queue<Connection> unflushed = new ArrayDeque<>();

    private final ExpandableArrayBuffer scratch = new ExpandableArrayBuffer();

    private long nowNanos;
    private long roundNanos;
    private long newsNanos;
    private long flushedNanos;
    private boolean writesAreLeft;
    /** Those that have closed, and that the round has yet to remove. */
    private int closed;

    private int cyclesSinceStall = CYCLES_TO_CATCH_UP;
    private int roundSize;
    /** A round runs downwards, so that new connections, and those moved to fill a gap, are behind it. */
    private int unvisited;
    /** Keeps the compiler from dropping loads that only fill the cache. */
    private long touched;

    Connections(
            DeskStatus status,
            long maxConnections,
            boolean encrypted,
            HomeAddresses homes,
            Supplier<Notice> adviceToScouts,
            List<Notice> zone,
            long nowNanos) {
        this.encrypted = encrypted;
        this.homes = homes;
        newcomers = new WaitingRoom<>(homes::isAnybodysHome);
        anonymous = new WaitingRoom<>(homes::isAnybodysHome);
        standbys = new WaitingRoom<>(homes::isAnybodysHome);
        this.maxConnections = maxConnections;
        this.adviceToScouts = adviceToScouts;
        this.zone = zone;
        this.status = status;
        this.nowNanos = nowNanos;
        roundNanos = newsNanos = nowNanos;
        shared = new SharedConnections(nowNanos);
    }

    SharedConnections shared() {
        return shared;
    }

    /** As of the start of this cycle, which is close enough for heartbeats and saves a reading for each message. */
    long nowNanos() {
        return nowNanos;
    }

    void startCycle(long cycleNanos) {
        nowNanos = cycleNanos;
        cyclesSinceStall = Math.min(cyclesSinceStall + 1, CYCLES_TO_CATCH_UP);
    }

    /** Then a connection has cost a handshake, and so would the one that its client made in its place. */
    boolean areEncrypted() {
        return encrypted;
    }

    void onStall() {
        cyclesSinceStall = 0;
    }

    /** Whether what is read now may have waited through a stall. */
    boolean areCatchingUp() {
        return cyclesSinceStall < CYCLES_TO_CATCH_UP;
    }

    boolean knows(Object source) {
        return homes.isAnybodysHome(source);
    }

    int freePlaces() {
        return (int) maxConnections - (all.size() - closed) + shared.placesSavedByChannels();
    }

    /** Empty if the cluster file names none. */
    List<Notice> zone() {
        return zone;
    }

    Notice adviceToScouts() {
        return adviceToScouts.get();
    }

    /**
     * The oldest stranger of the address that has the most makes way, so a flood displaces only itself. Refusing the newest would let idle
     * sockets lock everybody out.
     */
    Connection add(Link link) {
        if (freePlaces() <= 0 && standbys.size() > 0) {
            makeWay(leastWanted());
        }
        makeRoomForAStranger();
        Connection connection = new Connection(link, this);
        all.add(connection);
        addStranger(connection);
        return connection;
    }

    /** A firm may have thousands of standbys, so the fuller half is not where a flood is. */
    private Connection leastWanted() {
        Connection flooding = standbys.oldestOfFlood(FLOOD);
        flooding = flooding != null ? flooding : anonymous.oldestOfFlood(FLOOD);
        return flooding != null ? flooding : standbys.leastEstablished();
    }

    private void makeRoomForAStranger() {
        if (anonymous.size() == MAX_ANONYMOUS) {
            makeWay(anonymous.oldestOfLargest());
        } else if (newcomers.size() >= MAX_NEWCOMERS
                || (freePlaces() <= 0 && newcomers.size() >= NEWCOMERS_WHEN_FULL)) {
            makeWay(newcomers.oldestOfLargest());
        }
    }

    private void addStranger(Connection connection) {
        newcomers.add(connection.source(), connection);
        anonymous.add(connection.source(), connection);
    }

    /** One that asks often counts among the strangers, who are few, so that all together cannot keep this thread busy. */
    void onScoutKept(Connection scout, boolean seldomSpeaks) {
        if (seldomSpeaks && anonymous.remove(scout.source(), scout)) {
            newcomers.remove(scout.source(), scout);
            standbys.add(scout.source(), scout);
        } else if (!seldomSpeaks && standbys.remove(scout.source(), scout)) {
            makeRoomForAStranger();
            addStranger(scout);
        }
    }

    private static void makeWay(Connection stranger) {
        stranger.close(Code.TRY_AGAIN, 0, "too many connections have yet to log in");
    }

    void onLoginRequested(Connection connection) {
        anonymous.remove(connection.source(), connection);
        if (standbys.remove(connection.source(), connection)) {
            newcomers.add(connection.source(), connection);
        }
    }

    void onLoginSequenced(Connection connection) {
        newcomers.remove(connection.source(), connection);
    }

    void onClosed(Connection connection) {
        closed++;
        if (!connection.loginRequested()) {
            anonymous.remove(connection.source(), connection);
            standbys.remove(connection.source(), connection);
        }
        if (connection.session() == null) {
            newcomers.remove(connection.source(), connection);
        }
    }

    /** Counts one that has closed until the round reaches it. */
    int size() {
        return all.size();
    }

    /** How long a desk with no request to look after may leave between steps, which stay small. */
    long idleStepNanos() {
        return all.isEmpty() ? ROUND_NANOS / 2 : all.size() < FEW ? ROUND_NANOS / 5 : STEP_NANOS;
    }

    /** Something concerns every connection, so those at rest are visited too. */
    void onNews() {
        newsNanos = nowNanos;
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
                closed--;
            } else if (!connection.sleepsThroughVisit(newsNanos, nowNanos)) {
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

    /** For one packet at a time. */
    ExpandableArrayBuffer scratch() {
        return scratch;
    }

    void flushSoon(Connection connection) {
        unflushed.add(connection);
    }

    /**
     * One write for each connection, however many packets it has. Writes are most of a desk's work, so they stop after a time, and the rest
     * gather more packets meanwhile. Otherwise a busy desk would seldom read its outcomes, and leave the venue idle (journal/341).
     * Returns whether any are left.
     */
    boolean flush(Clock clock) {
        if (unflushed.isEmpty()) {
            return false;
        }
        long startNanos = clock.nanoTime();
        // However much there is to read, half of the thread's time goes to what is left over.
        long turnNanos = Math.max(FLUSH_NANOS, writesAreLeft ? startNanos - flushedNanos : 0);
        do {
            for (int writes = 0; writes < WRITES_PER_READING && !unflushed.isEmpty(); writes++) {
                unflushed.remove().flush();
            }
            writesAreLeft = !unflushed.isEmpty();
            flushedNanos = writesAreLeft ? clock.nanoTime() : startNanos;
        } while (writesAreLeft && flushedNanos - startNanos < turnNanos);
        return writesAreLeft;
    }

    void countClosing(Code code) {
        status.countClosing(code);
    }
}
