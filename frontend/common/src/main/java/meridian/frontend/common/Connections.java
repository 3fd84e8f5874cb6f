package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import meridian.delivery.HomeAddresses;
import meridian.platform.net.WaitingRoom;
import meridian.protocol.soup.Notice;

/** One thread's connections. Those with something to do are served in turn; the others are only visited for their timers. */
final class Connections {
    /**
     * The clients of a front end that has died come all at once, so strangers may have more than this. But only while as many
     * places are free, since the process has no other files to spare.
     */
    private static final int LEAST_ROOM = 1_024;

    private static final int MOST_IDLE = 4_096;

    /** Only so many sockets are accepted between cycles, so long ones would keep out the clients of a front end that has died. */
    private static final int SERVED_PER_TURN = 48;

    /** On a thread that is short of processor time a round then takes longer, instead of crowding out everything else. */
    private static final int VISITED_PER_TURN = 32;

    private static final long VISIT_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

    /** Where visits may be spaced out, they keep to this pace. */
    private static final long NANOS_PER_VISIT = MICROSECONDS.toNanos(50);

    long longestIntervalNanos = VISIT_INTERVAL_NANOS;

    private final List<ClientConnection> all = new ArrayList<>();
    private final Queue<ClientConnection> due = new ArrayDeque<>();

    // By address. Those who have asked to log in are kept apart, so that idle sockets do not displace them.
    private final WaitingRoom<Object, ClientConnection> idle;
    private final WaitingRoom<Object, ClientConnection> claiming;

    /** Strangers, oldest first. A round of visits to thousands would find their timeouts late. */
    private final Set<ClientConnection> byAge = new LinkedHashSet<>();

    private final IntSupplier freePlaces;
    private long roundStartedNanos;
    private int roundSize;
    private int unvisited;

    Connections(IntSupplier freePlaces, HomeAddresses homes) {
        idle = new WaitingRoom<>(homes::isAnybodysHome);
        claiming = new WaitingRoom<>(homes::isAnybodysHome);
        this.freePlaces = freePlaces;
    }

    void add(ClientConnection connection) {
        admit(idle, Math.min(MOST_IDLE, freePlaces.getAsInt() - claiming.size()), connection);
        byAge.add(connection);
        connection.index = all.size();
        all.add(connection);
    }

    void onClaim(ClientConnection connection) {
        if (idle.remove(connection.source, connection)) {
            admit(claiming, freePlaces.getAsInt(), connection);
        }
    }

    void removeStranger(ClientConnection connection) {
        byAge.remove(connection);
        if (!claiming.remove(connection.source, connection)) {
            idle.remove(connection.source, connection);
        }
    }

    /** When there are too many strangers an old one makes way, from the address that has the most, so a flood displaces only itself. */
    private void admit(WaitingRoom<Object, ClientConnection> strangers, int most, ClientConnection connection) {
        while (strangers.size() >= Math.max(LEAST_ROOM, most)) {
            ClientConnection oldest = strangers.oldestOfLargest();
            removeStranger(oldest);
            oldest.drop(Notice.Code.TRY_AGAIN, "too many connections from this address have not logged in");
        }
        strangers.add(connection.source, connection);
    }

    void remove(ClientConnection connection) {
        removeStranger(connection);
        ClientConnection last = all.remove(all.size() - 1);
        if (last != connection) {
            last.index = connection.index;
            all.set(last.index, last);
        }
    }

    void serveSoon(ClientConnection connection) {
        if (!connection.due) {
            connection.due = true;
            due.add(connection);
        }
    }

    int strangers() {
        return idle.size() + claiming.size();
    }

    boolean isEmpty() {
        return all.isEmpty();
    }

    boolean anyDue() {
        return !due.isEmpty();
    }

    void forEach(Consumer<ClientConnection> action) {
        all.forEach(action);
    }

    int poll(long nowNanos, int turns) {
        int work = 0;
        for (int left = Math.min(due.size(), turns * SERVED_PER_TURN); left > 0; left--) {
            ClientConnection connection = due.remove();
            connection.due = false;
            work += connection.poll(nowNanos);
        }
        return work + visitOverdueStrangers(nowNanos) + visitSome(nowNanos, turns);
    }

    private int visitOverdueStrangers(long nowNanos) {
        int visited = 0;
        for (; visited < SERVED_PER_TURN && !byAge.isEmpty(); visited++) {
            ClientConnection oldest = byAge.iterator().next();
            if (!oldest.isLateToLogIn(nowNanos)) {
                break;
            }
            byAge.remove(oldest);
            oldest.poll(nowNanos);
        }
        return visited;
    }

    /** A round is spread over its interval, so that thousands of heartbeats do not hold up a feed. It goes backwards, since a removal moves the last connection forward. */
    private int visitSome(long nowNanos, int turns) {
        long intervalNanos =
                Math.max(VISIT_INTERVAL_NANOS, Math.min(roundSize * NANOS_PER_VISIT, longestIntervalNanos));
        long elapsedNanos = Math.min(Math.abs(nowNanos - roundStartedNanos), intervalNanos);
        int work = 0;
        unvisited = Math.min(unvisited, all.size());
        long dueDownTo = roundSize - roundSize * elapsedNanos / intervalNanos;
        for (int left = turns * VISITED_PER_TURN; left > 0 && unvisited > dueDownTo; left--) {
            work += all.get(--unvisited).poll(nowNanos);
        }
        if (unvisited > dueDownTo) {
            return work + 1;
        }
        if (elapsedNanos == intervalNanos) {
            roundStartedNanos = nowNanos;
            roundSize = unvisited = all.size();
        }
        return work;
    }
}
