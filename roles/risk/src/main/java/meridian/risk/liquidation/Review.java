package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import meridian.core.trading.Liquidations;
import org.agrona.collections.IntArrayList;

/**
 * Decides what to try next for an account below its maintenance margin. Its positions are taken in rounds, the largest
 * first, so that none can shield another. Each goes to the book and then to the backstop, and if the account is below half of that margin the same
 * proposal names counterparties, and as many positions follow at once as must go whole. With no position
 * to close, the proposal names instrument 0, and only cancels the account's orders.
 */
final class Review {
    /** A round has only one position below this share of the largest, so that dust on many books cannot draw it out. */
    private static final int SMALL_SHARE = 16;

    private static final Comparator<Position> LARGEST_FIRST = (one, other) -> one.value() != other.value()
            ? Long.compare(other.value(), one.value())
            : Integer.compare(one.instrumentId(), other.instrumentId());

    private final Holdings holdings;
    private final Takers takers;
    private final DeleveragingQueues deleveraging;
    private final Proposals proposals;

    // Of the review in hand.
    private final List<Position> closable = new ArrayList<>();
    private final BitSet tried = new BitSet();
    private final IntArrayList names = new IntArrayList();
    private DistressedAccount account;
    private Distress distress;
    private long nowNanos;

    Review(Holdings holdings, Takers takers, DeleveragingQueues deleveraging, Proposals proposals) {
        this.holdings = holdings;
        this.takers = takers;
        this.deleveraging = deleveraging;
        this.proposals = proposals;
    }

    /**
     * Proposes what is due now, which may be nothing, and returns how many messages that took.
     *
     * @param enoughMessages no further position is added to so many
     */
    int carryOut(DistressedAccount whose, Distress how, int enoughMessages, int accountsInDistress, long atNanos) {
        account = whose;
        distress = how;
        nowNanos = atNanos;
        boolean progressed = account.beginReview(holdings, nowNanos);
        account.listTried(tried);
        boolean hasOrders = holdings.hasOrders(account.id());
        Position largest = listClosable();
        Position next = nextPosition();
        // An account with an open order gets no rest. Without a new round, none of its positions would be named again.
        if (next == null && (progressed || hasOrders)) {
            account.startRoundAtOnce();
            tried.clear();
            next = nextPosition();
        }
        if (next == null && !hasOrders) {
            rest(largest, accountsInDistress);
            return 0;
        }
        account.awaitResult(nowNanos);
        if (next == null) {
            proposals.send(account.id(), holdings.liquidationCount(account.id()));
            return 1;
        }
        return propose(next, enoughMessages);
    }

    /** Lists them, the largest first. Returns the largest whose book allows a liquidation at all, or null. */
    private Position listClosable() {
        List<Position> positions = holdings.positions(account.id());
        positions.sort(LARGEST_FIRST);
        closable.clear();
        Position largest = null;
        for (int place = 0; place < positions.size(); place++) {
            Position position = positions.get(place);
            if (position.side().mayBeLiquidated) {
                largest = largest == null ? position : largest;
                if (canClose(position)) {
                    closable.add(position);
                }
            }
        }
        return largest;
    }

    /** Proposals that could close nothing would take others' turns. Asking for a ranking has one made, which takes
     * a while, so one is asked for as soon as the book cannot help. */
    private boolean canClose(Position position) {
        if (!distress.urgent() && position.side().depth == 0) {
            deleveraging.prepare(position, nowNanos);
        }
        boolean mayDeleverage = distress.urgent()
                && (deleveraging.against(position, nowNanos) != null || cannotWaitForRanking(position));
        return mayDeleverage || goesToBackstop(position) || takers.haveRoomFor(position);
    }

    private boolean goesToBackstop(Position position) {
        return position.side().hasBackstop && (distress.urgent() || account.hasWaited(nowNanos));
    }

