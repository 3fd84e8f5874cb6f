package meridian.frontend.orders;

import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import meridian.client.SessionConfig;
import meridian.client.session.RequestPool;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.delivery.DeliveryStatus;
import meridian.platform.Clock;
import meridian.platform.net.*;
import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;

/** One real desk and one thread of the client library, over real sockets, with the tests' stepped venue behind the desk. See README.md. */
public final class DeskCost {
    private static final int FIRST_ID = 100;
    private static final int SESSIONS = Integer.getInteger("sessions", 6_000);
    private static final int RATE = Integer.getInteger("rate", 30_000);
    private static final int SECONDS = Integer.getInteger("seconds", 5);
    private static final String SCRATCH = System.getProperty("scratch");
    private static final boolean TLS = Boolean.getBoolean("tls");
    private static final InetSocketAddress PORT = new InetSocketAddress("127.0.0.1", Integer.getInteger("port", 7_777));

    private static final java.lang.management.ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static long outcomes;
    private static int logins;

    public static void main(String[] arguments) throws Exception {
        Thread thread = NettyNetwork.newPollingThread(arguments[0], arguments[0].equals("desk") ? DeskCost::serve : () -> new Traders().trade());
        thread.start();
        thread.join();
        for (int mark = 0; mark < 4; mark++) {
            new java.io.File(SCRATCH, "mark" + mark).mkdir();
        }
        System.exit(0);
    }

    private static long cpu() {
        return THREADS.getCurrentThreadCpuTime();
    }

    /** Two runs that share their processors are disturbed alike. */
    private static void pin(String property) {
        try {
            if (System.getProperty(property) != null) {
                new ProcessBuilder("taskset", "-pc", System.getProperty(property), Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString()).start();
            }
        } catch (java.io.IOException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void serve() {
        SteppedVenue venue = new SteppedVenue();
        venue.setSocketBytes(1 << 24);
        venue.frontEnds().forEach(SteppedFrontEnd::kill);
        for (int id = FIRST_ID; id < FIRST_ID + SESSIONS; id++) {
            venue.openSession(id);
        }
        venue.runMillis(2_000);
        Network inside = venue.newNetwork("127.0.0.1");
        Network outside = new NettyNetwork(TLS ? Keys.ofServer(SCRATCH) : Tls.NONE);
        long[] used = new long[1];
        SteppedNode node = new SteppedNode(venue, venue.frontEnd(1).config(), 99) {
            @Override
            void cycle(long nowNanos) {}
        };
        FrontDesk desk = new Reception(node, new DeliveryStatus(node.admin()))
                .openDesk(new Both(inside, outside), venue.sequence.new Entrance(node.config().id(), () -> true));
        venue.stepAlso(nowNanos -> {
            long before = cpu();
            outside.poll(0);
            inside.poll(0);
            desk.doWork(nowNanos);
            used[0] += cpu() - before;
        });
        venue.runMillis(500);
        new java.io.File(SCRATCH, "ready").mkdir();
        long offset = System.nanoTime() - venue.nanoTime();
        long[] marks = new long[4];
        for (int mark = 0; mark < marks.length; ) {
            // Venue time slips where this thread is late, so that a step is never shorter than a millisecond.
            LockSupport.parkNanos(venue.nanoTime() + offset - System.nanoTime());
            offset = Math.max(offset, System.nanoTime() - venue.nanoTime() - 20_000_000);
            venue.runMillis(1);
            if (venue.nanoTime() % 10_000_000 == 0 && Files.exists(Path.of(SCRATCH, "mark" + mark))) {
                marks[mark++] = used[0];
                if (mark == 1) {
                    pin("deskOn");
                }
            }
        }
        System.out.printf("desk %.1f us a request, %.0f a login; ", (marks[1] - marks[0]) / 1e3 / RATE / SECONDS, (marks[3] - marks[2]) / 1e3 / SESSIONS);
    }

    private record Both(Network inside, Network outside) implements Network {
        public AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler) { return outside.listen(PORT, wire, handler); }
        public AutoCloseable listenWithOthers(InetSocketAddress address, Wire wire, LinkHandler handler) { return listen(address, wire, handler); }
        public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) { return inside.connect(address, wire, handler); }
        public boolean isEncrypted() { return TLS; }
        public int poll(long maxWaitNanos) { return 0; }
        public void wakeUp() {}
        public void close() {}
    }

