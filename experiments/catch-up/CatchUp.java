import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;
import meridian.client.*;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.session.*;
import meridian.operator.local.*;
import meridian.platform.*;
import meridian.platform.net.*;
import meridian.protocol.*;
import meridian.protocol.sbe.*;

/** Makes history on the example venue until it has left the replicas' memory, and then times readers that want all of it. Argument: the cluster's directory. */
public final class CatchUp {
    private static final int FIRM = 90, FIRST = 101, SESSIONS = 8_000, TRADES = 1_000_000;
    private static final String PASSWORD = "sesame";

    public static void main(String[] arguments) throws Exception {
        LocalCluster cluster = LocalCluster.attach(Path.of(arguments[0]), any -> Launch.supervised());
        int book = cluster.venue().query(client -> client.reference()).instrument("ETH-USD").orElseThrow().id();
        try (OperatorClient operator = cluster.venue().operator()) {
            operator.openSession(FIRM, SessionKind.Clearing, 0, false, 0, 1, Credential.of(PASSWORD)).join();
            for (int id = FIRST - 2; id < FIRST + SESSIONS; id++) {
                operator.openAccount(id, id < FIRST ? FIRM : 0, 100_000, 10);
                operator.openSession(id, SessionKind.Trader, id, false, 0, 1, Credential.of(PASSWORD));
                operator.deposit(id, 3, id < FIRST ? 10_000_000_000_000L : 1, 2L * id + 1);
                var last = operator.deposit(id, 1, id < FIRST ? 100_000_000_000_000L : 1, 2L * id);
                if (id % 50 == 0) {
                    last.join();
                }
            }
        }
        List<InetSocketAddress> desks = cluster.config().serviceAddresses(NodeRole.ORDERS);
        cluster.passwords().put(FIRST - 1, PASSWORD);
        cluster.passwords().put(FIRST - 2, PASSWORD);
        long[] fills = {0};
        try (TraderClient buyer = cluster.venue().as(FIRST - 1).trader(response -> fills[0] += response instanceof Response.OrderFilled ? 2 : 0);
                TraderClient seller = cluster.venue().as(FIRST - 2).trader(response -> {})) {
            for (int count = 1; count <= Integer.getInteger("trades", TRADES); count++) {
                var both = CompletableFuture.allOf(buyer.place(Order.limit(book, Side.Buy, 300_000, 10)), seller.place(Order.limit(book, Side.Sell, 300_000, 10)));
                if (count % 1_000 == 0) {
                    both.exceptionally(failure -> null).join();
                }
            }
        }
        for (int round = 0; round < 3; round++) {
            try (Network network = new NettyNetwork()) {
                long[] heard = {0, 0};
                double firm = seconds(network, new DropCopyClient(network, Clock.SYSTEM, cluster.config().serviceAddresses(NodeRole.CLEARING), FIRM, PASSWORD, 1,
                        (number, fill, offset, length) -> heard[0]++), () -> heard[0] >= fills[0]);
                var subscriber = new MarketDataClient(network, Clock.SYSTEM, cluster.config().serviceAddresses(NodeRole.FEEDS), FIRM, PASSWORD, (id, message, offset, length) -> heard[1]++);
                subscriber.subscribe(book, BookView.Orders, 1);
                double feed = seconds(network, subscriber, () -> heard[1] >= fills[0]);
                long start = System.nanoTime();
                IntStream.range(0, 4).parallel().forEach(share -> resume(desks, share));
                System.out.printf("of %,d: a firm %,.0f a second, a subscriber %,.0f; %d sessions in %d ms%n", fills[0], heard[0] / firm, heard[1] / feed, SESSIONS, (System.nanoTime() - start) / 1_000_000);
                Thread.sleep(1_000);
            }
        }
        System.exit(0);
    }

    private static void resume(List<InetSocketAddress> desks, int share) {
        try (Network network = new NettyNetwork()) {
            List<Session> waiting = new ArrayList<>();
            for (int id = FIRST + share; id < FIRST + SESSIONS; id += 4) {
                waiting.add(new Session(network, Clock.SYSTEM, new SessionConfig(desks, id, PASSWORD).resumingFrom(1), new SessionListener() {
                    public void onResponse(long number, org.agrona.DirectBuffer response, int offset, int length) {}

                    public void onFailed(String reason) {
                        throw new IllegalStateException(reason);
                    }
                }));
            }
            seconds(network, nowNanos -> {
                waiting.removeIf(Session::canSend);
                waiting.forEach(session -> session.doWork(nowNanos));
                return 0;
            }, waiting::isEmpty);
        }
    }

    private static double seconds(Network network, Duty client, java.util.function.BooleanSupplier done) {
        long start = System.nanoTime();
        while (!done.getAsBoolean()) {
            client.doWork(System.nanoTime());
            network.poll(1_000_000);
        }
        client.close();
        return (System.nanoTime() - start) / 1e9;
    }
}
