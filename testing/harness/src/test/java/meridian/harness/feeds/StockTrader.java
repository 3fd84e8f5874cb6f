package meridian.harness.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import meridian.operator.cluster.Await;
import quickfix.ApplicationAdapter;
import quickfix.CompositeLogFactory;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FileStoreFactory;
import quickfix.Initiator;
import quickfix.LogFactory;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketInitiator;
import quickfix.field.Password;
import quickfix.field.Username;
import quickfix.fix44.Logon;
import quickfix.fix44.Reject;

/** QuickFIX/J as a trader would set it up, with its store in files and every check against the FIX 4.4 dictionary on. */
final class StockTrader extends TradersEngine {
    private static final Set<Integer> HEADER = Set.of(35, 97);

    private final Queue<String> rejects = new ConcurrentLinkedQueue<>();
    private final Initiator initiator;
    private final Session session;

    StockTrader(
            List<InetSocketAddress> frontEnds, int sessionId, String password, Path store, Map<String, String> more) {
        SessionID id = new SessionID(
                "FIX.4.4", "TRADER" + sessionId, "", "MERIDIAN-ORDERS", more.getOrDefault("TargetSubID", ""));
        SessionSettings settings = StockInitiator.settings(id, frontEnds, more);
        settings.setString(id, "FileStorePath", store.toString());
        ApplicationAdapter application = new ApplicationAdapter() {
            @Override
            public void toAdmin(Message message, SessionID to) {
                if (message instanceof Logon logon) {
                    logon.set(new Username(Integer.toString(sessionId)));
                    logon.set(new Password(password));
                } else if (message instanceof Reject) {
                    rejects.add(message.toString());
                }
            }

            @Override
            public void fromAdmin(Message message, SessionID from) {
                hear(message.toRawString());
            }

            @Override
            public void fromApp(Message message, SessionID from) {
                hear(message.toRawString());
            }
        };
        try {
            initiator = new ThreadedSocketInitiator(
                    application,
                    new FileStoreFactory(settings),
                    settings,
                    new CompositeLogFactory(new LogFactory[0]),
                    new DefaultMessageFactory());
            initiator.start();
        } catch (ConfigError e) {
            throw new AssertionError(e);
        }
        session = Session.lookupSession(id);
    }

    StockTrader loggedOn() {
        Await.until("a Logon", Duration.ofMinutes(1), () -> Await.unless(session.isLoggedOn(), "heard " + heard));
        return this;
    }

    /** In good order. */
    void logOut() {
        session.logout();
        Await.until("a Logout", Duration.ofMinutes(1), () -> Await.unless(!session.isLoggedOn(), "heard " + heard));
    }

    /** While it is not logged on, the engine numbers and stores the message, and sends it when it is asked to. */
    @Override
    void send(String fields) {
        Message message = new Message();
        message.setUtcTimeStamp(60, LocalDateTime.now(ZoneOffset.UTC), true);
        parse(fields)
                .forEach((tag, value) -> (HEADER.contains(tag) ? message.getHeader() : message).setString(tag, value));
        session.send(message);
    }

    @Override
    public void close() {
        initiator.stop(true);
        assertThat(rejects).as("the venue's messages that the engine rejected").isEmpty();
    }
}
