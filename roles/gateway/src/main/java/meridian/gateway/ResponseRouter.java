package meridian.gateway;

import java.util.Arrays;
import java.util.Map;
import meridian.core.Core;
import meridian.core.view.SessionView;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import meridian.delivery.orders.AccountResponses;
import meridian.delivery.orders.MayMove;
import meridian.delivery.orders.OldResponse;
import meridian.delivery.orders.ReplayAfterLogin;
import meridian.delivery.orders.Standing;
import meridian.platform.Miniature;
import meridian.platform.NodeRole;
import meridian.protocol.Channel;
import meridian.protocol.DeskAddress;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.LoggedOutDecoder;
import meridian.protocol.sbe.LoginMadeByDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.TimelineEndedDecoder;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.serve.FrontEnds;
import org.agrona.DirectBuffer;

/**
 * Sends each response to the desk that made its session's newest login, and to no other process with its key. Every desk hears of every login, since that is how
 * it learns that one of its own has lost a race or been replaced.
 */
final class ResponseRouter implements Role {
    private static final int SESSIONS_PER_LOOK = Miniature.size(2_048, 8);

    /** @param epoch 0 unless it is still logged in */
    private record Holder(int desk, int start, int epoch) {}

    private final ReplicaContext replica;
    private final WasteLedger waste = new WasteLedger();
    private final LostOrders lostOrders = new LostOrders();
    private final LastOrders lastOrders;
    private final FormerHolders formerHolders = new FormerHolders();
    private final AbandonedSessions abandoned;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final LoggedInDecoder loggedIn = new LoggedInDecoder();
    private final LoginMadeByDecoder madeBy = new LoginMadeByDecoder();

    /** Every response is looked up here, so it is small enough to stay in the cache. */
    private short[] desksBySession = new short[0];

    /** The secret of the start of the front end that has that desk. */
    private int[] startsBySession = new int[0];

    private int startOfNextLogin;

    /** None until the desks of earlier logins have been read from the core. */
    private FrontEnds frontEnds;

    private FollowedAccounts followed;
    private final AwaitedLogins awaited = new AwaitedLogins(this::holds, question -> frontEnds.replay(question));

    ResponseRouter(ReplicaContext replica) {
        this.replica = replica;
        lastOrders = new LastOrders(replica.node()::finalVersion);
        abandoned = new AbandonedSessions(replica);
        learnDesks(1);
    }

    @Override
    public void onOutput(Channel channel, int sessionId, long number, DirectBuffer message, int offset, int length) {
        int templateId = Envelope.templateId(message, offset);
        if (templateId == TimelineEndedDecoder.TEMPLATE_ID) {
            if (frontEnds != null) {
                frontEnds.outlets().sendToAll(sessionId, number, message, offset, length);
            }
            return;
        }
        if (sessionId == Channel.ACCESS_KEY) {
            startOfNextLogin =
                    madeBy.wrapAndApplyHeader(message, offset, header).gatewayIncarnation();
            return;
        }
        waste.onResponse(sessionId, templateId, message, offset);
        lostOrders.onResponse(sessionId, templateId, message, offset);
        lastOrders.onResponse(sessionId, templateId, message, offset);
        if (followed != null) {
            followed.onResponse(sessionId);
        }
        if (templateId == LoggedOutDecoder.TEMPLATE_ID && sessionId < desksBySession.length) {
            abandoned.onLeft(desksBySession[sessionId], startsBySession[sessionId], sessionId);
        }
        if (templateId == LoggedInDecoder.TEMPLATE_ID) {
            long token = loggedIn.wrapAndApplyHeader(message, offset, header).token();
            boolean isKnown = sessionId < desksBySession.length;
            formerHolders.onLogin(
                    loggedIn.sequence(),
                    sessionId,
                    number,
                    isKnown ? desksBySession[sessionId] : 0,
                    isKnown ? startsBySession[sessionId] : 0);
            setHolder(sessionId, new Holder(DeskAddress.inToken(token), startOfNextLogin, loggedIn.epoch()));
            awaited.onLoggedIn(sessionId);
            if (frontEnds != null) {
                frontEnds.outlets().sendToAll(sessionId, number, message, offset, length);
            }
        } else if (frontEnds != null && sessionId < desksBySession.length) {
            frontEnds
                    .outlets()
                    .sendTo(
                            desksBySession[sessionId],
                            startsBySession[sessionId],
                            sessionId,
                            number,
                            message,
                            offset,
                            length);
        }
    }

    @Override
    public boolean takesUncertified() {
        return frontEnds != null && frontEnds.outlets().allCompare();
    }

    @Override
    public int poll(long nowNanos) {
        abandoned.poll(nowNanos);
        awaited.poll();
        return frontEnds == null ? 0 : frontEnds.outlets().poll(nowNanos) + followed.poll(nowNanos);
    }

    @Override
    public void close() {
        if (frontEnds != null) {
            frontEnds.outlets().close();
        }
    }

