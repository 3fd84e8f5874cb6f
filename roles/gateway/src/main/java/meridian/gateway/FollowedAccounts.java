package meridian.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import meridian.core.Core;
import meridian.core.view.SessionView;
import meridian.delivery.LoginClaim;
import meridian.delivery.Question;
import meridian.delivery.orders.AccountResponses;
import meridian.platform.Allowance;
import meridian.protocol.Channel;
import meridian.protocol.sbe.FollowedThroughEncoder;
import meridian.protocol.sbe.ResponseOfEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.Packets;
import meridian.replica.ReplicaContext;
import meridian.replica.serve.FrontEnds;
import meridian.replica.serve.PasswordChecks.Result;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Answers those who follow an account, from the recent output that the replica keeps anyway. No answer depends on an earlier
 * question, so any replica can answer the next, and each answer checks the password at its own record.
 */
final class FollowedAccounts {
    /** A follower that is further behind cannot go on. One record can cancel 10,000 orders. */
    private static final int MOST_RESPONSES = 32_768;

    private static final long QUIET_NANOS = SECONDS.toNanos(2);

    /** These are about four times what they take, so followers get a quarter of this thread's time at most (journal/1300). */
    private static final long NANOS_PER_QUESTION = MICROSECONDS.toNanos(20);

    private static final long NANOS_PER_ITEM = MICROSECONDS.toNanos(1);
    private static final long BURST_NANOS = MILLISECONDS.toNanos(20);

    /** Answers with more responses take turns, since they share a link with everybody's responses, and a link that overflows is closed. */
    private static final int LARGE_ANSWER = 256;

    /** That is about 20 MB a second. */
    private static final long NANOS_PER_LARGE_ITEM = MICROSECONDS.toNanos(4);

    private static final long LINK_REVIEW_NANOS = MILLISECONDS.toNanos(10);

    private static final class Asked {
        final Question question;
        final LoginClaim claim;
        final long dueNanos;

        /** Null unless it waits for one of these to be sent something. */
        int[] awaited;

