package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.core.trading.Liquidations;

/**
 * Decides what to try next for an account below its maintenance margin. Its positions are taken in rounds, the largest
 * first, so that none can shield another. Each goes to the book, and if the account is below half of that margin the same
 * proposal names counterparties, and as many positions follow at once as must go whole. A round that closes nothing is followed by a longer and longer rest. With no position
 * to close, the proposal names instrument 0, and only cancels the account's orders.
 */
final class DistressedAccount {
    /** The later messages of a proposal are sequenced within about this time of the first. */
    private static final long SOONEST_RESULT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    static final long IGNORED_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FIRST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long URGENT_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Accounts that wait for an order near the mark share 10,000 reviews a second. */
    private static final long WATCH_NANOS_PER_ACCOUNT = 100_000;

    private static final int[] NOBODY = {};
    /** A round has only one position below this share of the largest, so that dust on many books cannot draw it out. */
    private static final int SMALL_SHARE = 16;

    private static final Comparator<Position> LARGEST_FIRST =
            Comparator.comparingLong(Position::value).reversed().thenComparingInt(Position::instrumentId);

    private final Holdings holdings;
    private final Takers takers;
    private final DeleveragingQueues deleveraging;
    private final int id;
    private final BitSet tried = new BitSet();
    private boolean triedSmall;
    private boolean progressed;
    private int rounds;
    private long dueAtNanos;
    private long restNanos = FIRST_REST_NANOS;
    private long progressedAtNanos;
    private boolean restsForOrders;
    private boolean waitsAtBook;
    private List<Proposal> last = List.of();
    private long proposedAtNanos;

