package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.core.trading.Liquidations;
import meridian.core.view.AccountView;
import meridian.core.view.MarginView;
import meridian.core.view.PositionView;
import meridian.risk.liquidation.Ranking.BookSide;

/**
 * Decides what to try next for an account below its maintenance margin. Its positions are taken in rounds, the largest
 * first, so that none can shield another. Each goes to the book, and if the account is below half of that margin the same
 * proposal names counterparties, and as many positions follow at once as must go whole. A round that closes nothing is followed by a longer and longer rest. With no position
 * to close, the proposal names instrument 0, and only cancels the account's orders.
 *
 * <p>From {@link #beginReview} to {@link #endReview} it belongs to the look, and otherwise to the role's thread.
 */
final class DistressedAccount {
    private static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** A replica that is behind would not see a result sooner, and has little time for looks. */
    private static final long CHECK_WHILE_BEHIND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long IGNORED_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FIRST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long URGENT_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Accounts that wait for an order near the mark share 10,000 reviews a second. */
    private static final long WATCH_NANOS_PER_ACCOUNT = 100_000;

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
    private long watchNanos;
    private long progressedAtNanos;
    /** Null unless it rests because this side has no order for its largest position. */
    private BookSide emptySide;

    private boolean waitsForBook;
    private boolean underReview;
    private int enoughMessages;
    private List<Proposal> last = List.of();
    private long proposedAtNanos;

    DistressedAccount(DeleveragingQueues deleveraging, int id, long nowNanos) {
        this.deleveraging = deleveraging;
        this.id = id;
        this.dueAtNanos = nowNanos;
        this.progressedAtNanos = nowNanos;
    }

    int id() {
        return id;
    }

    long dueAtNanos() {
        return dueAtNanos;
    }

    /** When it was found, or last had something closed. */
    long progressedAtNanos() {
        return progressedAtNanos;
    }

    /** Its book has orders again. Returns whether that has ended a rest. */
    boolean wake(long nowNanos) {
        waitsForBook = false;
        boolean woken = !underReview && emptySide != null;
        if (woken) {
            dueAtNanos = nowNanos;
        }
        return woken;
    }

    boolean isUnderReview() {
        return underReview;
    }

    /** The account is not due again before {@link #endReview}. No further position is added to so many messages. */
    void beginReview(long nowNanos, int messages, boolean current, int accountsInDistress) {
        watchNanos = Math.min(LONGEST_REST_NANOS, URGENT_REST_NANOS + accountsInDistress * WATCH_NANOS_PER_ACCOUNT);
        enoughMessages = messages;
        underReview = true;
        dueAtNanos = nowNanos + (current ? CHECK_NANOS : CHECK_WHILE_BEHIND_NANOS);
    }

    /** For when there was nothing to propose, or the proposal has been sent. */
    void endReview(EmptyBooks emptyBooks) {
        underReview = false;
        if (emptySide != null && !waitsForBook) {
            waitsForBook = true;
            emptyBooks.add(this, emptySide);
        }
    }

    /** For a look. Returns what to propose now, in order, which may be nothing. */
    List<Proposal> review(Core core, Distress distress, long nowNanos) {
        AccountView account = core.account(id);
        emptySide = null;
        if (!last.isEmpty()) {
            if (account.liquidationCount() == last.get(0).liquidationCount()
                    && nowNanos - proposedAtNanos < IGNORED_AFTER_NANOS) {
                return List.of();
            }
            for (Proposal made : last) {
                progressed |= Math.abs(core.positionSize(id, made.instrumentId())) < Math.abs(made.size());
            }
            last = List.of();
            progressedAtNanos = progressed ? nowNanos : progressedAtNanos;
        }
        List<PositionView> positions = account.positions().stream()
                .filter(position -> canClose(core, distress, position, nowNanos))
                .sorted(Comparator.comparingLong(DistressedAccount::value).reversed())
                .toList();
        PositionView next = nextPosition(positions);
        // An account with an open order gets no rest. Without a new round, none of its positions would be named again.
        if (next == null && (progressed || account.openOrders() > 0)) {
            startRound();
            restNanos = FIRST_REST_NANOS;
            next = nextPosition(positions);
        }
        if (next != null || account.openOrders() > 0) {
            proposedAtNanos = nowNanos;
            last = next == null
                    ? List.of(new Proposal(id, 0, 0, account.liquidationCount(), NOBODY))
                    : propose(core, distress, account.liquidationCount(), next, positions, nowNanos);
            return last;
        }
        emptySide = tried.isEmpty() ? sideWithoutOrders(core, account.positions()) : null;
        dueAtNanos = nowNanos + nextRestNanos(distress);
        startRound();
        return List.of();
    }

    private static BookSide sideWithoutOrders(Core core, List<PositionView> positions) {
        return positions.stream()
                .filter(position -> core.allowsLiquidating(position.instrumentId(), position.size()))
                .max(Comparator.comparingLong(DistressedAccount::value))
                .map(position -> BookSide.opposing(position.instrumentId(), position.size()))
                .orElse(null);
    }