        Asked(Question question, long dueNanos) {
            this.question = question;
            this.dueNanos = dueNanos;
            claim = LoginClaim.decode(question.body());
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Found(SessionView session, int[] sessionIds, long responses, long timeNanos, long timelineId) {}

    private final ReplicaContext replica;
    private final FrontEnds frontEnds;
    private final Allowance allowance;
    private final Queue<Asked> line = new ArrayDeque<>();

    private final Allowance largeAnswers;
    private final Queue<Asked> awaitingRoom = new ArrayDeque<>();
    private final Queue<Asked> awaitingLink = new ArrayDeque<>();
    private long linksReviewedNanos;

    /** Each that has ever waited, which is about the order in which they fall due. */
    private final Queue<Asked> timers = new ArrayDeque<>();

    private final QuietAccounts quiet = new QuietAccounts();

    private final Int2ObjectHashMap<Set<Asked>> waitingBySession = new Int2ObjectHashMap<>();

    FollowedAccounts(ReplicaContext replica, FrontEnds frontEnds) {
        this.replica = replica;
        this.frontEnds = frontEnds;
        allowance = new Allowance(BURST_NANOS, nowNanos());
        largeAnswers = new Allowance(BURST_NANOS, nowNanos());
        linksReviewedNanos = nowNanos();
    }

    void onQuestion(Question question) {
        Asked asked = new Asked(question, nowNanos() + QUIET_NANOS);
        int[] sessionIds =
                question.followsPassword(asked.claim.sessionId()) ? quiet.sessionsIfQuiet(asked.claim) : null;
        if (sessionIds == null) {
            line.add(asked);
        } else {
            await(asked, sessionIds);
        }
    }

    void onResponse(int sessionId) {
        quiet.onResponse(sessionId);
        if (!waitingBySession.isEmpty() && waitingBySession.containsKey(sessionId)) {
            List.copyOf(waitingBySession.get(sessionId)).forEach(this::wake);
        }
    }

    int poll(long nowNanos) {
        while (!timers.isEmpty() && nowNanos - timers.element().dueNanos >= 0) {
            wake(timers.remove());
        }
        if (!awaitingLink.isEmpty() && nowNanos - linksReviewedNanos >= LINK_REVIEW_NANOS) {
            linksReviewedNanos = nowNanos;
            for (int left = awaitingLink.size(); left > 0; left--) {
                Asked asked = awaitingLink.remove();
                (asked.question.isWanted() && asked.question.isLinkBackedUp() ? awaitingLink : line).add(asked);
            }
        }
        if (!awaitingRoom.isEmpty() && largeAnswers.isLeft(nowNanos)) {
            line.add(awaitingRoom.remove());
        }
        int work = 0;
        for (; !line.isEmpty() && allowance.isLeft(nowNanos); work++) {
            Asked asked = line.remove();
            if (asked.question.isWanted()) {
                allowance.spend(NANOS_PER_QUESTION, nowNanos);
                replica.ask(core -> look(core, asked.claim.sessionId()), found -> onFound(asked, found));
            }
        }
        return work;
    }

    private static Found look(Core core, int sessionId) {
        SessionView session = core.session(sessionId);
        int[] sessionIds = session == null ? new int[0] : core.sessionIdsOf(session.accountId());
        long responses = 0;
        for (int id : sessionIds) {
            responses += core.lastNumber(Channel.RESPONSE, id);
        }
        return new Found(
                session, sessionIds, responses, core.timeNanos(), core.control().timelineId());
    }

    private void onFound(Asked asked, Found found) {
        allowance.spend(found.sessionIds().length * NANOS_PER_ITEM, nowNanos());
        Result password = frontEnds.compare(asked.question, asked.claim, found.session(), () -> line.add(asked));
        if (password == Result.LATER) {
            return;
        }
        if (password == Result.WRONG
                || found.session().disabled()
                || found.session().kind() != SessionKind.Trader) {
            AccountResponses.refusal(AccountResponses.NO_ACCESS).answer(asked.question);
            return;
        }
        quiet.onCounted(asked.claim.sessionId(), found.sessionIds(), found.responses());
        if (asked.claim.firstResponse() > found.responses() && nowNanos() - asked.dueNanos < 0) {
            await(asked, found.sessionIds());
        } else if (asked.question.isLinkBackedUp() && countFrom(asked.claim.firstResponse(), found) > 0) {
            awaitingLink.add(asked);
        } else if (takeRoom(countFrom(asked.claim.firstResponse(), found))) {
            read(asked.claim.firstResponse(), found).answer(asked.question);
        } else {
            awaitingRoom.add(asked);
        }
    }

    /** An answer's size is known only here, when all of an account's followers may have left the line already. */
    private boolean takeRoom(long responses) {
        if (responses <= LARGE_ANSWER || responses > MOST_RESPONSES) {
            return true;
        }
        if (!largeAnswers.isLeft(nowNanos())) {
            return false;
        }
        largeAnswers.spend(responses * NANOS_PER_LARGE_ITEM, nowNanos());
        return true;
    }

    private static long countFrom(long first, Found found) {
        return first <= 0 ? 0 : found.responses() + 1 - first;
    }

    private AccountResponses read(long first, Found found) {
        long count = countFrom(first, found);
        Packets packets = new Packets(256);
        if (count >= 0) { // Otherwise this replica has yet to reach what another has answered.
            if (count > MOST_RESPONSES || !copyNewest(found.sessionIds(), (int) count, packets)) {
                return AccountResponses.refusal(AccountResponses.GONE);
            }
            packets.add(new FollowedThroughEncoder())
                    .sequence(replica.certified())
                    .time(found.timeNanos())
                    .number(found.responses());
        }
        return new AccountResponses(
                Math.max(first, found.responses() + 1),
                found.timelineId(),
                new UnsafeBuffer(packets.bytes(), 0, packets.length()));
    }

    private boolean copyNewest(int[] sessionIds, int count, Packets packets) {
        allowance.spend(count * NANOS_PER_ITEM, nowNanos());
        ResponseOfEncoder origin = new ResponseOfEncoder();
        return replica.history()
                .readNewest(
                        Channel.RESPONSE, sessionIds, count, (channel, sessionId, number, message, offset, length) -> {
                            packets.add(origin).sessionId(sessionId).number(number);
                            packets.add(message, offset, length);
                        });
    }

    private void await(Asked asked, int[] sessionIds) {
        asked.awaited = sessionIds;
        timers.add(asked);
        for (int id : sessionIds) {
            waitingBySession.computeIfAbsent(id, none -> new LinkedHashSet<>()).add(asked);
        }
    }

    private void wake(Asked asked) {
        if (asked.awaited == null) {
            return;
        }
        for (int id : asked.awaited) {
            Set<Asked> waiting = waitingBySession.get(id);
            if (waiting.remove(asked) && waiting.isEmpty()) {
                waitingBySession.remove(id);
            }
        }
        asked.awaited = null;
        line.add(asked);
    }

    private long nowNanos() {
        return replica.node().clock().nanoTime();
    }
}
