package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.core.Core;
import meridian.platform.Admin;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.replica.ReplicaContext;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds accounts below their maintenance margin and proposes their liquidation. The core judges each proposal afresh,
 * so one that is late or made twice does no harm, and risk replicas need not know of each other.
 */
public final class Liquidator {
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int ACCOUNTS_PER_STEP = 512;
    private static final int REVIEWS_PER_STEP = 32;

    /** At most 2,000 a second: under 1% of peak traffic, however many accounts a crash puts under water at once. */
    private static final int PROPOSALS_PER_STEP = 4;

    private final Proposer proposer;
    private final Core core;
    private final DeleveragingQueues deleveraging;
    private final PassSchedule passes;
    private final ReviewQueue distressed = new ReviewQueue();
    private final Queue<Proposal> uncertified = new ArrayDeque<>();
    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + LiquidateEncoder.BLOCK_LENGTH]);
    private final LiquidateEncoder liquidate =
            new LiquidateEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private final AtomicLong proposed = new AtomicLong();
    private final AtomicLong distressedCount = new AtomicLong();
    private long stepAtNanos;
    private int nextAccountId = 1;

    public Liquidator(ReplicaContext replica) {
        this(replica.core(), Proposer.of(replica), replica.node().clock().nanoTime());
        Admin admin = replica.node().admin();
        admin.counter("liquidations_proposed", "Liquidations proposed by this replica", proposed::get);
        admin.gauge("accounts_distressed", "Accounts below their maintenance margin", distressedCount::get);
    }

    public Liquidator(Core core, Proposer proposer, long nowNanos) {
        this.core = core;
        this.proposer = proposer;
        deleveraging = new DeleveragingQueues(core);
        stepAtNanos = nowNanos;
        passes = new PassSchedule(core::markPrice, nowNanos);
    }

    /** Returns the proposals sent. Scanning does not count as work, so that an idle replica sleeps between steps. */
    public int poll(long nowNanos) {
        if (nowNanos - stepAtNanos < STEP_NANOS || !proposer.current()) {
            return 0;
        }
        stepAtNanos = nowNanos;
        int sent = sendCertified();
        scan(nowNanos);
        deleveraging.step(nowNanos);
        if (proposer.hasRoom()) {
            review(nowNanos);
        }
        distressedCount.lazySet(distressed.size());
        return sent;
    }

    private void scan(long nowNanos) {
        int last = Math.min(nextAccountId + ACCOUNTS_PER_STEP - 1, core.highestAccountId());
        for (; nextAccountId <= last; nextAccountId++) {
            if (core.belowMaintenance(nextAccountId)) {
                long maintenance = core.margin(nextAccountId).maintenance();
                if (distressed.lacks(nextAccountId, maintenance)) {
                    distressed.add(new DistressedAccount(core, deleveraging, nextAccountId, nowNanos), maintenance);
                }
            }
        }
        if (nextAccountId > core.highestAccountId()
                && passes.begins(nowNanos, core.sequence(), !distressed.isEmpty())) {
            nextAccountId = 1;
        }
    }

    /** In turn, so that an account that cannot be closed keeps no other waiting. */
    private void review(long nowNanos) {
        int proposals = 0;
        for (int left = Math.min(REVIEWS_PER_STEP, distressed.size());
                left > 0 && proposals < PROPOSALS_PER_STEP;
                left--) {
            DistressedAccount account = distressed.take();
            if (account.due(nowNanos)) {
                if (!core.belowMaintenance(account.id())) {
                    continue;
                }
                Proposal proposal = account.review(nowNanos);
                if (proposal != null) {
                    uncertified.add(proposal);
                    proposals++;
                }
            }
            distressed.putBack(account);
        }
    }

    /** The core cannot check the ranking of counterparties, so a diverged replica must not get to send one. */
    private int sendCertified() {
        int sent = 0;
        while (sent < PROPOSALS_PER_STEP
                && !uncertified.isEmpty()
                && uncertified.peek().sequence() <= proposer.certified()) {
            Proposal proposal = uncertified.remove();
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
            sent++;
        }
        return sent;
    }
}
