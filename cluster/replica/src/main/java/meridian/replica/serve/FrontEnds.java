package meridian.replica.serve;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import meridian.core.view.SessionView;
import meridian.delivery.Lag;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.LoginVerdict.Access;
import meridian.delivery.MissedOutput;
import meridian.delivery.Outlets;
import meridian.delivery.Question;
import meridian.delivery.Replay;
import meridian.platform.LoginTickets;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.PasswordMark;
import meridian.protocol.StreamHistory;
import meridian.replica.History;
import meridian.replica.ReplicaContext;
import meridian.replica.serve.PasswordChecks.Result;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A role's port for front ends, with the answers that every role gives alike: replays, and checks of logins. */
public final class FrontEnds {
    /** No session's ID has more digits. The index of recent output would take a wild key for damage. */
    private static final int HIGHEST_KEY = 999_999;

    /** A desk refuses a login for good this long after it came, and the state must be no older than the login. */
    private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** For a role that sends each link its own share of the output. */
    public interface Shares {
        /** Null if it is no longer known where the output after that record went. The result passes on the asker's share alone. */
        OutputHandler of(Question asker, long afterSequence, OutputHandler share);
    }

    private record Found(SessionView session, long lastResponse, long timelineId, StreamHistory responses) {}

    private final ReplicaContext replica;
    private final Channel channel;
    private final Map<Integer, Consumer<Question>> ownTopics;
    private final Outlets outlets;
    private final PasswordChecks passwords;
    private final GuessLines guesses;
    private final UnsafeBuffer verdictBytes = new UnsafeBuffer(new byte[LoginVerdict.BYTES]);

    private BiPredicate<Question, Integer> mayRead = (question, key) -> true;
    private Shares shares = (asker, afterSequence, share) -> whatAllAreSent(share);
    /** Garbage stops the core too when it is collected, and clients decide how much history is read. One serves all, since each read comes in one piece. */
    private final Replay.Result result = new Replay.Result();

    /** @param channel the one that replays are read from; null for a role without output */
    public FrontEnds(
            ReplicaContext replica, NodeRole role, Channel channel, Map<Integer, Consumer<Question>> ownTopics) {
        this.replica = replica;
        this.channel = channel;
        this.ownTopics = ownTopics;
        outlets = new Outlets(
                replica.network(),
                replica.node().config().serviceAddress(role),
                replica::released,
                replica::venueNanos,
                this::onQuestion);
        passwords = new PasswordChecks(task -> replica.node().background().execute(task), outlets::post);
        guesses = new GuessLines(replica.node().cluster().get(Setting.FEEDS_CONNECTIONS_PER_ACCOUNT));
        outlets.nameTimelines(replica::timelineOf);
        outlets.tellWhereHalted(replica::haltedAt);
        outlets.beginCyclesWith(guesses::poll);
    }

    /** For the role to send its output to, to poll after each cycle's, and to close. */
    public Outlets outlets() {
        return outlets;
    }

    /** For a role whose streams each belong to one front end. Any other is told only whether a message is gone. */
    public void keepReplaysTo(BiPredicate<Question, Integer> holdsKey) {
        mayRead = holdsKey;
    }

    public void shareOutMissedOutput(Shares chosen) {
        shares = chosen;
    }

    /** The password is not hashed on the core's thread, so a stranger's guess costs the core one lookup. */
    public void check(Question question, LoginClaim claim, Consumer<LoginVerdict> then) {
        Channel counted = channel == Channel.CLEARING ? channel : Channel.RESPONSE;
        replica.ask(
                core -> {
                    SessionView session = core.session(claim.sessionId());
                    return new Found(
                            session,
                            session == null ? 0 : core.lastNumber(counted, session.id()),
                            core.control().timelineId(),
                            core.control().responseHistory(claim.sessionId()));
                },
                found -> {
                    Result password = compare(question, claim, found.session(), () -> check(question, claim, then));
                    if (password != Result.LATER) {
                        then.accept(judge(question.frontEndId(), password == Result.RIGHT, found));
                    }
                });
    }

    /** @param session null if there is none; after {@code LATER} it may have changed, so it must be read again */
    public Result compare(Question question, LoginClaim claim, SessionView session, Runnable askAgain) {
        if (session == null) {
            return Result.WRONG;
        }
        // Who has shown the password has nothing left to guess, so strangers' guesses do not hold up its later checks.
        long mark = PasswordMark.of(session.credential());
        if (!question.followsPassword(session.id(), mark) && !guesses.takeTurn(question, session.id(), askAgain)) {
            return Result.LATER;
        }
        Result result = passwords.check(session.credential(), claim.password(), question::isWanted, askAgain);
        guesses.onCompared(question, session.id(), result);
        if (result == Result.RIGHT && !session.disabled()) {
            question.notePasswordShown(session.id(), mark);
        }
        return result;
    }

