package meridian.risk.liquidation;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.core.view.AccountView;
import meridian.core.view.MarginView;
import meridian.core.view.PositionView;
import meridian.protocol.sbe.InstrumentStatus;

/**
 * Decides what to try next for an account below its maintenance margin. Its positions are taken in rounds, the largest
 * first, so that none can shield another. Each goes to the book, and then, if the account is still below half of that
 * margin, to the deleveraging queue. A round that closes nothing is followed by a longer and longer rest. With no position
 * to close, the proposal names instrument 0, and only cancels the account's orders.
 */
final class DistressedAccount {
    private static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long IGNORED_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FIRST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int[] NOBODY = {};
    /** A round has only one position below this share of the largest, so that dust on many books cannot draw it out. */
    private static final int SMALL_SHARE = 16;

    private final Core core;
    private final DeleveragingQueues deleveraging;
    private final int id;
    private final BitSet tried = new BitSet();
    private boolean triedSmall;
    private boolean progressed;
    private int rounds;
    private long dueAtNanos;
    private long restNanos = FIRST_REST_NANOS;
    private Proposal last;
    private long proposedAtNanos;

    DistressedAccount(Core core, DeleveragingQueues deleveraging, int id, long nowNanos) {
        this.core = core;
        this.deleveraging = deleveraging;
        this.id = id;
        this.dueAtNanos = nowNanos;
    }

    int id() {
        return id;
    }

    boolean due(long nowNanos) {
        return nowNanos - dueAtNanos >= 0;
    }

    /** Returns null if there is nothing to propose yet. */
    Proposal review(long nowNanos) {
        dueAtNanos = nowNanos + CHECK_NANOS;
        AccountView account = core.account(id);
        if (last != null) {
            if (account.liquidationCount() == last.liquidationCount()
                    && nowNanos - proposedAtNanos < IGNORED_AFTER_NANOS) {
                return null;
            }
            int instrumentId = last.instrumentId();
            long size = core.positionSize(id, instrumentId);
            if (size != 0 && isUrgent(account) && last.counterparties().length == 0) {
                int[] counterparties = deleveraging.firstOpposing(instrumentId, size);
                if (counterparties == null) {
                    return null;
                }
                if (counterparties.length > 0) {
                    return propose(account, instrumentId, counterparties, nowNanos);
                }
            }
            progressed |= Math.abs(size) < Math.abs(last.size());
            tried.set(instrumentId);
            last = null;
        }
        int next = nextPosition(account);
        // An account with an open order gets no rest. Without a new round, none of its positions would be named again.
        if (next == 0 && (progressed || account.openOrders() > 0)) {
            startRound();
            restNanos = FIRST_REST_NANOS;
            next = nextPosition(account);
        }
        if (next != 0 || account.openOrders() > 0) {
            return propose(account, next, NOBODY, nowNanos);
        }
        startRound();
        dueAtNanos = nowNanos + restNanos;
        restNanos = Math.min(2 * restNanos, isUrgent(account) ? FIRST_REST_NANOS : LONGEST_REST_NANOS);
        return null;
    }

    private void startRound() {
        rounds++;
        tried.clear();
        triedSmall = false;
        progressed = false;
    }

    private static boolean isUrgent(AccountView account) {
        MarginView margin = account.margin();
        return margin.equity() < (margin.maintenance() + account.positions().size() + 1) / 2;
    }

    private Proposal propose(AccountView account, int instrumentId, int[] counterparties, long nowNanos) {
        long size = core.positionSize(id, instrumentId);
        last = new Proposal(core.sequence(), id, instrumentId, size, account.liquidationCount(), counterparties);
        proposedAtNanos = nowNanos;
        return last;
    }

    /** The instrument of this round's next position, or 0. The small ones take turns at the round's last place. */
    private int nextPosition(AccountView account) {
        List<PositionView> positions = account.positions().stream()
                .filter(position -> position.size() != 0)
                .filter(position -> core.instrument(position.instrumentId()).status() == InstrumentStatus.Open)
                .sorted(Comparator.comparingLong(DistressedAccount::value).reversed())
                .toList();
        for (int place = 0; place < positions.size() && !triedSmall; place++) {
            if (value(positions.get(place)) < value(positions.get(0)) / SMALL_SHARE) {
                triedSmall = true;
                return positions
                        .get(place + Math.floorMod(rounds, positions.size() - place))
                        .instrumentId();
            }
            if (!tried.get(positions.get(place).instrumentId())) {
                return positions.get(place).instrumentId();
            }
        }
        return 0;
    }

    private static long value(PositionView position) {
        return Math.abs(position.cost() + position.unrealised());
    }
}
