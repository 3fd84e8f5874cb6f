import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import meridian.client.OperatorClient;
import meridian.client.Order;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.TraderClient;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.query.AccountStatement;
import meridian.client.query.QueryClient;
import meridian.operator.venue.Passwords;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.NettyClientNetwork;
import meridian.protocol.sbe.Side;

/**
 * Traders and a clearing firm on the example venue, compiled against the old release's jars and run on them. They trade until the
 * venue is killed, and stay connected while it is migrated. Once a line comes on standard input they trade on, and check it all.
 */
public final class OldClients {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int BTC_USD = 1;
    private static final int ETH_USD = 2;
    private static final int BTC_PERP = 3;
    private static final int BTC = 2;
    private static final long REFERENCE = 4711;

    private static ClusterConfig cluster;
    private static Passwords passwords;

    /** Arguments: the cluster file, and how many requests to have answered before the kill. */
    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        cluster = ClusterFile.read(Path.of(arguments[0]));
        passwords = Passwords.beside(Path.of(arguments[0]));
        Trader alice = new Trader(11);
        Trader bob = new Trader(12);
        Trader buyer = new Trader(8);
        Trader seller = new Trader(9);
        Firm firm = new Firm();

        List<Long> queue = queueUp(alice, bob);
        await("a position", () -> {
            alice.client.place(Order.market(BTC_PERP, Side.Buy, 1_000_000)).exceptionally(stale -> null).join();
            return !query(11, client -> client.atLeast(alice.lastSequence()).account(0)).positions().isEmpty();
        });
        deposit();
        String holdings = holdings(11) + holdings(12);

        Load load = new Load(buyer, seller);
        await("trading", () -> load.answered.get() >= Integer.parseInt(arguments[1]));
        System.out.println("trading");
        BufferedReader test = new BufferedReader(new InputStreamReader(System.in));
        test.readLine();
        System.out.println("heard through " + Math.max(buyer.lastSequence(), seller.lastSequence()));
        test.readLine();

