package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.Map;
import meridian.delivery.Asker;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import meridian.frontend.common.ClientConnection;
import meridian.platform.net.Link;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.Notice;
import org.agrona.DirectBuffer;

/** One client of the clearing port. It checks the Logon, and leaves the rest to a {@link FixSession}. */
final class FixConnection extends ClientConnection {
    /** About 50,000 orders a second. */
    private static final int TRADERS_READING_SHARE = 20;

    private final Clearing clearing;
    private final InetSocketAddress address;
    private final FixReader reader;
    private String compId = Fix.VENUE;
    private String ownCompId = Fix.VENUE;
    private Map<Integer, String> routeBack = Map.of();
    private boolean mayBeRefusedByLogout;

    private boolean hasPlace;

    private Logon logon;
    private FixSession session;
    private SessionLayer sessionLayer;
    private Asker showing;
    private Probation probation;
    private long lastMsgSeqNum;
    private boolean hasSpoken;
    private boolean tested;
    private boolean hasResetWithin;

    FixConnection(Clearing clearing, Link link) {
        super(clearing, link);
        this.clearing = clearing;
        address = link.remoteAddress();
        reader = new FixReader(clearing.readersWorkspace, this::onMessage, this::onGarbled);
    }

    @Override
    protected void onFrame(DirectBuffer frame, int offset, int length) {
        hasSpoken = true;
        try {
            if (probation != null) {
                probation.onFrame(frame, offset, length);
                serveSoon();
            } else {
                reader.read(frame, offset, length);
            }
        } catch (FixFormatException e) {
            refuse(e.getMessage());
            close();
        }
    }

    @Override
    protected void onVerdict(LoginVerdict verdict) {
        if (!verdict.admits() || verdict.kind() != (logon.isForOrders() ? SessionKind.Trader : SessionKind.Clearing)) {
            boolean isAStrayTrader = verdict.admits() && verdict.kind() == SessionKind.Trader && !logon.isForRecovery();
            refuseAccess(
                    Tag.PASSWORD,
                    refusal(verdict) + (isAStrayTrader ? ": a trader logs on to TargetCompID " + Fix.ORDERS : ""));
            return;
        }
        String whyNot = logon.fault() != null ? logon.fault() : takePlaceOfItsKind();
        if (whyNot != null) {
            refuse(whyNot);
            return;
        }
        InboundNumbers inbound = new InboundNumbers(logon.msgSeqNum(), logon.isForOrders());
        Engine engine = clearing.engine(claim().sessionId());
        engine.onAdmitted(claim(), verdict);
        if (logon.isForRecovery()) {
            session = new RecoverySession(this, clearing, claim().sessionId(), logon);
        } else {
            session = logon.isForOrders()
                    ? new TradingSession(
                            this,
                            clearing,
                            engine,
                            logon,
                            inbound,
                            new OrderFlow(this, clearing, claim()),
                            verdict.accountId())
                    : new DropCopySession(this, clearing, engine, logon, inbound);
        }
        sessionLayer = new SessionLayer(logon, inbound, session);
        showPassword();
    }

    @Override
    protected void onAccessConfirmed() {
        if (session != null) {
            showPassword();
        }
    }

    @Override
    protected int serve(long nowNanos) {
        int work = session.serve(nowNanos);
        if (probation != null && session.isLoggedOn()) {
            DirectBuffer kept = probation.kept();
            probation = null;
            onFrame(kept, 0, kept.capacity());
        }
        return work;
    }

    @Override
    protected boolean loggedIn() {
        return session != null && (session.isLoggedOn() || hasResetWithin);
    }

    @Override
    protected boolean mustBeHeardOut() {
        return session != null && session.mustBeHeardOut();
    }

    @Override
    protected boolean hasSaidAll(long nowNanos) {
        return session.hasSaidAll(nanosSinceHeard(nowNanos));
    }