    DistressedAccount(Holdings holdings, Takers takers, DeleveragingQueues deleveraging, int id, long nowNanos) {
        this.holdings = holdings;
        this.takers = takers;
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
    boolean onOrders(long nowNanos) {
        waitsAtBook = false;
        if (restsForOrders) {
            dueAtNanos = nowNanos;
        }
        return restsForOrders;
    }

    /** The core has acted on a proposal for it. Returns whether it was waiting for that. */
    boolean onLiquidated() {
        if (!last.isEmpty()) {
            dueAtNanos = proposedAtNanos + SOONEST_RESULT_NANOS;
        }
        return !last.isEmpty();
    }

    /**
     * Returns what to propose now, in order, which may be nothing.
     *
     * @param enoughMessages no further position is added to so many
     */
    List<Proposal> review(Distress distress, int enoughMessages, int accountsInDistress, long nowNanos) {
        restsForOrders = false;
        noteProgress(nowNanos);
        List<Position> positions = holdings.positions(id);
        positions.sort(LARGEST_FIRST);
        Position largest = largestThatMayGo(positions);
        positions.removeIf(position -> !canClose(distress, position, nowNanos));
        Position next = nextPosition(positions);
        // An account with an open order gets no rest. Without a new round, none of its positions would be named again.
        if (next == null && (progressed || holdings.hasOrders(id))) {
            startRound();
            restNanos = FIRST_REST_NANOS;
            next = nextPosition(positions);
        }
        if (next != null || holdings.hasOrders(id)) {
            proposedAtNanos = nowNanos;
            dueAtNanos = nowNanos + IGNORED_AFTER_NANOS;
            last = next == null
                    ? List.of(new Proposal(id, 0, 0, holdings.liquidationCount(id), NOBODY))
                    : propose(distress, next, positions, enoughMessages, nowNanos);
            return last;
        }
        if (tried.isEmpty() && largest != null) {
            awaitOrders(distress, largest);
        }
        dueAtNanos = nowNanos + nextRestNanos(distress, accountsInDistress);
        startRound();
        return List.of();
    }

    private void noteProgress(long nowNanos) {
        for (Proposal made : last) {
            progressed |= Math.abs(holdings.size(id, made.instrumentId())) < Math.abs(made.size());
            progressedAtNanos = progressed ? nowNanos : progressedAtNanos;
        }
        last = List.of();
    }

    private static Position largestThatMayGo(List<Position> largestFirst) {
        for (int place = 0; place < largestFirst.size(); place++) {
            if (largestFirst.get(place).side().mayBeLiquidated()) {
                return largestFirst.get(place);
            }
        }
        return null;
    }

    private void awaitOrders(Distress distress, Position position) {
        if (!waitsAtBook) {
            takers.await(this, position, likelyToClose(distress, position));
        }
        restsForOrders = waitsAtBook = true;
    }

    /** The core goes a quarter of the way to initial margin, and closes enough to pay the penalty too. */
    private long likelyToClose(Distress distress, Position position) {
        double penaltyRate = position.perpetual().terms().liquidationFeeBps() / 1e4;
        double wantedMargin = 0.75 * distress.margin().maintenance + 0.25 * holdings.initialMargin(id);
        double share = distress.shareToClose(position.value(), wantedMargin, penaltyRate);
        return (long) Math.ceil(Math.abs(position.size()) * share);
    }

    /** Only a round that proposed something has cost the other replicas anything. */
    private long nextRestNanos(Distress distress, int accountsInDistress) {
        if (distress.urgent()) {
            restNanos = FIRST_REST_NANOS;
            return URGENT_REST_NANOS;
        }
        if (tried.isEmpty()) {
            return Math.min(LONGEST_REST_NANOS, URGENT_REST_NANOS + accountsInDistress * WATCH_NANOS_PER_ACCOUNT);
        }
        long nanos = restNanos;
        restNanos = Math.min(2 * restNanos, LONGEST_REST_NANOS);
        return nanos;
    }

    /** Waiting for each result in turn, it would take seconds to close a few hundred positions. */
    private List<Proposal> propose(
            Distress distress, Position first, List<Position> positions, int enoughMessages, long nowNanos) {
        List<Proposal> proposals = new ArrayList<>(1);
        int messages = 0;
        long value = 0;
        for (Position next = first; next != null; ) {
            long likely = likelyToClose(distress, next);
            takers.promise(this, next, likely, nowNanos);
            Proposal proposal = new Proposal(
                    id,
                    next.instrumentId(),
                    next.size(),
                    holdings.liquidationCount(id) + messages,
                    counterparties(distress, next, likely, nowNanos));
            proposals.add(proposal);
            tried.set(next.instrumentId());
            messages += proposal.messages();
            value += next.value();
            boolean tooLittle =
                    distress.urgent() && distress.shareToClose(value, distress.margin().maintenance / 2.0, 0) == 1;
            next = tooLittle && messages < enoughMessages ? nextPosition(positions) : null;
        }
        return proposals;
    }

    /** Proposals that could close nothing would take others' turns. Asking for a ranking has one made, which takes
     * a while, so one is asked for as soon as the book cannot help. */
    private boolean canClose(Distress distress, Position position, long nowNanos) {
        if (!position.side().mayBeLiquidated()) {
            return false;
        }
        if (!distress.urgent() && position.side().depth() == 0) {
            deleveraging.prepare(position, nowNanos);
        }
        boolean mayDeleverage = distress.urgent()
                && (deleveraging.against(position, nowNanos) != null
                        || cannotWaitForRanking(distress, position, nowNanos));
        return mayDeleverage || takers.haveRoomFor(position);
    }

    private boolean cannotWaitForRanking(Distress distress, Position position, long nowNanos) {
        return distress.outOfDate() || deleveraging.isOverdue(position, nowNanos);
    }

    private int[] counterparties(Distress distress, Position position, long likely, long nowNanos) {
        if (!distress.urgent()) {
            return NOBODY;
        }
        // The core deleverages only below half of maintenance.
        long maintenance = distress.margin().maintenance;
        long size = Math.abs(position.size());
        long least = (long) Math.ceil(size * distress.shareToClose(position.value(), maintenance / 2.0, 0));
        Ranking ranking = deleveraging.against(position, nowNanos);
        boolean lastChance = ranking == null ? cannotWaitForRanking(distress, position, nowNanos) : distress.isDire();
        int[] names = ranking == null ? NOBODY : ranking.take(size, least, likely, !lastChance);
        if (!lastChance || names.length == Ranking.MOST_NAMES && !distress.outOfDate()) {
            return names;
        }
        return thenLargestHolders(names, position.perpetual().holdersToClose(Long.signum(position.size()) * least));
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
    private Position nextPosition(List<Position> largestFirst) {
        for (int place = 0; place < largestFirst.size() && !triedSmall; place++) {
            if (largestFirst.get(place).value() < largestFirst.get(0).value() / SMALL_SHARE) {
                triedSmall = true;
                return largestFirst.get(place + Math.floorMod(rounds, largestFirst.size() - place));
            }
            if (!tried.get(largestFirst.get(place).instrumentId())) {
                return largestFirst.get(place);
            }
        }
        return null;
    }
}
