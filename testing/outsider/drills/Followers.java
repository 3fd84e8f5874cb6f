import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.dropcopy.DropCopyListener;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.marketdata.MarketDataListener;
import meridian.platform.Clock;
import meridian.platform.net.NettyClientNetwork;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.RefusalReason;
import org.agrona.DirectBuffer;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketInitiator;

/**
 * Readers of every kind: Followers FEEDS CLEARING NAME=SESSION=PASSWORD...
 * Each prints "NAME data VENUE_MILLIS NUMBER" for what it is given, and "NAME told TEXT" for a refusal. It judges nothing.
 * A stock engine also prints "NAME fill SESSION ORDER_REF TAG".
 */
public final class Followers {
    private static final int BOOK = 1, SUBSCRIBE = 200, SUBSCRIBED = 210, REFUSED = 211, FIRST_OF_A_FEED = 150, LAST_OF_A_FEED = 153;

    private Followers() { }

    public static void main(String[] arguments) throws Exception {
        List<InetSocketAddress> feeds = addresses(arguments[0]), clearing = addresses(arguments[1]);
        NettyClientNetwork network = new NettyClientNetwork();
        List<LongConsumer> clients = new ArrayList<>();
        for (String reader : List.of(arguments).subList(2, arguments.length)) {
            String name = reader.split("=", 2)[0];
            String[] login = reader.split("=", 2)[1].split("=", 2);
            switch (name) {
                case "quickfixj", "quickfixj-789" -> stockEngine(name, clearing, login, name.endsWith("789"));
                case "named", "nameless" -> new Thread(() -> plainSubscriber(name, feeds, login, name.equals("named"))).start();
                case "library-fix" -> clients.add(dropCopy(network, clearing, login)::doWork);
                default -> clients.add(subscriber(network, feeds, login, BookView.valueOf(name.substring("library-".length())))::doWork);
            }
        }
        while (true) {
            clients.forEach(client -> client.accept(System.nanoTime()));
            network.poll(10_000_000);
        }
    }

    private static DropCopyClient dropCopy(NettyClientNetwork network, List<InetSocketAddress> clearing, String[] login) {
        return new DropCopyClient(network, Clock.SYSTEM, clearing, Integer.parseInt(login[0]), login[1], 1, new DropCopyListener() {
            @Override
            public void onFill(long number, DirectBuffer fill, int offset, int length) { data("library-fix", fill.getLong(offset + 16), 0); }

            @Override
            public void onFailed(String reason) { told("library-fix", reason); }
        });
    }

    private static List<InetSocketAddress> addresses(String list) {
        return Arrays.stream(list.split(",", -1)).map(address -> address.split(":", 2)).map(parts -> new InetSocketAddress(parts[0], Integer.parseInt(parts[1]))).toList();
    }

    private static void data(String name, long venueNanos, Object number) { System.out.println(name + " data " + venueNanos / 1_000_000 + " " + number); }
    private static void told(String name, String text) { System.out.println(name + " told " + text); }

    private static MarketDataClient subscriber(NettyClientNetwork network, List<InetSocketAddress> feeds, String[] login, BookView view) {
        String name = "library-" + view;
        MarketDataClient client = new MarketDataClient(network, Clock.SYSTEM, feeds, Integer.parseInt(login[0]), login[1], new MarketDataListener() {
            @Override
            public void onMessage(int book, DirectBuffer message, int offset, int length) {
                data(name, message.getLong(offset + 16), view == BookView.Conflated ? 0 : message.getLong(offset + 26));
            }

            @Override
            public void onRefused(int book, RefusalReason reason, long oldest) { told(name, reason.name()); }
        });
        client.subscribe(BOOK, view, 1);
        return client;
    }