    @Override
    protected boolean isOwedAPlace() {
        int others = clearing.port().connectionsOf(claim().sessionId()) - 1;
        // It will end the other, which may have died unnoticed. Nor may recovery keep a firm's engine out.
        return !logon.isForRecovery() && (others == 1 || (others == 0 && !logon.isForOrders()));
    }

    @Override
    protected boolean isBacklogged() {
        return probation != null ? probation.isFull() : session != null && session.isBacklogged();
    }

    @Override
    protected int readingShare() {
        return session instanceof TradingSession ? TRADERS_READING_SHARE : 1;
    }

    @Override
    protected void drop(Notice.Code code, String reason) {
        if (mustBeHeardOut() && (code == Notice.Code.SLOW_READER || code == Notice.Code.CUT_OFF)) {
            refuse(reason);
        } else if (claim() != null && verdict() == null && code == Notice.Code.TRY_AGAIN) {
            refuse(reason);
        } else if (hasSpoken && logon == null && code == Notice.Code.TIMED_OUT) {
            refuse("no whole Logon has come: check its BodyLength, and that each field ends with the byte 1");
        } else {
            close();
        }
    }

    @Override
    protected void onClosed() {
        giveBackPlace();
        if (probation != null && probation.isPassed() && session instanceof TradingSession trader) {
            trader.stopOnceDecided(() -> probation.replay(sessionLayer::onMessage));
        } else if (session != null) {
            session.stop();
        }
    }

    void send(FixWriter message) {
        sendFrame(message.finish(), message.offset(), message.length());
    }

    /** Ends the session at once, with a message that no engine counts. */
    void refuse(String reason) {
        end(hearsOfLogouts() ? unnumberedLogout(reason, sendingNanos()) : refusalOf(reason), reason);
    }

    /** The same for a Logon that this field will keep out at every front end. */
    void refuseAccess(int tag, String reason) {
        if (hearsOfLogouts()) {
            refuse(reason);
        } else {
            end(refusalOf(reason).integer(Tag.REF_TAG_ID, tag), reason);
        }
    }

    /** The same with a Logout, which engines show to their application. Some count it, so it is only for one that is too far on already. */
    void logOutUnnumbered(String reason, long sendingNanos) {
        end(unnumberedLogout(reason, sendingNanos), reason);
    }

    /** Nothing more is sent. */
    void leave() {
        if (mustBeHeardOut()) {
            session.stop();
            retire();
            giveBackPlace();
            clearing.engine(claim().sessionId()).awaitClose(this);
        } else {
            close();
        }
    }

    /** Null unless the Logon has been answered, and has yet to be accepted. */
    Probation probation() {
        return probation;
    }

    void putOn(Probation begun) {
        probation = begun;
    }

    void waiveCost() {
        waiveCostOfFrame();
    }

    long lastHeardNanos(long nowNanos) {
        return nowNanos - nanosSinceHeard(nowNanos);
    }

    FixWriter newWriter() {
        return new FixWriter(ownCompId, compId, routeBack);
    }

    boolean hasFallenSilent(long nowNanos) {
        return nanosSinceHeard(nowNanos) > 3 * SECONDS.toNanos(logon.heartbeatSeconds());
    }

    /** The TestRequest or Heartbeat that is due, or null. */
    SessionMessage keepAlive(long nowNanos) {
        long intervalNanos = SECONDS.toNanos(logon.heartbeatSeconds());
        if (!tested && nanosSinceHeard(nowNanos) > intervalNanos * 3 / 2) {
            tested = true;
            return SessionMessage.testRequest("ALIVE");
        }
        return nanosSinceSent(nowNanos) >= intervalNanos ? SessionMessage.heartbeat() : null;
    }

