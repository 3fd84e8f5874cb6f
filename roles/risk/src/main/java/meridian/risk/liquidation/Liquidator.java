package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.core.Core;
import meridian.core.trading.Liquidations;
import meridian.platform.Admin;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.replica.ReplicaContext;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds accounts below their maintenance margin and proposes their liquidation. The core judges each proposal afresh,
 * so one that is late or made twice does no harm, and risk replicas need not know of each other.
 *
 * <p>It reads the core only through looks: in each step one for the {@link MarginWatch}, one for a ranking, and a few accounts. Their
 * answers are certified, which matters because the core cannot check the ranking of counterparties.
 *
 * <p>It goes on while its replica is behind, since in a falling market every replica may be. After a second of that, it also asks the core to call the roll.
 */
public final class Liquidator {
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    /** A replica that is behind needs its core's thread for catching up, and rankings are what takes most of it. */
    private static final int STEPS_PER_RANKING_WHILE_BEHIND = 4;
    /** Until then, what it sees is too recent for an account to have gone from its maintenance margin to half of that. */
    private static final long LONG_BEHIND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int REVIEWS_PER_STEP = 384;
    /** Being looked at, or waiting for their proposal's turn. */
    private static final int MOST_UNDER_REVIEW = 4_096;
    /** 96,000 a second, so that 25,000 accounts which one price has put under all have a turn within half a second. */
    private static final int MESSAGES_PER_STEP = 192;
    /** Each lets the core look at a thousand accounts, and liquidate some hundreds. */
    private static final long ROLL_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** On a small venue, one for each account in this time is enough. More could only fill a link that is slow already. */
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final Proposal ROLL_CALL = new Proposal(Liquidations.ROLL_CALL, 0, 0, 0, new int[0]);
    /** About what can be sent before the first result is back. The accounts under review share it. */
    private static final int MESSAGES_PER_ROUND_TRIP = 512;
    /** As many as one position may take anyway, so that decoys cannot slow an account that has many. */
    private static final int LEAST_SHARE = 32;

    private static final long COUNT_BITS = 0xFFFF_FFFFL;

    /** @param distress null if the account is healthy */
    private record Review(DistressedAccount account, Distress distress, List<Proposal> proposals) {}