    /** Only a round that proposed something has cost the other replicas anything. */
    private long nextRestNanos(Distress distress) {
        if (distress.urgent()) {
            restNanos = FIRST_REST_NANOS;
            return URGENT_REST_NANOS;
        }
        if (tried.isEmpty()) {
            return watchNanos;
        }
        long nanos = restNanos;
        restNanos = Math.min(2 * restNanos, LONGEST_REST_NANOS);
        return nanos;
    }

    /** Waiting for each result in turn, it would take seconds to close a few hundred positions. */
    private List<Proposal> propose(
            Core core, Distress distress, long count, PositionView first, List<PositionView> positions, long nowNanos) {
        List<Proposal> proposals = new ArrayList<>();
        int messages = 0;
        long value = 0;
        for (PositionView next = first; next != null; ) {
            Proposal proposal = new Proposal(
                    id,
                    next.instrumentId(),
                    next.size(),
                    count + messages,
                    counterparties(core, distress, next, nowNanos));
            proposals.add(proposal);
            tried.set(next.instrumentId());
            messages += proposal.messages();
            value += value(next);
            boolean tooLittle = distress.urgent()
                    && distress.shareToClose(value, distress.margin().maintenance() / 2.0, 0) == 1;
            next = tooLittle && messages < enoughMessages ? nextPosition(positions) : null;
        }
        return proposals;
    }

    /** Proposals that could close nothing would take others' turns. Asking for a ranking has one made, which can take
     * a second, so one is asked for as soon as the book cannot help. */
    private boolean canClose(Core core, Distress distress, PositionView position, long nowNanos) {
        if (!core.allowsLiquidating(position.instrumentId(), position.size())) {
            return false;
        }
        boolean onBook = core.hasOrdersForLiquidating(position.instrumentId(), position.size());
        boolean ranked = (distress.urgent() || !onBook) && deleveraging.against(position, nowNanos) != null;
        return onBook || distress.urgent() && (ranked || cannotWaitForRanking(distress, position, nowNanos));
    }

    private boolean cannotWaitForRanking(Distress distress, PositionView position, long nowNanos) {
        return distress.outOfDate() || deleveraging.isOverdue(position, nowNanos);
    }

    private int[] counterparties(Core core, Distress distress, PositionView position, long nowNanos) {
        if (!distress.urgent()) {
            return NOBODY;
        }
        // The core deleverages only below half of maintenance, but then goes a quarter of the way to initial margin.
        MarginView margin = distress.margin();
        long size = Math.abs(position.size());
        long least = (long) Math.ceil(size * distress.shareToClose(value(position), margin.maintenance() / 2.0, 0));
        Ranking ranking = deleveraging.against(position, nowNanos);
        double penaltyRate = ranking == null ? 0 : ranking.penaltyRate(core);
        double wantedMargin = 0.75 * margin.maintenance() + 0.25 * margin.initial();
        long most = (long) Math.ceil(size * distress.shareToClose(value(position), wantedMargin, penaltyRate));
        boolean lastChance = ranking == null ? cannotWaitForRanking(distress, position, nowNanos) : distress.isDire();
        int[] names = ranking == null ? NOBODY : ranking.take(core, size, least, most, !lastChance);
        if (!lastChance || names.length == Ranking.MOST_NAMES && !distress.outOfDate()) {
            return names;
        }
        return thenLargestHolders(
                names, core.holdersToClose(position.instrumentId(), Long.signum(position.size()) * least));
    }

    /** Those named may have gone, or be dust. The core finds this many others, as they are by then. */
    private static int[] thenLargestHolders(int[] names, int holders) {
        int furtherMessages = Math.max(0, holders - 1) / Liquidations.MOST_LARGEST_HOLDERS;
        int[] all = Arrays.copyOf(names, names.length + 1 + furtherMessages * Ranking.NAMES_PER_MESSAGE);
        Arrays.fill(all, names.length, all.length, Liquidations.LARGEST_HOLDERS);
        return all;
    }

    private void startRound() {
        rounds++;
        tried.clear();
        triedSmall = false;
        progressed = false;
    }

    /** This round's next position, or null. The small ones take turns at the round's last place. */
    private PositionView nextPosition(List<PositionView> largestFirst) {
        for (int place = 0; place < largestFirst.size() && !triedSmall; place++) {
            if (value(largestFirst.get(place)) < value(largestFirst.get(0)) / SMALL_SHARE) {
                triedSmall = true;
                return largestFirst.get(place + Math.floorMod(rounds, largestFirst.size() - place));
            }
            if (!tried.get(largestFirst.get(place).instrumentId())) {
                return largestFirst.get(place);
            }
        }
        return null;
    }

    private static long value(PositionView position) {
        return Math.max(1, Math.abs(position.cost() + position.unrealised()));
    }
}