    private void onMessage(FixMessage message) {
        if (!isOpen()) {
            return;
        }
        tested = false;
        if (!loggedIn()) {
            message.checkWhole();
        }
        lastMsgSeqNum = message.integer(Tag.MSG_SEQ_NUM);
        if (logon == null && message.type() == Fix.HEARTBEAT) {
            send(refusalOf(isAvailable() ? "available" : "unavailable"));
            close();
        } else if (logon == null) {
            compId = message.identifier(Tag.SENDER_COMP_ID);
            ownCompId = message.type() == Fix.LOGON ? message.identifier(Tag.TARGET_COMP_ID) : Fix.VENUE;
            mayBeRefusedByLogout = Logon.mayBeRefusedByLogout(message);
            routeBack = Logon.routeBack(message);
            logon = Logon.read(message);
            logIn(message.text(Tag.USERNAME), message.text(Tag.PASSWORD));
        } else if (session != null && session.isLoggedOn()) {
            if (!resetWithin(message)) {
                sessionLayer.onMessage(message);
            }
        } else {
            refuse("nothing may be sent until the Logon has been answered");
        }
    }

    /** FIX lets an engine stay connected, and begin its numbers again with another Logon. Returns whether this is one. */
    private boolean resetWithin(FixMessage message) {
        if (message.type() != Fix.LOGON
                || !message.flag(Tag.RESET_SEQ_NUM_FLAG)
                || lastMsgSeqNum != 1
                || !(session instanceof TradingSession trader && trader.mayResetWithinConnection())) {
            return false;
        }
        logon = logon.resetBy(message);
        InboundNumbers inbound = new InboundNumbers(1, true);
        hasResetWithin = true;
        session = trader.resetBy(logon, inbound);
        sessionLayer = new SessionLayer(logon, inbound, session);
        serveSoon();
        return true;
    }

    /** In a session the next message shows the gap, and this one is asked for again. */
    private void onGarbled(String reason) {
        if (!loggedIn()) {
            throw new FixFormatException(reason);
        }
    }

    private void end(FixWriter lastMessage, String reason) {
        if (isServed()) {
            if (!loggedIn()) {
                clearing.port().onLogonRefused(address, claim(), reason);
            }
            send(lastMessage);
            leave();
        }
    }

    /** Returns why it cannot, or null. */
    private String takePlaceOfItsKind() {
        if (logon.isForOrders() && !clearing.takesOrders()) {
            return "order entry by FIX opens once cluster version 4 is final";
        }
        hasPlace = clearing.port().takePlace(logon, claim().sessionId());
        return hasPlace ? takePlace() : "this front end is full; use another";
    }

    private void giveBackPlace() {
        if (hasPlace) {
            hasPlace = false;
            clearing.port().giveBackPlace(logon, claim().sessionId());
        }
    }

    private boolean hearsOfLogouts() {
        return loggedIn() ? logon.targetSubId().equals(Fix.LOGOUTS) : mayBeRefusedByLogout;
    }

    private long sendingNanos() {
        long venueNanos = clearing.replicas().venueNanos();
        return logon == null || loggedIn() ? venueNanos : logon.answerTimeNanos(venueNanos);
    }

    private FixWriter unnumberedLogout(String reason, long sendingNanos) {
        return newWriter().begin(Fix.LOGOUT, Fix.NO_NUMBER, sendingNanos).text(Tag.TEXT, reason);
    }

    private FixWriter refusalOf(String reason) {
        return newWriter()
                .begin(Fix.REJECT, Fix.NO_NUMBER, clearing.replicas().venueNanos())
                .integer(Tag.REF_SEQ_NUM, lastMsgSeqNum)
                .text(Tag.TEXT, reason);
    }

    /** A replica sends a firm's messages only on a link that has shown its password, and forgets that when access may change. */
    private void showPassword() {
        showing = new Asker() {
            @Override
            public void onAnswer(DirectBuffer answer, int offset, int length) {
                LoginVerdict verdict = LoginVerdict.decode(answer, offset);
                if (verdict.admits() && isWanted()) {
                    session.onSuppliedAfter(verdict.lastResponse());
                    serveSoon();
                }
            }

            @Override
            public boolean isWanted() {
                return showing == this && isOpen();
            }
        };
        clearing.replicas().askEach(Question.LOGIN, claim().encode(), showing);
    }
}