        int fillsBefore = buyer.fills().size();
        await("trading on", () -> buyer.fills().size() >= fillsBefore + 500);
        load.stop();
        check("balances, holds and positions", holdings(11) + holdings(12), holdings);
        check("a used reference is rejected", deposit(), false);
        check("balances after that", holdings(11) + holdings(12), holdings);
        check("the queue", sweep(queue.size(), alice, bob), queue);
        for (Trader trader : List.of(buyer, seller)) {
            trader.checkItsBitcoin();
        }
        int fills = queue.size() + 1; // The market maker's.
        for (Trader trader : List.of(alice, bob, buyer, seller)) {
            trader.checkThatAllIsKept();
            fills += trader.fills().size();
        }
        firm.checkThatAllIsKept(fills);
        System.out.println("all is well");
        System.exit(0);
    }

    /** Returns the quantities in the order in which they must trade, which is not that of their IDs. */
    private static List<Long> queueUp(Trader alice, Trader bob) {
        long first = alice.client.place(Order.limit(ETH_USD, Side.Buy, 300_000, 100)).join().orderRef();
        bob.client.place(Order.limit(ETH_USD, Side.Buy, 300_000, 200)).join();
        alice.client.place(Order.limit(ETH_USD, Side.Buy, 300_000, 300)).join();
        alice.client.replace(first, 300_000, 400).join();
        bob.client.place(Order.limit(ETH_USD, Side.Buy, 300_000, 2_000).displaying(500)).join();
        return List.of(200L, 300L, 400L, 500L);
    }

    private static List<Long> sweep(int orders, Trader alice, Trader bob) {
        try (TraderClient maker = TraderClient.connect(session(10), TIMEOUT)) {
            maker.place(Order.limit(ETH_USD, Side.Sell, 300_000, 1_400)).join();
        }
        List<Response.OrderFilled> fills = new ArrayList<>();
        await("the queue to trade", () -> {
            fills.clear();
            fills.addAll(alice.fills());
            fills.addAll(bob.fills());
            fills.removeIf(fill -> fill.instrumentId() != ETH_USD);
            return fills.size() >= orders;
        });
        fills.sort((one, other) -> Long.compare(one.executionId(), other.executionId()));
        return fills.stream().map(Response.OrderFilled::quantity).toList();
    }

    private static long deposited;

    private static boolean deposit() {
        try (OperatorClient operator = OperatorClient.connect(session(1), TIMEOUT)) {
            deposited = operator.deposit(12, 1, 1_234_567, REFERENCE).join().sequence();
            return true;
        } catch (CompletionException e) {
            check("why a deposit failed", e.getCause().getClass(), RejectedException.class);
            return false;
        }
    }

    /** Funding may fall due at any time, so the cost of a position is left out. */
    private static String holdings(int account) {
        AccountStatement statement = query(account, client -> client.atLeast(deposited).account(0));
        return statement.openOrders() + " orders, " + statement.balances()
                + statement.positions().stream().map(each -> each.instrumentId() + ":" + each.size()).toList();
    }

    private static <T> T query(int sessionId, Function<QueryClient, T> question) {
        try (NettyClientNetwork network = network();
                QueryClient client = new QueryClient(
                        network, Clock.SYSTEM, cluster.serviceAddresses(NodeRole.QUERIES), sessionId, passwords.of(sessionId))) {
            return question.apply(client);
        }
    }

    private static SessionConfig session(int id) {
        return new SessionConfig(cluster.serviceAddresses(NodeRole.ORDERS), id, passwords.of(id)).over(OldClients::network);
    }

    private static NettyClientNetwork network() {
        return new NettyClientNetwork(ClusterTls.forClient(cluster));
    }

    private static final class Trader {
        final int id;
        final List<Response> responses = Collections.synchronizedList(new ArrayList<>());
        final TraderClient client;

        Trader(int id) {
            this.id = id;
            client = TraderClient.connect(session(id).resumingFrom(1), TIMEOUT, responses::add);
        }

        long lastSequence() {
            return responses.get(responses.size() - 1).sequence();
        }

        List<Response.OrderFilled> fills() {
            return List.copyOf(responses).stream()
                    .filter(Response.OrderFilled.class::isInstance)
                    .map(Response.OrderFilled.class::cast)
                    .toList();
        }

        /** It began with a thousand. */
        void checkItsBitcoin() {
            long last = client.massCancel(0).join().sequence();
            long bought = fills().stream().mapToLong(fill -> (fill.side() == Side.Buy ? 1 : -1) * fill.quantity()).sum();
            long balance = query(id, venue -> venue.atLeast(last).account(0)).balances().stream()
                    .filter(each -> each.assetId() == BTC)
                    .mapToLong(AccountStatement.Balance::balance)
                    .sum();
            check("the bitcoin of " + id, balance, 1000 * 100_000_000L + bought);
        }

        void checkThatAllIsKept() {
            client.close();
            List<Response> heard = List.copyOf(responses);
            long[] outcomes = heard.stream().mapToLong(Response::clientOrderId).filter(id -> id != 0).toArray();
            for (int index = 0; index < outcomes.length; index++) {
                check("one outcome for each request of " + id, outcomes[index], index + 1L);
            }
            Trader again = new Trader(id);
            await("the responses of " + id, () -> again.responses.size() >= heard.size());
            again.client.close();
            for (int index = 0; index < heard.size(); index++) {
                check("a response to " + id, again.responses.get(index), heard.get(index));
            }
        }
    }

    /** Two traders who trade with each other inside the market maker's spread. */
    private static final class Load {
        private static final int UNANSWERED = 64;

        final AtomicInteger answered = new AtomicInteger();
        private final Semaphore window = new Semaphore(UNANSWERED, true);

        Load(Trader buyer, Trader seller) {
            new Thread(() -> {
                for (int order = 0; ; order++) {
                    window.acquireUninterruptibly();
                    (order % 2 == 0 ? buyer : seller)
                            .client
                            .place(Order.limit(BTC_USD, order % 2 == 0 ? Side.Buy : Side.Sell, 6_000_000, 50_000 + order / 2 % 100))
                            .whenComplete((accepted, rejected) -> {
                                answered.incrementAndGet();
                                window.release();
                            });
                }
            }).start();
        }

        void stop() {
            window.acquireUninterruptibly(UNANSWERED);
        }
    }

    private static final class Firm {
        private final List<String> reports = Collections.synchronizedList(new ArrayList<>());
        private final Thread thread = new Thread(this::read);
        private volatile boolean stopped;

        Firm() {
            thread.start();
        }

        private void read() {
            try (NettyClientNetwork network = network();
                    DropCopyClient client = new DropCopyClient(
                            network,
                            Clock.SYSTEM,
                            cluster.serviceAddresses(NodeRole.CLEARING),
                            3,
                            "FIRM",
                            passwords.of(3),
                            1,
                            (number, fill, offset, length) -> {
                                byte[] bytes = new byte[length];
                                fill.getBytes(offset, bytes);
                                reports.add(number + Arrays.toString(bytes));
                            })) {
                while (!stopped) {
                    client.doWork(System.nanoTime());
                    network.poll(1_000_000);
                }
            }
        }

        private List<String> stopAfter(int count) throws InterruptedException {
            await(count + " reports", () -> reports.size() >= count);
            stopped = true;
            thread.join();
            return reports;
        }

        void checkThatAllIsKept(int fills) throws InterruptedException {
            check("the number of reports", stopAfter(fills).size(), fills);
            List<String> again = new Firm().stopAfter(fills);
            for (int index = 0; index < fills; index++) {
                check("a report", again.get(index), reports.get(index));
            }
        }
    }

    private static void check(String what, Object found, Object expected) {
        if (!found.equals(expected)) {
            throw new AssertionError(what + ": expected " + expected + ", but found " + found);
        }
    }

    private static void await(String what, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            check("waiting for " + what + " took too long", System.nanoTime() > deadlineNanos, false);
            java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
        }
    }
}