    private static final class Traders implements SessionListener {
        final ClientNetwork network = new NettyClientNetwork(TLS ? Tls.trusting(Path.of(SCRATCH, "own.pem")) : Tls.NONE);
        final Session[] sessions = new Session[SESSIONS];
        final long[] restsUntil = new long[SESSIONS];
        final SplittableRandom random = new SplittableRandom(1);
        final DirectBuffer order = Messages.immediateOrder(0);
        int opened;
        int round;

        void trade() {
            RequestPool pool = new RequestPool();
            while (!Files.exists(Path.of(SCRATCH, "ready"))) {
                LockSupport.parkNanos(10_000_000);
            }
            while (logins < SESSIONS || opened < SESSIONS || !java.util.Arrays.stream(sessions).allMatch(Session::canSend)) {
                for (; opened < Math.min(SESSIONS, logins + 250); opened++) {
                    sessions[opened] = new Session(network, Clock.SYSTEM, new SessionConfig(List.of(PORT), FIRST_ID + opened, SteppedVenue.PASSWORD), this, pool);
                }
                step(0);
            }
            run(SECONDS);
            pin("clientOn");
            long before = mark(0);
            long packets = packets();
            outcomes = 0;
            run(SECONDS);
            System.out.printf("client %.1f us a request, %.2f packets, %d outcomes, ", (mark(1) - before) / 1e3 / RATE / SECONDS,
                    (double) (packets() - packets) / RATE / SECONDS, outcomes);
            moveAll();
            before = mark(2);
            moveAll();
            System.out.printf("%.0f us a login; ", (mark(3) - before) / 1e3 / SESSIONS);
            run(1);
        }

        void moveAll() {
            logins = 0;
            for (int moved = 0; logins < SESSIONS; step(0)) {
                while (moved < Math.min(SESSIONS, logins + 1_000)) {
                    sessions[moved].changeGateway();
                    turn(moved++, System.nanoTime());
                }
            }
        }

        void run(int seconds) {
            long start = System.nanoTime();
            for (long sent = 0, all = (long) RATE * seconds; sent < all; ) {
                int due = (int) Math.min(256, Math.min(all, (System.nanoTime() - start) * RATE / 1_000_000_000) - sent);
                step(due);
                sent += due;
            }
        }

        void step(int requests) {
            long now = System.nanoTime();
            for (int count = 0; count < requests; count++) {
                int seat = (int) (SESSIONS * Math.pow(random.nextDouble(), 1 / (1 - 0.45)));
                sessions[seat].send(order, 0, order.capacity());
                turn(seat, now);
            }
            for (int count = 0; count <= opened / 25; count++) {
                round = (round + 1) % opened;
                if (restsUntil[round] <= now) {
                    turn(round, now);
                }
            }
            network.poll(0);
            LockSupport.parkNanos(now + 1_000_000 - System.nanoTime());
        }

        void turn(int seat, long now) {
            sessions[seat].doWork(now);
            restsUntil[seat] = now + sessions[seat].idleNanos();
        }

        long mark(int number) {
            new java.io.File(SCRATCH, "mark" + number).mkdir();
            return cpu();
        }

        long packets() {
            try (var lines = Files.lines(Path.of("/proc/net/snmp"))) {
                return Long.parseLong(lines.filter(line -> line.startsWith("Tcp:")).toList().get(1).split(" ")[11]);
            } catch (java.io.IOException e) {
                throw new IllegalStateException(e);
            }
        }

        public void onResponse(long number, DirectBuffer message, int offset, int length) {
            outcomes += Envelope.outcomeId(message, offset) == 0 ? 0 : 1;
        }

        public void onReady(InetSocketAddress gateway) {
            logins++;
        }

        public void onFailed(String reason) {
            throw new IllegalStateException(reason);
        }
    }
}
