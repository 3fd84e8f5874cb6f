package meridian.core.trading;

import meridian.core.state.Account;
import meridian.core.state.Backstops;
import meridian.core.state.BookSide;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.Position;
import meridian.core.state.State;
import meridian.protocol.sbe.InstrumentStatus;

/** How much the accounts of the backstop can take over. They must pass all that an opening order would have to. */
public final class BackstopRoom {
    private static final long NEVER = -1;

    final Account taker;
    final Position position;

    private final State state;
    private final Backstops backstops;
    private final MarginChoices choices;
    private final Margin margin;
    private long maxNotional;

    /** Whether the account in hand is the fund's, whose cap only holds if no fall can bankrupt it. */
    private boolean paysInFull;

    // For a risk replica, which asks about every book between the same two records.
    private long valuedAtSequence = -1;
    private long fundsBeyondPositions;

    public BackstopRoom(State state, Margin margin) {
        this.state = state;
        this.backstops = state.backstops;
        this.choices = state.choices;
        this.margin = margin;
        this.taker = new Account(state.accounts);
        this.position = new Position(state.positions);
    }

    /** For a risk replica. It changes nothing and visits no firm's positions, so it may say yes wrongly. */
    public boolean mayHaveAny(BookSide side) {
        Instrument perpetual = side.instrument;
        long least = perpetual.quantityFor(perpetual.minNotional(), perpetual.referencePrice()) + perpetual.lotSize();
        for (int row = Backstops.FUND_ROW; row <= backstops.highestRow(); row++) {
            long cost = pickUp(row, perpetual) ? cost(side, least) : NEVER;
            if (cost != NEVER && margin.mayMeetInitial(taker, cost) && (!paysInFull || mayPayInFull(side, least))) {
                return isOpen(perpetual);
            }
        }
        return false;
    }

    boolean isOpen(Instrument perpetual) {
        long nowNanos = state.venue.nowNanos();
        return perpetual.trustsIndex(nowNanos)
                && perpetual.isFedSafely(nowNanos)
                && perpetual.status() != InstrumentStatus.Delisted
                && state.riskWatch.isCurrent()
                && state.storage.disksAreAmple();
    }

    /** Returns whether that row has an account which may open a position on this book. */
    boolean pickUp(int row, Instrument perpetual) {
        if (!taker.find(backstops.account(row))
                || taker.isBlocked()
                || choices.poolOf(taker, perpetual.id()) != MarginChoices.CROSS
                || margin.isUnpriced(taker.id())) {
            return false;
        }
        maxNotional = row == Backstops.FUND_ROW ? Long.MAX_VALUE : backstops.limit(row);
        paysInFull = row == Backstops.FUND_ROW && state.version.active() >= 7;
        position.find(taker.id(), perpetual.id());
        return true;
    }

    /** Of the account in hand. It may be 0. */
    long share(BookSide side, long price, long wanted) {
        Instrument perpetual = side.instrument;
        long quantity = wanted;
        while (!canTake(side, quantity)) {
            quantity = quantity / 2 / perpetual.lotSize() * perpetual.lotSize();
            if (quantity == 0 || perpetual.down(price, quantity) < perpetual.minNotional()) {
                return 0;
            }
        }
        return quantity;
    }

    private boolean canTake(BookSide side, long quantity) {
        long cost = cost(side, quantity);
        return cost != NEVER
                && margin.meetsInitial(taker, cost)
                && (!paysInFull || fullCost(side, quantity) <= beyondPositions());
    }

    private boolean mayPayInFull(BookSide side, long quantity) {
        if (valuedAtSequence != state.venue.lastSequence()) {
            valuedAtSequence = state.venue.lastSequence();
            fundsBeyondPositions = beyondPositions();
        }
        return fullCost(side, quantity) <= fundsBeyondPositions;
    }

    /** Its equity less the whole value of its positions. */
    private long beyondPositions() {
        Totals exact = margin.exact(taker.id());
        return exact.equity() - exact.gross();
    }

    private long fullCost(BookSide side, long quantity) {
        Instrument perpetual = side.instrument;
        long mark = perpetual.referencePrice();
        return perpetual.up(mark, position.exposure(side) + quantity)
                - perpetual.up(mark, Math.abs(position.size()))
                + perpetual.slack();
    }

    /** The equity above its initial margin that it needs, unless a limit forbids that much. */
    private long cost(BookSide side, long quantity) {
        Instrument perpetual = side.instrument;
        long reach = position.exposure(side) + quantity;
        // No payment covers all that a short position can lose.
        boolean couldEndShort = side.sells() == 1 && position.open(side) + quantity > position.opposite(side);
        if ((paysInFull && couldEndShort)
                || reach > choices.mostExposure(taker, perpetual)
                || perpetual.up(perpetual.referencePrice(), reach) > maxNotional) {
            return NEVER;
        }
        long before = position.exposure();
        int chosenBps = taker.choosesMargin() ? choices.chosenBps(choices.rowOf(taker.id(), perpetual.id())) : 0;
        return perpetual.slack() + MarginRates.moreInitial(perpetual, before, Math.max(before, reach), chosenBps);
    }
}
