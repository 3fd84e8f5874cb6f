import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.dropcopy.DropCopyListener;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.marketdata.MarketDataListener;
import meridian.platform.Clock;
import meridian.platform.net.NettyClientNetwork;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.sbe.BookView;
import org.agrona.DirectBuffer;

/** Four readers, and how far behind each is when it is first told. Arguments: the three ports, two commands, and three passwords. */
public final class Readers {
    private static final double GROWTH_OF_DELAY = 0.25;
    private static final Map<String, Long> TOLD_AT_NANOS = new ConcurrentHashMap<>();
    private static volatile long slowSinceNanos;

    private record Told(String reader) implements MarketDataListener, DropCopyListener, WebSocket.Listener {
        public void onUnavailable(InetSocketAddress at, String reason) { TOLD_AT_NANOS.putIfAbsent(reader, System.nanoTime()); }
        public void onDisconnected(InetSocketAddress at, String reason) { onUnavailable(at, reason); }
        public CompletionStage<?> onClose(WebSocket socket, int status, String reason) { onUnavailable(null, reason); return null; }
        public void onMessage(int book, DirectBuffer message, int offset, int length) {}
        public void onFill(long number, DirectBuffer fill, int offset, int length) {}
    }

    public static void main(String[] given) throws Exception {
        boolean slowsLinks = given[3].isEmpty();
        var feeds = List.of(proxyFor(Integer.parseInt(given[0])));
        var clearing = List.of(proxyFor(Integer.parseInt(given[1])));
        start(() -> {
            var network = new NettyClientNetwork();
            var subscriber = new MarketDataClient(network, Clock.SYSTEM, feeds, 11, given[5], new Told("subscriber"));
            var firm = new DropCopyClient(network, Clock.SYSTEM, clearing, 71, given[6], 1, new Told("firm"));
            subscriber.subscribe(1, BookView.Orders, 0);
            while (true) {
                subscriber.doWork(System.nanoTime());
                firm.doWork(System.nanoTime());
                network.poll(5_000_000);
            }
        });
        start(() -> listenAsPlainEngine(clearing.get(0), given[7]));
        HttpClient.newHttpClient().newWebSocketBuilder()
                .buildAsync(URI.create("ws://127.0.0.1:" + given[2] + "/v5/public/spot"), new Told("websocket")).join()
                .sendText("{\"op\": \"subscribe\", \"args\": [\"orderbook.50.BTC-USD\"]}", true);
        Thread.sleep(4_000);
        if (!TOLD_AT_NANOS.isEmpty()) System.out.println("told in the calm: " + TOLD_AT_NANOS.keySet());

        new ProcessBuilder("sh", "-c", given[3]).start().waitFor();
        long faultNanos = System.nanoTime();
        slowSinceNanos = slowsLinks ? faultNanos : 0;
        Thread.sleep(slowsLinks ? 24_000 : 6_000);
        for (String reader : List.of("subscriber", "firm", "engine", "websocket")) {
            Long toldNanos = TOLD_AT_NANOS.get(reader);
            double lagPerSecond = slowsLinks ? GROWTH_OF_DELAY / (1 + GROWTH_OF_DELAY) : 1;
            System.out.print(reader + (toldNanos == null ? " never  " : " %.2f s  ".formatted((toldNanos - faultNanos) / 1e9 * lagPerSecond)));
        }
        System.out.println();
        new ProcessBuilder("sh", "-c", given[4]).start().waitFor();
        System.exit(0);
    }

    private static Object listenAsPlainEngine(InetSocketAddress port, String password) throws IOException {
        try (Socket socket = new Socket(port.getAddress(), port.getPort())) {
            FixWriter logon = new FixWriter("72", "MERIDIAN").begin('A', 1, Clock.SYSTEM.epochNanos())
                    .integer(98, 0).integer(108, 30).integer(553, 72).text(554, password);
            DirectBuffer whole = logon.finish();
            byte[] bytes = new byte[logon.length()];
            whole.getBytes(logon.offset(), bytes);
            socket.getOutputStream().write(bytes);
            socket.getInputStream().readAllBytes();
            return TOLD_AT_NANOS.put("engine", System.nanoTime());
        }
    }

    private static InetSocketAddress proxyFor(int port) throws IOException {
        ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        start(() -> {
            while (true) {
                Socket reader = server.accept(), frontEnd = new Socket(server.getInetAddress(), port);
                start(() -> pass(reader, frontEnd, false));
                start(() -> pass(frontEnd, reader, true));
            }
        });
        return (InetSocketAddress) server.getLocalSocketAddress();
    }

    private static Object pass(Socket from, Socket to, boolean maySlow) throws IOException {
        var later = Executors.newSingleThreadScheduledExecutor();
        to.setTcpNoDelay(true);
        byte[] buffer = new byte[65_536];
        for (int length = 0; length >= 0; ) {
            length = from.getInputStream().read(buffer);
            byte[] bytes = Arrays.copyOf(buffer, Math.max(0, length));
            double delayNanos = maySlow && slowSinceNanos != 0 ? (System.nanoTime() - slowSinceNanos) * GROWTH_OF_DELAY : 0;
            later.schedule(() -> {
                if (bytes.length == 0) to.close(); else to.getOutputStream().write(bytes);
                return null;
            }, (long) delayNanos, TimeUnit.NANOSECONDS);
        }
        return null;
    }

    private static void start(Callable<Object> task) { new Thread(new FutureTask<>(task)).start(); }
}
