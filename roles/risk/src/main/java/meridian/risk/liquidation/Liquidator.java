package meridian.risk.liquidation;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.core.trading.Liquidations;
import meridian.platform.Admin;
import meridian.platform.Node;

/**
 * Finds accounts below their maintenance margin and proposes their liquidation. The core judges each proposal afresh,
 * so one that is late or made twice does no harm. It does cost every replica time, so the liquidator looks {@link Ahead} for what has been proposed
 * already, and leaves nearly all of the work to a replica that has the {@link Lead}.
 *
 * <p>It works on its own copy of the {@link Holdings}, so the core's thread only tells it what has changed. That is certified, which
 * matters because the core cannot check the ranking of counterparties.
 *
 * <p>It goes on while its replica is behind, since in a falling market every replica may be. After a second of that, it also asks the core to call the roll.
 */
public final class Liquidator {
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    /** A thread that has had to wait for a processor makes up for so many steps. */
    private static final int MOST_STEPS_AT_ONCE = 8;
    /** Until then, what it sees is too recent for an account to have gone from its maintenance margin to half of that. */
    private static final long LONG_BEHIND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int REVIEWS_PER_STEP = 384;
    /** One in so many goes to an account that is not urgent. */
    private static final int TURNS_PER_OTHER = 8;
    /** 96,000 a second, so that 25,000 accounts which one price has put under all have a turn within half a second. */
    private static final int MESSAGES_PER_STEP = 192;
    /** While another leads. That is all that a quiet venue needs, and those whom the leader overlooks come to the front of the queue. */
    private static final int MESSAGES_PER_YIELDING_STEP = 1;
    /** After a poll with more proposals than this, it leads for a while though the venue is not busy. */
    private static final int FEW_PROPOSALS = 8;

    private static final long LEADS_ON_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Of a review that waits for what lies ahead, since the core can catch up much faster than time passes, and prices go on moving. */
    private static final long LONGEST_POSTPONEMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** Each lets the core look at a thousand accounts, and liquidate some hundreds. */
    private static final long ROLL_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** On a small venue, one for each account in this time is enough. More could only fill a link that is slow already. */
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** About what can be sent before the first result is back. The urgent accounts share it. */
    private static final int MESSAGES_PER_ROUND_TRIP = 512;
    /** As many as one position may take anyway, so that decoys cannot slow an account that has many. */
    private static final int LEAST_SHARE = 32;

    private final Proposer proposer;
    private final Holdings holdings = new Holdings(this::onChanged, this::onLiquidated);
    private final Lead lead;
    private final Ahead ahead;
    private final NewsFeed feed;
    private final MarginWatch watch;
    private final DeleveragingQueues deleveraging;
    private final Takers takers;
    private final Proposals proposals;
    private final Review review;
    private final DistressedAccounts distressed = new DistressedAccounts();
    private final ReviewQueue urgent = new ReviewQueue(distressed);
    private final ReviewQueue others = new ReviewQueue(distressed);

    private final AtomicLong proposed = new AtomicLong();
    private final AtomicLong distressedCount = new AtomicLong();
    private long stepAtNanos;
    private long currentAtNanos;
    private long calledRollNanos;
    private long burstAtNanos;
    /** The venue time of the last look, which may not have told all. */
    private long lookedNanos;

    private int accounts;
    private int turns;
    private boolean hasWorkLeft;
    private int messagesLeft;

    public Liquidator(Proposer proposer, Node node) {
        this(proposer, node.clock().nanoTime());
        Admin admin = node.admin();
        admin.counter("liquidations_proposed", "Liquidations proposed by this replica", proposed::get);
        admin.gauge("accounts_distressed", "Accounts below their maintenance margin", distressedCount::get);
    }

    public Liquidator(Proposer proposer, long nowNanos) {
        this.proposer = proposer;
        lead = new Lead(proposer.nodeId());
        ahead = new Ahead(proposer, holdings, lead, nowNanos);
        watch = new MarginWatch(holdings, this::onDistress, this::forget, nowNanos);
        deleveraging = new DeleveragingQueues(holdings, nowNanos);
        takers = new Takers(holdings, distressed, this::awaitTurn);
        proposals = new Proposals(proposer, holdings.ids, proposed);
        review = new Review(holdings, takers, deleveraging, proposals);
        feed = new NewsFeed(proposer, takers::writeWanted, this::onNews, nowNanos);
        stepAtNanos = nowNanos;
        calledRollNanos = nowNanos;
        currentAtNanos = nowNanos;
        burstAtNanos = nowNanos - LEADS_ON_NANOS;
    }

    /** Returns the proposals sent. Looking does not count as work, so that an idle replica sleeps between steps. */
    public int poll(long nowNanos) {
        currentAtNanos = proposer.current() ? nowNanos : currentAtNanos;
        long steps = Math.min((nowNanos - stepAtNanos) / STEP_NANOS, hasWorkLeft ? MOST_STEPS_AT_ONCE : 1);
        if (steps <= 0) {
            return 0;
        }
        stepAtNanos = nowNanos;
        long proposedBefore = proposed.get();
        feed.step(nowNanos, distressed.size() > 0);
        lookAhead(nowNanos);
        callRoll(nowNanos);
        for (; steps > 0; steps--) {
            messagesLeft = Math.min(0, messagesLeft) + (lead.yields() ? MESSAGES_PER_YIELDING_STEP : MESSAGES_PER_STEP);
            watch.step(nowNanos, lead.yields());
            deleveraging.step(nowNanos);
            boolean reviewsAreLeft = proposer.hasRoom() && reviewSome(nowNanos);
            hasWorkLeft = reviewsAreLeft || watch.isInPass() || deleveraging.hasWorkLeft();
        }
        distressedCount.lazySet(distressed.size());
        int sent = (int) (proposed.get() - proposedBefore);
        burstAtNanos = sent > FEW_PROPOSALS ? nowNanos : burstAtNanos;
        return sent;
    }