    private LoginVerdict judge(int frontEndId, boolean authentic, Found found) {
        SessionView session = found.session();
        if (session == null) {
            return LoginVerdict.refusal(Access.WRONG_PASSWORD, isRecent());
        }
        Access access = !authentic ? Access.WRONG_PASSWORD : session.disabled() ? Access.DISABLED : Access.ADMITTED;
        long mark = access == Access.ADMITTED ? PasswordMark.of(session.credential()) : 0;
        return new LoginVerdict(
                access,
                isRecent(),
                session.kind(),
                authentic ? session.accountId() : 0,
                session.epoch(),
                session.loggedIn() ? session.gatewayId() : 0,
                authentic ? found.lastResponse() : 0,
                access == Access.ADMITTED ? ticket(frontEndId, session, mark) : LoginTickets.NONE,
                mark,
                session.ordersPerSecond(),
                found.timelineId(),
                authentic ? found.responses() : StreamHistory.NONE);
    }

    private boolean isRecent() {
        return replica.current() && replica.lagNanos() < RECENT_NANOS;
    }

    private long ticket(int frontEndId, SessionView session, long passwordMark) {
        LoginTickets tickets = replica.node().tickets();
        return channel == Channel.CLEARING
                ? tickets.issueForFirm(frontEndId, session.id())
                : tickets.issue(frontEndId, session.id(), session.epoch(), passwordMark);
    }

    private void onQuestion(Question question) {
        switch (question.topic()) {
            case Question.REPLAY -> replay(question);
            case MissedOutput.TOPIC -> sendMissed(question);
            case Question.LAG -> new Lag(replica.current(), replica.lagNanos()).answer(question);
            case Question.LOGIN ->
                check(question, LoginClaim.decode(question.body()), verdict -> {
                    verdict.encode(verdictBytes, 0);
                    question.answer(verdictBytes, 0, LoginVerdict.BYTES);
                });
            // A topic of a later release gets no answer here, so the front end puts it to its other replica.
            default ->
                ownTopics
                        .getOrDefault(question.topic(), Question::leaveUnanswered)
                        .accept(question);
        }
    }

    private void sendMissed(Question question) {
        MissedOutput missed = MissedOutput.decode(question.body());
        OutputHandler share = shares.of(
                question,
                missed.after(),
                (of, key, number, message, offset, length) -> result.onMessage(key, number, message, offset, length));
        result.answer(
                question, share == null ? 0 : replica.history().readRecords(missed.after(), missed.through(), share));
    }

    /** A stream that needs a password may have holes anyway, which its reader fills. */
    private static OutputHandler whatAllAreSent(OutputHandler share) {
        return (of, key, number, message, offset, length) -> {
            if (of == Channel.FEED || (of == Channel.CLEARING && key == Channel.ACCESS_KEY)) {
                share.onOutput(of, key, number, message, offset, length);
            }
        };
    }

    public void replay(Question question) {
        Replay wanted = Replay.decode(question.body());
        if (channel == null
                || wanted.key() < 0
                || wanted.key() > HIGHEST_KEY
                || wanted.from() < 0
                || wanted.limit() < Replay.PROBE) {
            result.answer(question, 0);
            return;
        }

        boolean isProbe = wanted.limit() == Replay.PROBE;
        boolean shown = !isProbe && mayRead.test(question, wanted.key());
        replica.history()
                .read(channel, wanted.key(), wanted.from(), isProbe ? 1 : wanted.limit(), new History.Reader() {
                    private boolean found;

                    @Override
                    public void onOutput(
                            Channel of, int key, long number, DirectBuffer message, int offset, int length) {
                        found = true;
                        if (shown) {
                            result.onMessage(key, number, message, offset, length);
                        }
                    }

                    @Override
                    public boolean isWanted() {
                        return question.isWanted();
                    }

                    @Override
                    public void onEnd() {
                        if (isProbe && !found) {
                            Replay.answerOutOfReach(question);
                        } else {
                            result.answer(question, 0);
                        }
                    }

                    @Override
                    public void onLikelyGone(long oldestInReach) {
                        long verdict =
                                channel == Channel.RESPONSE ? 0 : Replay.doubtfulVerdict(question, oldestInReach);
                        if (verdict == 0) {
                            onEnd();
                        } else {
                            result.answer(question, verdict);
                        }
                    }

                    @Override
                    public void onGone(long oldestRetained) {
                        result.answer(question, oldestRetained);
                    }
                });
    }
}
