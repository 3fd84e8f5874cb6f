package meridian.platform.net;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * A port's connections that have yet to show who they are. Each has a place and a deadline from the moment that it is
 * accepted. When the places run out, an old connection makes way: refusing the new one would let idle sockets lock
 * everybody out. It is taken from the address and stage that has the most, so a flood displaces only itself
 * (journal/130). Only the port's own thread may use this.
 */
public final class Newcomers {
    private static final long DEADLINE_MILLIS = 5_000;

    /** How far a connection has come. */
    public enum Stage {
        SILENT,
        /** It has begun a TLS handshake, which waits for a thread. */
        WAITING,
        /** Its handshake has been answered. */
        ANSWERED,
        /** It has made a request that anybody may make. */
        SERVED
    }

    private record Group(Object source, Stage stage) {}

    private final EventExecutor loop;
    private final IntSupplier maxPlaces;
    private final boolean waitsForHandshakes;
    private final HandshakeThreads handshakes;
    private final Predicate<Object> isKnown;
    private final WaitingRoom<Group, Place> places;

    Newcomers(EventExecutor loop, int maxPlaces, HandshakeThreads handshakes) {
        this(loop, () -> maxPlaces, handshakes, false, source -> false);
    }

    /** @param waitsForHandshakes whether a connection that has begun its handshake gets a new and longer deadline */
    Newcomers(
            EventExecutor loop,
            IntSupplier maxPlaces,
            HandshakeThreads handshakes,
            boolean waitsForHandshakes,
            Predicate<Object> isKnown) {
        places = new WaitingRoom<>(group -> isKnown.test(group.source()));
        this.isKnown = isKnown;
        this.loop = loop;
        this.waitsForHandshakes = waitsForHandshakes;
        this.maxPlaces = maxPlaces;
        this.handshakes = handshakes;
    }

    /** @param close ends the connection if it loses its place or runs out of time */
    Place add(InetAddress from, Runnable close) {
        return new Place(source(from), close);
    }

    void expelAll() {
        while (places.size() > 0) {
            places.oldestOfLargest().expel();
        }
    }

    /** Whoever has one IPv6 address usually has all those with the same first half. */
    public static Object source(InetAddress from) {
        return from instanceof Inet6Address ? ByteBuffer.wrap(from.getAddress()).getLong() : from;
    }

    public final class Place {
        private final Runnable close;
        private Group group;
        /** Null once it has left. */
        private Future<?> deadline;

        private Place(Object source, Runnable close) {
            this.close = close;
            group = new Group(source, Stage.SILENT);
            enter();
        }

        private void enter() {
            if (places.size() >= maxPlaces.getAsInt()) {
                places.oldestOfLargest().expel();
            }
            places.add(group, this);
            deadline = loop.schedule(this::expel, DEADLINE_MILLIS, TimeUnit.MILLISECONDS);
        }

        /** Stages only go forward. */
        public void reach(Stage stage) {
            if (stage.compareTo(group.stage()) > 0) {
                boolean present = places.remove(group, this);
                group = new Group(group.source(), stage);
                if (present) {
                    places.add(group, this);
                }
                if (present && stage == Stage.WAITING && waitsForHandshakes) {
                    deadline.cancel(false);
                    deadline = loop.schedule(this::expel, Tls.CLIENT_HANDSHAKE_MILLIS, TimeUnit.MILLISECONDS);
                }
            }
        }

        /** The connection has closed, or has shown that it belongs here. */
        public void leave() {
            if (deadline != null) {
                deadline.cancel(false);
                deadline = null;
                places.remove(group, this);
            }
        }

        /** Takes a place again, with a new deadline. */
        public void comeBack() {
            leave();
            enter();
        }

        private void expel() {
            leave();
            close.run();
        }

        /** Returns what withdraws the task, if it has not begun. */
        Runnable submit(Runnable handshakeTask) {
            Group caller = group;
            handshakes.submit(caller, isKnown.test(caller.source()), handshakeTask);
            return () -> handshakes.cancel(caller, handshakeTask);
        }
    }
}