    /** How long it can do without a poll. */
    public long idleNanos() {
        return distressed.size() == 0 && !hasWorkLeft && !watch.isPassDue() && currentAtNanos - stepAtNanos >= 0
                ? Math.max(STEP_NANOS, feed.idleNanos(stepAtNanos))
                : STEP_NANOS;
    }

    long seenNanos() {
        return watch.seenNanos();
    }

    long stateNanos() {
        return watch.newsNanos();
    }

    boolean leads() {
        return lead.leads();
    }

    private void lookAhead(long nowNanos) {
        ahead.read(nowNanos, stateNanos());
        boolean hasReason = feed.isBusy() || nowNanos - burstAtNanos < LEADS_ON_NANOS;
        lead.decide(Math.max(ahead.newestNanos(), stateNanos()), hasReason && !proposer.isSlow());
    }

    private void callRoll(long nowNanos) {
        long intervalNanos = Math.max(ROLL_CALL_NANOS, TURN_NANOS / Math.max(1, accounts));
        if (isLongBehind(nowNanos) && nowNanos - calledRollNanos >= intervalNanos && proposer.hasRoom()) {
            calledRollNanos = nowNanos;
            proposals.send(Liquidations.ROLL_CALL, 0);
        }
    }

    private boolean isLongBehind(long nowNanos) {
        return nowNanos - currentAtNanos > LONG_BEHIND_NANOS;
    }

    private void onNews(News news) {
        accounts = news.accounts;
        lookedNanos = news.timeNanos;
        distressed.prepareFor(accounts);
        watch.onNews(news);
        if (news.hasPrices()) {
            takers.onPrices(stepAtNanos);
        }
    }

    private void onChanged(int accountId) {
        watch.onChanged(accountId);
    }

    private void onLiquidated(int accountId) {
        DistressedAccount account = distressed.find(accountId);
        if (account != null && account.onLiquidated()) {
            awaitTurn(account);
        }
    }

    /** An account that has become urgent, or has grown, starts afresh, which ends any rest. */
    private void onDistress(Distress found) {
        DistressedAccount known = distressed.find(found.accountId());
        boolean isUrgent = found.urgent() || (known != null && known.urgent);
        if (known == null || known.urgent != isUrgent || ReviewQueue.hasGrown(known, found)) {
            forget(found.accountId());
            DistressedAccount account = distressed.add(found.accountId(), stepAtNanos);
            account.urgent = isUrgent;
            queueOf(account).add(account, found);
            awaitTurn(account);
        }
    }

    private void forget(int accountId) {
        DistressedAccount account = distressed.find(accountId);
        if (account != null) {
            takers.endWait(account);
            queueOf(account).remove(account);
            distressed.remove(account);
        }
    }

    /** In turn, so that an account that cannot be closed keeps no other waiting. Returns whether more may be due. */
    private boolean reviewSome(long nowNanos) {
        for (int left = REVIEWS_PER_STEP; left > 0 && messagesLeft > 0; left--) {
            turns = (turns + 1) % TURNS_PER_OTHER;
            DistressedAccount account = (turns == 0 ? others : urgent).nextDue(nowNanos);
            account = account != null ? account : (turns == 0 ? urgent : others).nextDue(nowNanos);
            if (account == null) {
                return false;
            }
            long unseenNanos = ahead.proposedNanos(account.id()) - lookedNanos;
            if (unseenNanos > 0) {
                account.postponeTo(nowNanos + Math.min(unseenNanos, LONGEST_POSTPONEMENT_NANOS));
                awaitTurn(account);
            } else {
                review(account, nowNanos);
            }
        }
        return true;
    }

    private void review(DistressedAccount account, long nowNanos) {
        Distress distress = watch.judgeNow(account.id());
        if (distress == null) {
            forget(account.id());
            return;
        }
        if (distress.urgent() != account.urgent) {
            queueOf(account).remove(account);
            account.urgent = distress.urgent();
            queueOf(account).add(account, distress);
        }
        if (isLongBehind(nowNanos) && ahead.mayBeUrgent(distress)) {
            distress.assumeTheWorst();
        }
        int share = Math.max(LEAST_SHARE, MESSAGES_PER_ROUND_TRIP / Math.max(1, urgent.size()));
        int messages = review.carryOut(account, distress, share, distressed.size(), nowNanos);
        messagesLeft -= messages;
        if (messages == 0 && isLongBehind(nowNanos)) {
            account.postponeTo(Math.min(account.dueAtNanos(), nowNanos + LONGEST_POSTPONEMENT_NANOS));
        }
        awaitTurn(account);
    }

    private void awaitTurn(DistressedAccount account) {
        queueOf(account).awaitTurn(account);
    }

    private ReviewQueue queueOf(DistressedAccount account) {
        return account.urgent ? urgent : others;
    }
}
