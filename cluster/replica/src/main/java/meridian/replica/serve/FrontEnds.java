package meridian.replica.serve;

import java.util.function.Consumer;
import meridian.core.view.SessionView;
import meridian.delivery.DeliveryReport;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.LoginVerdict.Access;
import meridian.delivery.Outlets;
import meridian.delivery.Question;
import meridian.delivery.Replay;
import meridian.platform.LoginTickets;
import meridian.platform.NodeRole;
import meridian.protocol.Channel;
import meridian.protocol.Credential;
import meridian.replica.History;
import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A role's port for front ends, with the answers that every role gives alike: replays, and checks of logins. */
public final class FrontEnds {
    /** No session's ID has more digits. The index of recent output would take a wild key for damage. */
    private static final int HIGHEST_KEY = 999_999;

    private record Found(SessionView session, long lastResponse) {}

    private final ReplicaContext replica;
    private final Channel channel;
    private final Consumer<Question> ownTopics;
    private final Outlets outlets;
    private final UnsafeBuffer verdictBytes = new UnsafeBuffer(new byte[LoginVerdict.BYTES]);

    /** Garbage stops the core too when it is collected, and clients decide how much history is read. */
    private Replay.Result spareResult;

    /** @param channel the one that replays are read from; null for a role without output */
    public FrontEnds(ReplicaContext replica, NodeRole role, Channel channel, Consumer<Question> ownTopics) {
        this.replica = replica;
        this.channel = channel;
        this.ownTopics = ownTopics;
        outlets = new Outlets(
                replica.network(),
                replica.node().config().serviceAddress(role),
                replica::certified,
                replica::venueNanos,
                this::onQuestion);
    }

    /** For the role to send its output to, to poll after each cycle's, and to close. */
    public Outlets outlets() {
        return outlets;
    }

    /** The password is hashed on the role's thread, so a stranger's guess costs the core one lookup. */
    public void check(Question question, LoginClaim claim, Consumer<LoginVerdict> then) {
        replica.ask(
                core -> {
                    SessionView session = core.session(claim.sessionId());
                    return new Found(session, session == null ? 0 : core.lastNumber(Channel.RESPONSE, session.id()));
                },
                found -> then.accept(judge(question.frontEndId(), claim, found)));
    }

    private LoginVerdict judge(int frontEndId, LoginClaim claim, Found found) {
        SessionView session = found.session();
        if (session == null) {
            return LoginVerdict.refusal(Access.WRONG_PASSWORD, replica.current());
        }
        boolean authentic = Credential.matches(session.credential(), claim.password());
        Access access = !authentic ? Access.WRONG_PASSWORD : session.disabled() ? Access.DISABLED : Access.ADMITTED;
        return new LoginVerdict(
                access,
                replica.current(),
                session.kind(),
                session.accountId(),
                session.epoch(),
                session.loggedIn() ? session.gatewayId() : 0,
                found.lastResponse(),
                access == Access.ADMITTED
                        ? replica.node().tickets().issue(frontEndId, session.id(), session.epoch())
                        : LoginTickets.NONE,
                session.ordersPerSecond());
    }

    private void onQuestion(Question question) {
        switch (question.topic()) {
            case Question.REPLAY -> replay(question);
            case Question.DELIVERED -> noteDelivered(question);
            case Question.LOGIN ->
                check(question, LoginClaim.decode(question.body()), verdict -> {
                    verdict.encode(verdictBytes, 0);
                    question.answer(verdictBytes, 0, LoginVerdict.BYTES);
                });
            default -> ownTopics.accept(question);
        }
    }

    private void noteDelivered(Question question) {
        if (channel != null) {
            DeliveryReport.decode(
                    question.body(),
                    (key, from, through) -> replica.history().onDelivered(channel, key, from, through));
        }
        question.answer(question.body(), 0, 0);
    }

    private void replay(Question question) {
        Replay wanted = Replay.decode(question.body());
        if (channel == null || wanted.key() < 0 || wanted.key() > HIGHEST_KEY) {
            throw new IllegalArgumentException("this role has no stream " + wanted.key());
        }
        Replay.Result result = spareResult == null ? new Replay.Result() : spareResult;
        spareResult = null;
        replica.history().read(channel, wanted.key(), wanted.from(), wanted.limit(), new History.Reader() {
            @Override
            public void onOutput(Channel of, int key, long number, DirectBuffer message, int offset, int length) {
                result.onMessage(key, number, message, offset, length);
            }

            @Override
            public boolean isWanted() {
                return question.isWanted();
            }

            @Override
            public void onEnd() {
                result.answer(question, 0);
                spareResult = result;
            }

            @Override
            public void onGone(long oldestRetained) {
                result.answer(question, oldestRetained);
            }
        });
    }
}
