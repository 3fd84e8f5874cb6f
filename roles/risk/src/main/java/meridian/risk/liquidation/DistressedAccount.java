package meridian.risk.liquidation;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import meridian.core.Core;
import meridian.core.view.AccountView;
import meridian.core.view.PositionView;
import meridian.risk.liquidation.Ranking.BookSide;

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

    private final DeleveragingQueues deleveraging;
    private final int id;
    private final BitSet tried = new BitSet();
    private boolean triedSmall;
    private boolean progressed;
    private int rounds;
    private long dueAtNanos;
    private long restNanos = FIRST_REST_NANOS;
    private boolean underReview;
    private Proposal last;
    private long proposedAtNanos;

    DistressedAccount(DeleveragingQueues deleveraging, int id, long nowNanos) {
        this.deleveraging = deleveraging;
        this.id = id;
        this.dueAtNanos = nowNanos;
    }

    int id() {
        return id;
    }

    boolean due(long nowNanos) {
        return !underReview && nowNanos - dueAtNanos >= 0;
    }

    /** Returns the look that {@link #review} needs. The account is not due again before {@link #endReview}. */
    BiFunction<Core, OpenBooks, AccountState> beginReview(long nowNanos) {
        underReview = true;
        dueAtNanos = nowNanos + CHECK_NANOS;
        Proposal proposal = last;
        boolean mayDeleverage = proposal != null && proposal.counterparties().length == 0;
        Ranking ranking =
                mayDeleverage ? deleveraging.of(BookSide.opposing(proposal.instrumentId(), proposal.size())) : null;
        return (core, open) -> AccountState.look(core, open, id, proposal, ranking);
    }

    /** For when there was nothing to propose, or the proposal has been sent. */
    void endReview() {
        underReview = false;
    }

    /** Returns null if there is nothing to propose yet. */
    Proposal review(AccountState state, long nowNanos) {
        AccountView account = state.account();
        if (last != null) {
            if (account.liquidationCount() == last.liquidationCount()
                    && nowNanos - proposedAtNanos < IGNORED_AFTER_NANOS) {
                return null;
            }
            int instrumentId = last.instrumentId();
            long size = state.size(instrumentId);
            boolean sameSide = size != 0 && Long.signum(size) == Long.signum(last.size());
            if (sameSide && state.isUrgent() && last.counterparties().length == 0) {
                Ranking.Opponents opponents = state.opponents();
                if (opponents == null) {
                    deleveraging.order(BookSide.opposing(instrumentId, size));
                    return null;
                }
                if (opponents.outdated()) {
                    deleveraging.discard(opponents.ranking());
                }
                if (opponents.accountIds().length > 0) {
                    return propose(state, instrumentId, opponents.accountIds(), nowNanos);
                }
            }
            progressed |= Math.abs(size) < Math.abs(last.size());
            tried.set(instrumentId);
            last = null;
        }
        int next = nextPosition(state);
        // An account with an open order gets no rest. Without a new round, none of its positions would be named again.
        if (next == 0 && (progressed || account.openOrders() > 0)) {
            startRound();
            restNanos = FIRST_REST_NANOS;
            next = nextPosition(state);
        }
        if (next != 0 || account.openOrders() > 0) {
            return propose(state, next, NOBODY, nowNanos);
        }
        startRound();
        dueAtNanos = nowNanos + restNanos;
        restNanos = Math.min(2 * restNanos, state.isUrgent() ? FIRST_REST_NANOS : LONGEST_REST_NANOS);
        return null;
    }

    private void startRound() {
        rounds++;
        tried.clear();
        triedSmall = false;
        progressed = false;
    }

    private Proposal propose(AccountState state, int instrumentId, int[] counterparties, long nowNanos) {
        AccountView account = state.account();
        long maintenance = account.margin().maintenance();
        last = new Proposal(
                id, maintenance, instrumentId, state.size(instrumentId), account.liquidationCount(), counterparties);
        proposedAtNanos = nowNanos;
        return last;
    }

    /** The instrument of this round's next position, or 0. The small ones take turns at the round's last place. */
    private int nextPosition(AccountState state) {
        List<PositionView> positions = state.closable().stream()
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
