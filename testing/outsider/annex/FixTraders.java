import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketInitiator;

/**
 * The annex's FIX traders: FixTraders RECORD SESSION... Each is a stock QuickFIX/J with the settings of docs/fix.md, and sends whether it is logged on or not.
 * They record each request once, and all that reaches the application. They judge nothing.
 */
public final class FixTraders extends ApplicationAdapter {
    /** As in market.py. */
    private static final int FIX = 2, KINDS_OF_CLIENT = 3;

    private static final List<String> PRICES = List.of("100.00", "99.99", "105.00");
    private static final int MILLIS_TO_SETTLE = 500;

    private final int session;
    private final SessionID id;
    private final PrintWriter output;
    private final List<Integer> serials = new ArrayList<>();
    private volatile boolean hasHadAll;

    private FixTraders(int session, PrintWriter output) {
        this.session = session;
        this.output = output;
        id = new SessionID("FIX.4.4", "TRADER" + session, "", "MERIDIAN-ORDERS", "LOGOUTS");
    }

    public static void main(String[] arguments) throws IOException, ConfigError, InterruptedException {
        Properties options = new Properties();
        try (var file = Files.newBufferedReader(Path.of(arguments[0], "options"))) { options.load(file); }
        PrintWriter output = new PrintWriter(arguments[0] + "/fix.annex", StandardCharsets.UTF_8);
        List<FixTraders> traders = List.of(arguments).subList(1, arguments.length).stream().map(session -> new FixTraders(Integer.parseInt(session), output)).toList();
        for (FixTraders trader : traders) trader.connect(options);
        Random random = new Random(Long.parseLong(options.getProperty("seed")));
        int[] serial = {FIX};
        Future<?> trading = Executors.newSingleThreadScheduledExecutor().scheduleWithFixedDelay(
                () -> traders.forEach(trader -> trader.trade(random, serial[0] += KINDS_OF_CLIENT)), 2000,
                Long.parseLong(options.getProperty("fix_interval_ms")), TimeUnit.MILLISECONDS);
        System.out.println("done");
        System.in.readAllBytes();

        trading.cancel(false);
        Thread.sleep(MILLIS_TO_SETTLE);
        traders.forEach(trader -> trader.send("q", "11=last-0", "530=7"));
        for (int tenths = 0; tenths < 600 && !traders.stream().allMatch(trader -> trader.hasHadAll); tenths++) Thread.sleep(100);
        output.close();
        System.out.println("done");
        System.exit(0);
    }

    private void connect(Properties options) throws ConfigError {
        List<String> lines = new ArrayList<>(List.of("ConnectionType=initiator", "NonStopSession=Y", "HeartBtInt=2", "CheckLatency=N", "ReconnectInterval=1"));
        String[] addresses = options.getProperty("clearing").split(",", -1);
        for (int index = 0; index < addresses.length; index++) {
            String[] parts = addresses[(index + session / 2) % addresses.length].split("/", -1);
            String suffix = (index == 0 ? "" : index) + "=";
            lines.addAll(List.of("SocketConnectHost" + suffix + parts[1], "SocketConnectPort" + suffix + parts[2]));
        }
        String trust = options.getProperty("trust");
        if (!trust.isEmpty()) lines.addAll(List.of("SocketUseSSL=Y", "SocketTrustStore=" + trust + ".p12", "TrustStoreType=PKCS12", "SocketTrustStorePassword=outsider"));
        SessionSettings settings = new SessionSettings();
        lines.forEach(line -> settings.setString(id, line.split("=", 2)[0], line.split("=", 2)[1]));
        new ThreadedSocketInitiator(this, new MemoryStoreFactory(), settings, null, new DefaultMessageFactory()).start();
    }

    /** One request in ten repeats an earlier order, as an application does that is not sure of it. */
    private void trade(Random random, int serial) {
        int dice = serials.isEmpty() ? 9 : random.nextInt(10);
        int recent = serials.isEmpty() ? 0 : serials.get(Math.max(0, serials.size() - 1 - random.nextInt(dice == 0 ? 50 : 5)));
        switch (dice) {
            case 0 -> send("D", "11=order-" + recent, "97=" + (random.nextBoolean() ? "Y" : "N"), "40=2", "38=" + recent, "44=100.00", "59=1");
            case 1 -> send("F", "11=cancel" + serial + "-" + recent, "41=order-" + recent);
            case 2 -> send("G", "11=replace" + serial + "-" + recent, "41=order-" + recent, "40=2", "38=" + recent, "44=99." + (10 + serial % 89));
            case 3 -> send("H", "11=order-" + recent, "790=status" + serial);
            default -> {
                serials.add(serial);
                send("D", "11=order-" + serial, "40=2", "38=" + serial, "44=" + PRICES.get(random.nextInt(PRICES.size())), "59=1");
            }
        }
    }

    private void send(String type, String... fields) {
        Message request = new Message();
        request.getHeader().setString(35, type);
        if (!type.equals("q")) {
            request.setString(55, "TAGGED");
            request.setString(54, "1");
        }
        if (!type.equals("H")) request.setUtcTimeStamp(60, LocalDateTime.now(ZoneOffset.UTC), true);
        for (String field : fields) (field.startsWith("97=") ? request.getHeader() : request).setString(Integer.parseInt(field.split("=", 2)[0]), field.split("=", 2)[1]);
        record("fix request", request);
        Session.lookupSession(id).send(request);
    }

    @Override
    public void toAdmin(Message message, SessionID ignored) {
        if (!message.getHeader().getOptionalString(35).orElseThrow().equals("A")) return;
        message.setInt(553, session);
        message.setString(554, "outsider");
    }

    @Override
    public void fromAdmin(Message message, SessionID ignored) {
        record("fix admin", message);
        if (message.getOptionalString(58).orElse("").contains("cannot resume")) hasHadAll = true;
    }

    @Override
    public void fromApp(Message report, SessionID ignored) {
        record("fix report", report);
        if (report.getHeader().getOptionalString(35).orElseThrow().equals("r")) hasHadAll = true;
    }

    private void record(String kind, Message message) {
        String fields = message.toString().replaceAll("[\"\\\\]", "'").replaceAll("(\\d+)=([^\001]*)\001", ", \"$1\": \"$2\"").substring(2);
        output.printf("{\"kind\": \"%s\", \"at\": %d, \"who\": %d, \"message\": {%s}}%n", kind, ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()), session, fields);
    }
}
