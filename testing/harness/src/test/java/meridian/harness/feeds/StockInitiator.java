package meridian.harness.feeds;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.Initiator;
import quickfix.MemoryStore;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketInitiator;
import quickfix.UnsupportedMessageType;
import quickfix.field.CollRptID;
import quickfix.field.ExecID;
import quickfix.field.Password;
import quickfix.field.PossResend;
import quickfix.field.Quantity;
import quickfix.field.SecondaryOrderID;
import quickfix.field.SecondaryTradeReportID;
import quickfix.field.Text;
import quickfix.field.TradeReportID;
import quickfix.field.TradeRequestID;
import quickfix.field.TradeRequestType;
import quickfix.field.Username;
import quickfix.fix44.BusinessMessageReject;
import quickfix.fix44.CollateralReport;
import quickfix.fix44.Logon;
import quickfix.fix44.Logout;
import quickfix.fix44.Reject;
import quickfix.fix44.ResendRequest;
import quickfix.fix44.TradeCaptureReportRequest;
import quickfix.fix44.TradeCaptureReportRequestAck;

/** QuickFIX/J as a clearing firm would set it up, with every check against the FIX 4.4 dictionary on. */
final class StockInitiator extends ApplicationAdapter implements StockEngine {
    final Queue<String> execIds = new ConcurrentLinkedQueue<>();
    /** The Text of each fill of an order that the venue has made. */
    final Queue<String> imposed = new ConcurrentLinkedQueue<>();

    final Queue<String> rejects = new ConcurrentLinkedQueue<>();
    /** The venue's, about what this engine has sent. */
    final Queue<String> complaints = new ConcurrentLinkedQueue<>();

    private final SessionID id;
    private final Set<String> taken = ConcurrentHashMap.newKeySet();
    private final Queue<Long> reportNumbers = new ConcurrentLinkedQueue<>();
    private final Queue<String> balanceChanges = new ConcurrentLinkedQueue<>();
    private final Queue<String> texts = new ConcurrentLinkedQueue<>();
    private final int sessionId;
    private final Initiator initiator;
    private final AtomicInteger logons = new AtomicInteger();
    private final AtomicInteger stallMillis = new AtomicInteger();
    private final AtomicBoolean refusing = new AtomicBoolean();
    private final AtomicInteger refusals = new AtomicInteger();
    private volatile String password = Listings.PASSWORD;

    StockInitiator(List<InetSocketAddress> replicas, int sessionId) throws ConfigError, IOException {
        this(replicas, sessionId, 1, Map.of());
    }

    StockInitiator(List<InetSocketAddress> replicas, int sessionId, int expected, Map<String, String> more)
            throws ConfigError, IOException {
        this.sessionId = sessionId;
        id = new SessionID(
                "FIX.4.4",
                "CLEARCO",
                "",
                more.getOrDefault("TargetCompID", "MERIDIAN"),
                more.getOrDefault("TargetSubID", ""));
        SessionSettings settings = settings(id, replicas, more);
        MemoryStore store = new MemoryStore(id);
        store.setNextTargetMsgSeqNum(expected);
        initiator = new ThreadedSocketInitiator(this, session -> store, settings, null, new DefaultMessageFactory());
        initiator.start();
    }

    static SessionSettings settings(SessionID id, List<InetSocketAddress> replicas, Map<String, String> more) {
        SessionSettings settings = new SessionSettings();
        settings.setString(id, "ConnectionType", "initiator");
        settings.setString(id, "NonStopSession", "Y");
        settings.setString(id, "HeartBtInt", "2");
        settings.setString(id, "ReconnectInterval", "1");
        settings.setString(id, "UseDataDictionary", "Y");
        settings.setString(id, "DataDictionary", "FIX44.xml");
        for (int index = 0; index < replicas.size(); index++) {
            String suffix = index == 0 ? "" : Integer.toString(index);
            settings.setString(
                    id, "SocketConnectHost" + suffix, replicas.get(index).getHostString());
            settings.setLong(
                    id, "SocketConnectPort" + suffix, replicas.get(index).getPort());
        }
        more.forEach((key, value) -> settings.setString(id, key, value));
        return settings;
    }

    Session session() {
        return Session.lookupSession(id);
    }

    @Override
    public void toAdmin(Message message, SessionID session) {
        if (message instanceof Logon logon) {
            logon.set(new Username(Integer.toString(sessionId)));
            logon.set(new Password(password));
        } else if (message instanceof Reject) {
            rejects.add(message.toString());
        }
    }

    @Override
    public void fromApp(Message report, SessionID session) throws FieldNotFound, UnsupportedMessageType {
        if (report instanceof BusinessMessageReject) {
            complaints.add(report.getString(Text.FIELD));
            return;
        }
        if (report instanceof TradeCaptureReportRequestAck) {
            texts.add(report.getString(Text.FIELD));
            return;
        }
        String reportId = report.getString(report instanceof CollateralReport ? CollRptID.FIELD : ExecID.FIELD);
        if (report.getHeader().isSetField(PossResend.FIELD) && taken.contains(reportId)) {
            return; // As every firm must. A second copy without that flag is kept, and fails its test.
        }
        if (report instanceof CollateralReport change) {
            taken.add(reportId);
            balanceChanges.add(change.getString(Text.FIELD) + " " + change.getString(Quantity.FIELD) + " "
                    + change.getSymbol().getValue());
            reportNumbers.add(Long.valueOf(report.getString(SecondaryOrderID.FIELD)));
            return;
        }
        if (refusing.getAndSet(false)) {
            refusals.incrementAndGet();
            throw new UnsupportedMessageType();
        }
        reportNumbers.add(Long.valueOf(report.getString(SecondaryOrderID.FIELD)));
        taken.add(reportId);
        execIds.add(reportId);
        report.getOptionalString(Text.FIELD).ifPresent(imposed::add);
        try {
            Thread.sleep(stallMillis.getAndSet(0));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void fromAdmin(Message message, SessionID session) throws FieldNotFound {
        if (message instanceof Logout) {
            texts.add(message.getString(Text.FIELD));
        } else if (message instanceof Reject) {
            complaints.add(message.getString(Text.FIELD));
        } else if (message instanceof ResendRequest) {
            complaints.add("ResendRequest");
        }
    }

    @Override
    public Collection<Long> reportNumbers() {
        return reportNumbers;
    }

    @Override
    public Collection<String> balanceChanges() {
        return balanceChanges;
    }

    @Override
    public Collection<String> texts() {
        return texts;
    }

    @Override
    public void setExpected(int msgSeqNum) {
        try {
            session().setNextTargetMsgSeqNum(msgSeqNum);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void fetch(long first, long last) {
        var request = new TradeCaptureReportRequest(
                new TradeRequestID("missing"), new TradeRequestType(TradeRequestType.ALL_TRADES));
        request.set(new TradeReportID(Long.toString(first)));
        request.set(new SecondaryTradeReportID(Long.toString(last)));
        session().send(request);
    }

    @Override
    public void onLogon(SessionID session) {
        logons.incrementAndGet();
    }

    @Override
    public Collection<String> execIds() {
        return execIds;
    }

    @Override
    public int logons() {
        return logons.get();
    }

    @Override
    public void usePassword(String newPassword) {
        password = newPassword;
    }

    @Override
    public void stall(int millis) {
        stallMillis.set(millis);
    }

    @Override
    public void refuseNextReport() {
        refusing.set(true);
    }

    @Override
    public int refusals() {
        return refusals.get();
    }

    @Override
    public void close() {
        initiator.stop(true);
    }
}
