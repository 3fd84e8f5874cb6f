package meridian.operator.warmup;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import meridian.client.SessionConfig;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.platform.Clock;
import meridian.platform.Duty;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.sbe.BookView;
import org.agrona.DirectBuffer;

/** The clients of the roles that are warming up, on the real client library and loopback sockets. */
final class ScratchClients implements Duty {
    static final int SESSIONS = 128;

    /** Logins are rehearsed far more often than they happen, since they all come at once when a gateway dies. */
    private static final int REQUESTS_PER_LOGIN = 12;

    private static final int REQUESTS_PER_CYCLE = 16;
    private static final int REQUESTS_PER_BURST = 1_500;
    private static final long IDLE_NANOS = 100_000;

    private final List<Duty> subscribers = new ArrayList<>();
    private final List<Session> sessions = new ArrayList<>();
    private final List<ScratchTrader> traders = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Message request = new Message();
    private final AtomicLong received = new AtomicLong();

    private long turns;

    ScratchClients(NodeConfig server, Network network, Clock clock, String password) {
        for (NodeRole role : server.servedRoles()) {
            connect(role, List.of(server.serviceAddress(role)), network, clock, password);
        }
    }

    private void connect(
            NodeRole role, List<InetSocketAddress> address, Network network, Clock clock, String password) {
        switch (role) {
            case ORDERS -> {
                for (int id = ScratchMarket.FIRST_TRADER; sessions.size() < SESSIONS; id++) {
                    sessions.add(new Session(network, clock, new SessionConfig(address, id, password), new Counter()));
                    traders.add(new ScratchTrader(id));
                }
            }
            case FEEDS -> {
                var client = new MarketDataClient(
                        network,
                        clock,
                        address,
                        ScratchMarket.CLEARING_FIRM,
                        password,
                        (instrumentId, message, offset, length) -> received.incrementAndGet());
                for (int id = 1; id <= ScratchMarket.INSTRUMENTS; id++) {
                    client.subscribe(id, BookView.get((short) (1 + id % 3)), id % 2);
                }
                subscribers.add(client);
            }
            case CLEARING ->
                subscribers.add(new DropCopyClient(
                        network,
                        clock,
                        address,
                        ScratchMarket.CLEARING_FIRM,
                        password,
                        1,
                        (number, fill, offset, length) -> received.incrementAndGet()));
            default -> {}
        }
    }

    /** For any thread. */
    long received() {
        return received.get();
    }

    @Override
    public int doWork(long nowNanos) {
        subscribers.forEach(subscriber -> subscriber.doWork(nowNanos));
        for (int turn = 0; turn < REQUESTS_PER_CYCLE && !sessions.isEmpty(); turn++) {
            int index = (int) (turns++ % SESSIONS);
            Session session = sessions.get(index);
            if (session.canSend() && session.unanswered() == 0) {
                trade(session, traders.get(index));
            }
            session.doWork(nowNanos);
        }
        return 0;
    }

    private void trade(Session session, ScratchTrader trader) {
        boolean flood = random.nextInt(10 * REQUESTS_PER_BURST) == 0;
        for (int left = flood ? REQUESTS_PER_BURST : random.nextInt(1, 3); left > 0; left--) {
            trader.writeRequest(request, session.nextClientOrderId(), Clock.SYSTEM.epochNanos());
            session.send(request.buffer(), 0, request.length());
        }
        if (random.nextInt(100) == 0) {
            request.setClientOrderId(Math.max(1, session.nextClientOrderId() - random.nextInt(1, 5)));
            session.sendAgain(request.buffer(), 0, request.length());
        } else if (random.nextInt(REQUESTS_PER_LOGIN) == 0) {
            session.changeGateway();
        }
    }

    @Override
    public long idleNanos() {
        return sessions.isEmpty() ? Duty.super.idleNanos() : IDLE_NANOS;
    }

    private final class Counter implements SessionListener {
        @Override
        public void onResponse(long number, DirectBuffer message, int offset, int length) {
            received.incrementAndGet();
        }

        @Override
        public void onFailed(String reason) {
            throw new IllegalStateException("a scratch session failed: " + reason);
        }
    }
}