    /** Each answer comes at its place in the output, so it cannot undo a later login. */
    private void learnDesks(int firstSessionId) {
        replica.ask(core -> desksFrom(core, firstSessionId), desks -> {
            for (int index = 0; index < desks.length; index++) {
                setHolder(firstSessionId + index, desks[index]);
            }
            if (desks.length == SESSIONS_PER_LOOK) {
                learnDesks(firstSessionId + SESSIONS_PER_LOOK);
            } else {
                frontEnds = new FrontEnds(
                        replica,
                        NodeRole.GATEWAY,
                        Channel.RESPONSE,
                        Map.of(
                                Standing.TOPIC,
                                this::answer,
                                ReplayAfterLogin.TOPIC,
                                awaited::onQuestion,
                                MayMove.TOPIC,
                                this::answerWhetherItMayMove,
                                OldResponse.TOPIC,
                                question -> OldResponses.answer(replica, question),
                                AccountResponses.TOPIC,
                                question -> followed.onQuestion(question)));
                followed = new FollowedAccounts(replica, frontEnds);
                frontEnds.outlets().proveOutputBy(replica::certified, replica::chainAt);
                frontEnds.outlets().admitOnly(new Greetings(replica.node()));
                frontEnds.outlets().tellHowLongTheQueueIs(replica::head);
                frontEnds.outlets().tellWhatRiskHasApplied(replica::appliedByRisk);
                frontEnds.outlets().tellHowFarToAdmit(replica::admissionLimit);
                frontEnds.outlets().tellWhetherDisksAreFull(replica::disksAreFull);
                frontEnds.keepReplaysTo(this::holds);
                frontEnds.shareOutMissedOutput(this::shareOf);
                formerHolders.beginAfter(replica.certified());
            }
        });
    }

    private static Holder[] desksFrom(Core core, int firstSessionId) {
        Holder[] desks = new Holder[Math.min(SESSIONS_PER_LOOK, core.highestSessionId() + 1 - firstSessionId)];
        Arrays.setAll(desks, index -> {
            SessionView session = core.session(firstSessionId + index);
            int desk = session == null ? 0 : session.gatewayId();
            return new Holder(
                    desk,
                    session == null ? 0 : session.gatewayIncarnation(),
                    session != null && session.loggedIn() ? session.epoch() : 0);
        });
        return desks;
    }

    /** The asker gets just what {@link #onOutput} would have sent on its link at the time. */
    private OutputHandler shareOf(Question asker, long afterSequence, OutputHandler share) {
        FormerHolders.Logins logins = formerHolders.after(afterSequence);
        if (logins == null) {
            return null;
        }
        return (channel, sessionId, number, message, offset, length) -> {
            int templateId = Envelope.templateId(message, offset);
            if (templateId == TimelineEndedDecoder.TEMPLATE_ID
                    || templateId == LoggedInDecoder.TEMPLATE_ID
                    || (sessionId != Channel.ACCESS_KEY
                            && held(asker, sessionId, logins.following(sessionId, number)))) {
                share.onOutput(channel, sessionId, number, message, offset, length);
            }
        };
    }

    private boolean held(Question asker, int sessionId, int untilLogin) {
        return untilLogin == FormerHolders.NONE
                ? sessionId < desksBySession.length
                        && asker.comesFrom(desksBySession[sessionId], startsBySession[sessionId])
                : asker.comesFrom(formerHolders.deskBefore(untilLogin), formerHolders.startBefore(untilLogin));
    }

    private boolean holds(Question asker, int sessionId) {
        if (sessionId == Channel.ACCESS_KEY) {
            return false; // The secrets are retained under that key.
        }
        return sessionId < desksBySession.length
                ? asker.mayComeFrom(DeskAddress.nodeId(desksBySession[sessionId]), startsBySession[sessionId])
                : asker.mayComeFrom(0, 0);
    }

    private void setHolder(int sessionId, Holder holder) {
        if (sessionId >= desksBySession.length) {
            desksBySession = Arrays.copyOf(desksBySession, 2 * Integer.highestOneBit(sessionId));
            startsBySession = Arrays.copyOf(startsBySession, desksBySession.length);
        }
        abandoned.onLeft(desksBySession[sessionId], startsBySession[sessionId], sessionId);
        desksBySession[sessionId] = (short) holder.desk();
        startsBySession[sessionId] = holder.start();
        if (holder.epoch() != 0) {
            abandoned.onLoggedIn(desksBySession[sessionId], holder.start(), sessionId, holder.epoch());
        }
    }

    private void answer(Question question) {
        LoginClaim claim = LoginClaim.decode(question.body());
        frontEnds.check(
                question,
                claim,
                verdict -> waste.standing(
                                claim.sessionId(),
                                verdict,
                                lostOrders.beforeNewestLogin(claim.sessionId()),
                                hasFirstResponse(claim, verdict),
                                lastOrders.nanosOf(claim.sessionId()),
                                replica.venueNanos())
                        .answer(question));
    }

    private void answerWhetherItMayMove(Question question) {
        int sessionId = MayMove.sessionId(question);
        replica.ask(
                core -> {
                    SessionView session = core.session(sessionId);
                    return session != null && !session.cancelOnDisconnect();
                },
                keepsOrders -> MayMove.answer(question, keepsOrders && holds(question, sessionId)));
    }

    private boolean hasFirstResponse(LoginClaim claim, LoginVerdict verdict) {
        return verdict.admits()
                && verdict.holder() != 0
                && claim.firstResponse() > 0
                && claim.firstResponse() <= verdict.lastResponse()
                && replica.history().hasAtHand(Channel.RESPONSE, claim.sessionId(), claim.firstResponse());
    }
}