    private boolean cannotWaitForRanking(Position position) {
        return distress.outOfDate() || deleveraging.isOverdue(position, nowNanos);
    }

    /** This round's next position, or null. The small ones take turns at the round's last place. */
    private Position nextPosition() {
        for (int place = 0; place < closable.size() && !account.hasTriedSmall(); place++) {
            if (closable.get(place).value() < closable.get(0).value() / SMALL_SHARE) {
                return closable.get(place + account.takeSmall(closable.size() - place));
            }
            if (!tried.get(closable.get(place).instrumentId())) {
                return closable.get(place);
            }
        }
        return null;
    }

    private void rest(Position largest, int accountsInDistress) {
        boolean forOrders = tried.isEmpty() && largest != null;
        if (forOrders && !Takers.waits(account)) {
            takers.await(account, largest, likelyToClose(largest, holdings.initialMargin(account.id())));
        }
        account.rest(distress.urgent(), forOrders, accountsInDistress, nowNanos);
    }

    /** Waiting for each result in turn, it would take seconds to close a few hundred positions. */
    private int propose(Position first, int enoughMessages) {
        long initialMargin = holdings.initialMargin(account.id());
        int messages = 0;
        long value = 0;
        for (Position next = first; next != null; ) {
            long likely = likelyToClose(next, initialMargin);
            takers.promise(account, next, likely, nowNanos);
            names.clear();
            long count = holdings.liquidationCount(account.id()) + messages;
            Ranking ranking = distress.urgent() ? nameCounterparties(next, likely, count) : null;
            if (!distress.urgent() && goesToBackstop(next)) {
                names.addInt(Liquidations.BACKSTOP);
            }
            messages += proposals.send(account.id(), next.instrumentId(), count, names, ranking);
            account.onTried(next);
            tried.set(next.instrumentId());
            value += next.value();
            boolean tooLittle =
                    distress.urgent() && distress.shareToClose(value, distress.margin().maintenance / 2.0, 0) == 1;
            next = tooLittle && messages < enoughMessages ? nextPosition() : null;
        }
        return messages;
    }

    /** The core goes a quarter of the way to initial margin, and closes enough to pay the penalty too. */
    private long likelyToClose(Position position, long initialMargin) {
        double penaltyRate = position.perpetual().terms().liquidationFeeBps() / 1e4;
        double wantedMargin = 0.75 * distress.margin().maintenance + 0.25 * initialMargin;
        double share = distress.shareToClose(position.value(), wantedMargin, penaltyRate);
        return (long) Math.ceil(Math.abs(position.size()) * share);
    }

    /** Returns the ranking that it has used, or null. */
    private Ranking nameCounterparties(Position position, long likely, long liquidationCount) {
        // The core deleverages only below half of maintenance.
        long maintenance = distress.margin().maintenance;
        long size = Math.abs(position.size());
        long least = (long) Math.ceil(size * distress.shareToClose(position.value(), maintenance / 2.0, 0));
        Ranking ranking = deleveraging.against(position, nowNanos);
        boolean lastChance = ranking == null ? cannotWaitForRanking(position) : distress.isDire();
        if (ranking != null) {
            ranking.beginProposal(account.id(), liquidationCount, nowNanos);
            ranking.take(size, least, likely, !lastChance, names);
        }
        if (lastChance && (names.size() < Ranking.MOST_NAMES || distress.outOfDate())) {
            addLargestHolders(position.perpetual().holdersToClose(Long.signum(position.size()) * least));
        }
        return ranking;
    }

    /** Those named may have gone, or be dust. The core finds this many others, as they are by then. */
    private void addLargestHolders(int holders) {
        int furtherMessages = Math.max(0, holders - 1) / Liquidations.MOST_LARGEST_HOLDERS;
        for (int left = 1 + furtherMessages * Ranking.NAMES_PER_MESSAGE; left > 0; left--) {
            names.addInt(Liquidations.LARGEST_HOLDERS);
        }
    }
}
