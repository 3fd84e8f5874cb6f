import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import meridian.client.Order;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.TraderClient;
import meridian.platform.net.NettyClientNetwork;
import meridian.platform.net.Tls;
import meridian.protocol.sbe.Side;

/**
 * Trades through the venue's own library, as its README says to, and records what that tells its caller. It is the only part of the
 * outsider that uses the venue's code. It says "done" once it is connected, and again after a line on its input has stopped it.
 */
public final class Library {
    private static final long INTERVAL = 20 * Bytes.MS;
    private static final AtomicInteger WAITING = new AtomicInteger();
    private static OutputStream tape;
    private static long origin;

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        Market market = new Market(directory);
        origin = Long.parseLong(market.option("origin"));
        tape = new BufferedOutputStream(Files.newOutputStream(directory.resolve("library.000.tape")));
        List<TraderClient> traders = new ArrayList<>();
        for (int session = Market.FIRST_LIBRARY; session < Market.END_OF_LIBRARY; session++) traders.add(connect(market, session));
        System.out.println("done");
        for (long tag = 1, due = now(); System.in.available() == 0; tag++, due += INTERVAL) {
            LockSupport.parkNanos(due - now());
            for (int i = 0; i < traders.size(); i++) placeAndCancel(traders.get(i), Market.FIRST_LIBRARY + i, market.sideBook(), tag, due);
        }
        for (long end = now() + 60 * Bytes.SECOND; WAITING.get() > 0 && now() < end; ) Thread.sleep(50);
        boolean answered = WAITING.get() == 0;
        traders.forEach(TraderClient::close);
        tape.close();
        System.out.println(answered ? "done" : "timed out");
        System.exit(0);
    }

    private static long now() { return origin + System.nanoTime(); }

    private static TraderClient connect(Market market, int session) {
        List<InetSocketAddress> frontEnds = Arrays.stream(market.option("orders").split(",")).map(address -> address.split("/"))
                .map(parts -> new InetSocketAddress(parts[1], Integer.parseInt(parts[2]))).toList();
        SessionConfig config = new SessionConfig(frontEnds, session, Market.PASSWORD);
        if (!market.option("trust").isEmpty()) config = config.over(() -> new NettyClientNetwork(Tls.trusting(Path.of(market.option("trust")))));
        return TraderClient.connect(config, Duration.ofSeconds(30),
                response -> record(Kind.HEARD, session, response.number(), Bytes.view(new byte[8]).putLong(response.sequence()).array()));
    }

    private static void placeAndCancel(TraderClient trader, int session, int book, long tag, long due) {
        WAITING.incrementAndGet();
        noted(trader.place(Order.limit(book, Side.Buy, 1, tag)), session, tag, due)
                .thenCompose(order -> {
                    long wanted = now();
                    return noted(trader.cancel(order.orderRef()), session, -tag, wanted);
                })
                .whenComplete((cancelled, failure) -> WAITING.decrementAndGet());
    }

    private static <T extends Response> CompletableFuture<T> noted(CompletableFuture<T> future, int session, long tag, long due) {
        return future.whenComplete((outcome, failure) -> {
            boolean rejected = failure instanceof RejectedException || failure != null && failure.getCause() instanceof RejectedException;
            record(Kind.RESULT, session, due, Bytes.view(new byte[16]).putLong(tag).putLong(failure == null ? outcome.sequence() : rejected ? Kind.REFUSED : Kind.UNKNOWN).array());
        });
    }

    private static synchronized void record(byte kind, int who, long number, byte[] bytes) {
        try {
            tape.write(Bytes.view(new byte[Kind.HEADER + bytes.length]).put(kind).putShort((short) bytes.length).putInt(who).putLong(now()).putLong(number).put(bytes).array());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
