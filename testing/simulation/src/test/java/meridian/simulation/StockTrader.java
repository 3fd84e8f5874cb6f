package meridian.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.platform.Clock;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.simulator.SimulatedNetwork;
import meridian.simulator.SimulatedProcess;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Assertions;
import quickfix.ApplicationAdapter;
import quickfix.CompositeLogFactory;
import quickfix.ConfigError;
import quickfix.DefaultSessionFactory;
import quickfix.LogFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SystemTime;
import quickfix.SystemTimeSource;
import quickfix.field.EncryptMethod;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.Password;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.Username;
import quickfix.fix44.Logon;
import quickfix.fix44.Reject;

/**
 * QuickFIX/J on the simulated network and clock, with every check against the FIX 4.4 dictionary on. Its clock belongs to the whole JVM, so
 * only one venue at a time can have any.
 */
final class StockTrader extends ApplicationAdapter implements LinkHandler, Responder, AutoCloseable {
    private static final Pattern CHECK_SUM = Pattern.compile("\00110=\\d{3}\001");

    private record EngineTime(Clock clock, LongSupplier behindMillis) implements SystemTimeSource {
        @Override
        public long getTime() {
            return NANOSECONDS.toMillis(clock.epochNanos()) - behindMillis.getAsLong();
        }

        @Override
        public long getTimeFromNanos() {
            return NANOSECONDS.toMillis(clock.nanoTime());
        }

        @Override
        public LocalDateTime getNow() {
            return LocalDateTime.ofInstant(Instant.ofEpochMilli(getTime()), ZoneOffset.UTC);
        }
    }

    /** What the engine has passed to its application. */
    final List<Message> reports = new ArrayList<>();

    private final List<Message> rejects = new ArrayList<>();
    private final StringBuilder unread = new StringBuilder();
    private final Session session;
    private final Link link;
    private boolean isDeaf;

    /** Whether the venue may end its connection. */
    boolean isDone;

    long clockBehindMillis;

    Runnable atLogon = () -> {};

    StockTrader(Venue venue, int sessionId) throws ConfigError {
        this(venue, sessionId, 0);
    }

    /** At any front end but the first, it resets the session's numbers. */
    StockTrader(Venue venue, int sessionId, int frontEnd) throws ConfigError {
        SimulatedProcess process = venue.clients.process();
        SystemTime.setTimeSource(new EngineTime(process, () -> clockBehindMillis));
        SessionID id = new SessionID("FIX.4.4", Integer.toString(sessionId), "MERIDIAN-ORDERS", "at" + frontEnd);
        SessionSettings settings = new SessionSettings();
        settings.setString(id, "ConnectionType", "initiator");
        settings.setString(id, "NonStopSession", "Y");
        settings.setBool(id, "ResetOnLogon", frontEnd > 0);
        settings.setString(id, "HeartBtInt", "2");
        settings.setString(id, "UseDataDictionary", "Y");
        settings.setString(id, "DataDictionary", "FIX44.xml");
        session = new DefaultSessionFactory(this, new MemoryStoreFactory(), new CompositeLogFactory(new LogFactory[0]))
                .create(id, settings);
        SimulatedNetwork network = process.newNetwork();
        link = network.connect(venue.cluster.serviceAddresses(NodeRole.CLEARING).get(frontEnd), Wire.RAW, this);
        process.run(network, nowNanos -> {
            if (!isDeaf) {
                Assertions.assertDoesNotThrow(() -> session.next());
            }
            link.flush();
            return 0;
        });
    }

    boolean isLoggedOn() {
        return session.isLoggedOn();
    }

    void submit(Message request) {
        assertThat(session.send(request)).isTrue();
    }

    /** QuickFIX/J cannot reset within a connection, and could not follow what comes after. */
    void resetAndGoDeaf() {
        SessionID id = session.getSessionID();
        Logon reset = new Logon(new EncryptMethod(0), new HeartBtInt(30));
        reset.set(new ResetSeqNumFlag(true));
        reset.getHeader().setString(SenderCompID.FIELD, id.getSenderCompID());
        reset.getHeader().setString(TargetCompID.FIELD, id.getTargetCompID());
        reset.getHeader().setInt(MsgSeqNum.FIELD, 1);
        reset.getHeader().setUtcTimeStamp(SendingTime.FIELD, SystemTime.getLocalDateTime(), true);
        toAdmin(reset, id);
        send(reset.toString());
        isDeaf = true;
    }

    @Override
    public void onLogon(SessionID id) {
        atLogon.run();
    }

    @Override
    public void toAdmin(Message message, SessionID id) {
        if (message instanceof Logon logon) {
            logon.set(new Username(id.getSenderCompID()));
            logon.set(new Password(Messages.PASSWORD));
        } else if (message instanceof Reject) {
            rejects.add(message);
        }
    }

    @Override
    public void fromApp(Message message, SessionID id) {
        reports.add(message);
    }

    @Override
    public void onOpen(Link opened) {
        session.setResponder(this);
    }

    @Override
    public void onFrame(Link from, DirectBuffer bytes, int offset, int length) {
        if (isDeaf) {
            return;
        }
        unread.append(bytes.getStringWithoutLengthAscii(offset, length));
        for (Matcher end = CHECK_SUM.matcher(unread); end.find(); end.reset()) {
            String message = unread.substring(0, end.end());
            unread.delete(0, message.length());
            Assertions.assertDoesNotThrow(() -> session.next(MessageUtils.parse(session, message)));
        }
    }

    @Override
    public void onClose(Link closed, String reason) {
        assertThat(isDone).as("the engine was disconnected: %s", reason).isTrue();
    }

    @Override
    public boolean send(String message) {
        link.send(new UnsafeBuffer(message.getBytes(US_ASCII)), 0, message.length());
        link.flush();
        return true;
    }

    @Override
    public void disconnect() {
        link.close();
    }

    @Override
    public String getRemoteAddress() {
        return link.remoteAddress().toString();
    }

    @Override
    public void close() throws IOException {
        session.close();
        SystemTime.setTimeSource(null);
        assertThat(rejects).as("the venue's messages that the engine rejected").isEmpty();
    }
}
