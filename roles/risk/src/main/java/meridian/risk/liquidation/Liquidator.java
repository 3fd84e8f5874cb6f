package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import meridian.core.Core;
import meridian.platform.Admin;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.replica.ReplicaContext;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds accounts below their maintenance margin and proposes their liquidation. The core judges each proposal afresh,
 * so one that is late or made twice does no harm, and risk replicas need not know of each other.
 *
 * <p>It reads the core only through looks: in each step one slice of the {@link Scan}, one of a ranking, and a few accounts. Their
 * answers are certified, which matters because the core cannot check the ranking of counterparties.
 */
public final class Liquidator {
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final int REVIEWS_PER_STEP = 32;
    /** Being looked at, or waiting for their proposal's turn. */
    private static final int MOST_UNDER_REVIEW = 128;

    /** At most 2,000 a second: under 1% of peak traffic, however many accounts a crash puts under water at once. */
    private static final int PROPOSALS_PER_STEP = 4;

    private record Unsent(DistressedAccount account, Proposal proposal, long turn) {}

    private final Proposer proposer;
    private final Looks looks;
    private final Scan scan;
    private final DeleveragingQueues deleveraging;
    private final ReviewQueue distressed = new ReviewQueue();
    private final Queue<Unsent> unsent = new PriorityQueue<>(Comparator.comparingInt(
                    (Unsent next) -> -ReviewQueue.classOf(next.proposal().maintenance()))
            .thenComparingLong(Unsent::turn));
    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + LiquidateEncoder.BLOCK_LENGTH]);
    private final LiquidateEncoder liquidate =
            new LiquidateEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private final AtomicLong proposed = new AtomicLong();
    private final AtomicLong distressedCount = new AtomicLong();
    private long stepAtNanos;
    private long scanRestsUntilNanos;
    private int underReview;
    private int proposalsLeft;
    private long turns;

    public Liquidator(ReplicaContext replica) {
        this(Proposer.of(replica), replica.node().clock().nanoTime());
        Admin admin = replica.node().admin();
        admin.counter("liquidations_proposed", "Liquidations proposed by this replica", proposed::get);
        admin.gauge("accounts_distressed", "Accounts below their maintenance margin", distressedCount::get);
    }

    public Liquidator(Proposer proposer, long nowNanos) {
        this.proposer = proposer;
        looks = new Looks(proposer);
        scan = new Scan(nowNanos);
        deleveraging = new DeleveragingQueues(looks);
        stepAtNanos = nowNanos;
        scanRestsUntilNanos = nowNanos;
    }

    /** Returns the proposals sent. Looking does not count as work, so that an idle replica sleeps between steps. */
    public int poll(long nowNanos) {
        if (!proposer.current()) {
            return 0;
        }
        if (nowNanos - stepAtNanos >= STEP_NANOS) {
            stepAtNanos = nowNanos;
            proposalsLeft = PROPOSALS_PER_STEP;
            if (looks.hasRoom()) {
                step(nowNanos);
            }
            distressedCount.lazySet(distressed.size());
        }
        return send();
    }

    /** How long it can do without a poll. */
    public long idleNanos() {
        return distressed.isEmpty() ? Math.max(STEP_NANOS, scanRestsUntilNanos - stepAtNanos) : STEP_NANOS;
    }

    private void step(long nowNanos) {
        if (nowNanos - scanRestsUntilNanos >= 0) {
            boolean anyDistressed = !distressed.isEmpty();
            looks.ask(core -> scan.next(core, nowNanos, anyDistressed), this::onSlice);
        }
        deleveraging.step(nowNanos);
        if (proposer.hasRoom()) {
            beginReviews(nowNanos);
        }
    }

    private void onSlice(Scan.Slice slice) {
        scanRestsUntilNanos = slice.restUntilNanos();
        for (Scan.Found found : slice.distressed()) {
            if (!distressed.lacks(found.accountId(), found.maintenance())) {
                continue;
            }
            DistressedAccount account = new DistressedAccount(deleveraging, found.accountId(), stepAtNanos);
            distressed.add(account, found.maintenance());
            if (found.state() != null && unsent.size() < PROPOSALS_PER_STEP && proposer.hasRoom()) {
                underReview++;
                account.beginReview(stepAtNanos);
                review(account, found.state());
            }
        }
    }

    /** In turn, so that an account that cannot be closed keeps no other waiting. */
    private void beginReviews(long nowNanos) {
        List<DistressedAccount> accounts = new ArrayList<>();
        List<BiFunction<Core, OpenBooks, AccountState>> accountLooks = new ArrayList<>();
        for (int left = Math.min(REVIEWS_PER_STEP, distressed.size());
                left > 0 && underReview < MOST_UNDER_REVIEW;
                left--) {
            DistressedAccount account = distressed.take();
            distressed.putBack(account);
            if (account.due(nowNanos)) {
                underReview++;
                accounts.add(account);
                accountLooks.add(account.beginReview(nowNanos));
            }
        }
        if (!accounts.isEmpty()) {
            looks.ask(core -> lookAtAll(core, accountLooks), states -> {
                for (int i = 0; i < accounts.size(); i++) {
                    review(accounts.get(i), states.get(i));
                }
            });
        }
    }

    private static List<AccountState> lookAtAll(
            Core core, List<BiFunction<Core, OpenBooks, AccountState>> accountLooks) {
        OpenBooks open = new OpenBooks(core);
        return accountLooks.stream().map(look -> look.apply(core, open)).toList();
    }

    private void review(DistressedAccount account, AccountState state) {
        Proposal proposal = state == null ? null : account.review(state, stepAtNanos);
        if (proposal != null) {
            unsent.add(new Unsent(account, proposal, turns++));
            return;
        }
        endReview(account);
        if (state == null) {
            distressed.remove(account);
        }
    }

    private void endReview(DistressedAccount account) {
        account.endReview();
        underReview--;
    }

    private int send() {
        int sent = 0;
        for (; proposalsLeft > 0 && !unsent.isEmpty(); proposalsLeft--, sent++) {
            Unsent next = unsent.remove();
            endReview(next.account());
            Proposal proposal = next.proposal();
            liquidate
                    .accountId(proposal.accountId())
                    .instrumentId((short) proposal.instrumentId())
                    .liquidationCount(proposal.liquidationCount());
            int[] counterparties = proposal.counterparties();
            for (int place = 0; place < LiquidateEncoder.counterpartiesLength(); place++) {
                liquidate.counterparties(place, place < counterparties.length ? counterparties[place] : 0);
            }
            proposer.propose(message);
            proposed.incrementAndGet();
        }
        return sent;
    }
}