    /** As docs/market-data.md has it, with the timeline or as a program of release 0.2.0 would. */
    private static void plainSubscriber(String name, List<InetSocketAddress> feeds, String[] login, boolean namesTimeline) {
        long next = 1, timeline = 0, offered = 0;
        for (int attempt = 0; ; attempt++) {
            try (Socket socket = new Socket()) {
                Thread.sleep(100);
                socket.connect(feeds.get(attempt % feeds.size()));
                socket.setSoTimeout(2000);
                DataInputStream in = new DataInputStream(socket.getInputStream());
                send(socket, 'L', String.format("%-6s%-10s%10s%20d", login[0], login[1], "", 0).getBytes(StandardCharsets.US_ASCII));
                for (long beatAt = System.nanoTime(); ; ) {
                    byte[] packet = new byte[in.readUnsignedShort()];
                    in.readFully(packet);
                    ByteBuffer message = ByteBuffer.wrap(packet).slice(1, packet.length - 1).order(ByteOrder.LITTLE_ENDIAN);
                    int template = packet[0] == 'S' ? message.getShort(2) : 0, block = namesTimeline ? 19 : 11;
                    if (packet[0] == 'A') {
                        offered = namesTimeline ? Long.parseLong(new String(packet, 1, 10, StandardCharsets.US_ASCII).trim(), 16) : 0;
                        ByteBuffer request = ByteBuffer.allocate(27).order(ByteOrder.LITTLE_ENDIAN).putShort((short) block).putShort((short) SUBSCRIBE).putShort((short) 7)
                                .putShort((short) (namesTimeline ? 3 : 2)).putShort((short) BOOK).put((byte) 1).putLong(next).putLong(timeline);
                        send(socket, 'U', Arrays.copyOf(request.array(), 8 + block));
                    } else if (template == SUBSCRIBED) {
                        timeline = offered;
                    } else if (template == REFUSED) {
                        told(name, "reason " + message.get(10) + " oldest " + message.getLong(11));
                        return;
                    } else if (template >= FIRST_OF_A_FEED && template <= LAST_OF_A_FEED) {
                        data(name, message.getLong(16), message.getLong(26));
                        next = message.getLong(26) + 1;
                    }
                    if (packet[0] != '+' && System.nanoTime() - beatAt > 1_000_000_000) {
                        beatAt = System.nanoTime();
                        send(socket, 'R', new byte[0]);
                    }
                }
            } catch (IOException | InterruptedException e) {
                System.out.println(name + " moves " + e);
            }
        }
    }

    private static void send(Socket socket, char type, byte[] payload) throws IOException {
        new DataOutputStream(socket.getOutputStream()).write(ByteBuffer.allocate(3 + payload.length).putShort((short) (1 + payload.length)).put((byte) type).put(payload).array());
    }

    /** The settings are those of docs/drop-copy.md. Only what reaches the application counts as told. */
    private static void stockEngine(String name, List<InetSocketAddress> clearing, String[] login, boolean namesNextExpected) throws ConfigError {
        SessionID id = new SessionID("FIX.4.4", "ENGINE" + login[0], "MERIDIAN");
        SessionSettings settings = new SessionSettings();
        for (String setting : List.of("ConnectionType=initiator", "NonStopSession=Y", "HeartBtInt=2", "CheckLatency=N", "ReconnectInterval=1",
                "EnableNextExpectedMsgSeqNum=" + (namesNextExpected ? "Y" : "N"))) settings.setString(id, setting.split("=", 2)[0], setting.split("=", 2)[1]);
        for (int index = 0; index < clearing.size(); index++) {
            settings.setString(id, "SocketConnectHost" + (index == 0 ? "" : index), clearing.get(index).getHostString());
            settings.setLong(id, "SocketConnectPort" + (index == 0 ? "" : index), clearing.get(index).getPort());
        }
        new ThreadedSocketInitiator(new ApplicationAdapter() {
            @Override
            public void toAdmin(Message message, SessionID session) {
                if (!message.getHeader().getOptionalString(35).orElseThrow().equals("A")) return;
                message.setString(553, login[0]);
                message.setString(554, login[1]);
            }

            @Override
            public void fromAdmin(Message message, SessionID session) { message.getOptionalString(58).ifPresent(text -> told(name, text)); }

            @Override
            public void fromApp(Message report, SessionID session) throws FieldNotFound {
                data(name, report.getUtcTimeStamp(60).toInstant(ZoneOffset.UTC).toEpochMilli() * 1_000_000, report.getOptionalString(198).orElse("0") + " " + report.getOptionalString(17).orElse("-"));
                if (report.isSetField(526)) System.out.println(name + " fill " + report.getString(526) + " " + report.getString(11) + " " + report.getOptionalString(583).orElse("-"));
            }
        }, new MemoryStoreFactory(), settings, null, new DefaultMessageFactory()).start();
    }
}