    private final Proposer proposer;
    private final Looks looks;
    private final MarginWatch watch;
    private final DeleveragingQueues deleveraging;
    private final EmptyBooks emptyBooks;
    private final ReviewQueue urgent = new ReviewQueue();
    private final ReviewQueue others = new ReviewQueue();
    /** In order of arrival. The review queues have seen to the turns, and any precedence here would undo that. */
    private final Queue<Review> unsent = new ArrayDeque<>();

    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + LiquidateEncoder.BLOCK_LENGTH]);
    private final LiquidateEncoder liquidate =
            new LiquidateEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private final AtomicLong proposed = new AtomicLong();
    private final AtomicLong distressedCount = new AtomicLong();
    private long stepAtNanos;
    private long currentAtNanos;
    private long calledRollNanos;
    private long stepsBehind;
    private int underReview;
    private int messagesLeft;

    public Liquidator(ReplicaContext replica) {
        this(Proposer.of(replica), replica.node().clock().nanoTime());
        Admin admin = replica.node().admin();
        admin.counter("liquidations_proposed", "Liquidations proposed by this replica", proposed::get);
        admin.gauge("accounts_distressed", "Accounts below their maintenance margin", distressedCount::get);
    }

    public Liquidator(Proposer proposer, long nowNanos) {
        this.proposer = proposer;
        looks = new Looks(proposer, nowNanos);
        Holdings holdings = new Holdings();
        watch = new MarginWatch(looks, holdings, this::onDistress, nowNanos);
        deleveraging = new DeleveragingQueues(holdings, new RankingPass(looks, watch));
        emptyBooks = new EmptyBooks(
                looks, account -> urgent.holds(account) || others.holds(account), this::awaitTurn, nowNanos);
        stepAtNanos = nowNanos;
        calledRollNanos = nowNanos;
        currentAtNanos = nowNanos;
    }

    /** Returns the proposals sent. Looking does not count as work, so that an idle replica sleeps between steps. */
    public int poll(long nowNanos) {
        boolean current = proposer.current();
        currentAtNanos = current ? nowNanos : currentAtNanos;
        if (nowNanos - stepAtNanos >= STEP_NANOS) {
            stepAtNanos = nowNanos;
            messagesLeft = Math.min(0, messagesLeft) + MESSAGES_PER_STEP;
            callRoll(nowNanos);
            if (looks.hasRoom(current, nowNanos)) {
                step(current, nowNanos);
            }
            distressedCount.lazySet(distressed());
        }
        return send();
    }

    /** How long it can do without a poll. */
    public long idleNanos() {
        return distressed() == 0 && currentAtNanos - stepAtNanos >= 0
                ? Math.max(STEP_NANOS, watch.idleNanos(stepAtNanos))
                : STEP_NANOS;
    }

    private void callRoll(long nowNanos) {
        long intervalNanos = Math.max(ROLL_CALL_NANOS, TURN_NANOS / Math.max(1, watch.accounts()));
        if (isLongBehind(nowNanos) && nowNanos - calledRollNanos >= intervalNanos && proposer.hasRoom()) {
            calledRollNanos = nowNanos;
            send(ROLL_CALL);
        }
    }

    private void step(boolean current, long nowNanos) {
        watch.step(nowNanos, distressed() > 0);
        if (current) {
            emptyBooks.step(nowNanos, distressed());
        }
        if (current || ++stepsBehind % STEPS_PER_RANKING_WHILE_BEHIND == 0) {
            deleveraging.step(nowNanos);
        }
        if (proposer.hasRoom()) {
            beginReviews(nowNanos);
        }
    }

    private boolean isLongBehind(long nowNanos) {
        return nowNanos - currentAtNanos > LONG_BEHIND_NANOS;
    }

    private int distressed() {
        return urgent.size() + others.size();
    }

    /** An account that has become urgent, or has grown, starts afresh, which ends any rest. */
    private void onDistress(Distress found) {
        ReviewQueue queue = found.urgent() || urgent.has(found.accountId()) ? urgent : others;
        if (queue.lacks(found)) {
            others.remove(found.accountId());
            queue.add(new DistressedAccount(deleveraging, found.accountId(), stepAtNanos), found);
        }
    }

    /** In turn, so that an account that cannot be closed keeps no other waiting. The urgent get most of the turns. */
    private void beginReviews(long nowNanos) {
        int room = Math.min(REVIEWS_PER_STEP, MOST_UNDER_REVIEW - underReview);
        List<DistressedAccount> accounts = urgent.nextDue(room - room / 8, nowNanos);
        accounts.addAll(others.nextDue(room - accounts.size(), nowNanos));
        if (!accounts.isEmpty()) {
            underReview += accounts.size();
            int share = Math.max(LEAST_SHARE, MESSAGES_PER_ROUND_TRIP / underReview);
            accounts.forEach(account -> account.beginReview(nowNanos, share, nowNanos == currentAtNanos, distressed()));
            boolean longBehind = isLongBehind(nowNanos);
            looks.ask(
                    core -> accounts.stream()
                            .map(account -> review(core, account, longBehind, nowNanos))
                            .toList(),
                    reviews -> reviews.forEach(this::onReview));
        }
    }

    private static Review review(Core core, DistressedAccount account, boolean longBehind, long nowNanos) {
        Distress distress = Distress.of(core, account.id());
        if (distress == null) {
            return new Review(account, null, List.of());
        }
        return new Review(
                account, distress, account.review(core, longBehind ? distress.atWorst() : distress, nowNanos));
    }

    private void onReview(Review review) {
        DistressedAccount account = review.account();
        if (review.distress() == null) {
            urgent.remove(account);
            others.remove(account);
        } else if (review.distress().urgent() ? others.remove(account) : urgent.remove(account)) {
            (review.distress().urgent() ? urgent : others).add(account, review.distress());
        }
        if (review.proposals().isEmpty()) {
            endReview(account);
        } else {
            unsent.add(review);
        }
    }

    private void endReview(DistressedAccount account) {
        account.endReview(emptyBooks);
        awaitTurn(account);
        underReview--;
    }

    private void awaitTurn(DistressedAccount account) {
        urgent.awaitTurn(account);
        others.awaitTurn(account);
    }

    private int send() {
        int before = messagesLeft;
        while (messagesLeft > 0 && !unsent.isEmpty()) {
            Review next = unsent.remove();
            endReview(next.account());
            next.proposals().forEach(this::send);
        }
        return before - messagesLeft;
    }

    private void send(Proposal proposal) {
        int[] names = proposal.counterparties();
        int perMessage = LiquidateEncoder.counterpartiesLength();
        for (int first = 0; first == 0 || first < names.length; first += perMessage) {
            liquidate
                    .accountId(proposal.accountId())
                    .instrumentId((short) proposal.instrumentId())
                    .liquidationCount(proposal.liquidationCount() + first / perMessage & COUNT_BITS);
            for (int place = 0; place < perMessage; place++) {
                liquidate.counterparties(place, first + place < names.length ? names[first + place] : 0);
            }
            proposer.propose(message);
            proposed.incrementAndGet();
            messagesLeft--;
        }
    }
}
