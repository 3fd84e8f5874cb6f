package meridian.core.view;

import static meridian.core.store.Table.NONE;

import meridian.core.state.Account;
import meridian.core.state.Arithmetic;
import meridian.core.state.BookSide;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.TouchedAccounts;
import meridian.core.store.Numbers;
import meridian.core.store.Places;
import meridian.core.trading.BackstopRoom;
import meridian.core.trading.Margin;
import meridian.protocol.sbe.DiskLevel;

/**
 * Keeps somebody's copy of all margins up to date, at a cost that follows the trading. It first reads every account, and does
 * that again if it is left for so long that it has missed a change. It belongs to the core's thread, and so does its visitor, which
 * hears of changes as records are applied.
 */
public final class MarginReader {
    private static final int MOST_PER_VISITOR = 65_536;
    private static final int FINISHED = Integer.MAX_VALUE;

    private static final int MOST_PRICES_COUNTED = 128;

    @FunctionalInterface
    public interface Wanted {
        /** How much of the longs (1) or shorts (-1) of a perpetual somebody would like to see closed. */
        long quantity(int instrumentId, int sign);
    }

    private final State state;
    private final TouchedAccounts touched;
    private final Account account;
    private final Position position;
    private final Order order;
    private final BackstopRoom backstop;
    private final Margin margin;
    private final MarginTerms[] terms = new MarginTerms[ExchangeView.MAX_INSTRUMENT_ID + 1];
    private final int[] amendmentsSeen = new int[terms.length];
    private MarginVisitor visitor;
    /** How many more changes that visitor may be given. */
    private int room = MOST_PER_VISITOR;

    private long nextChange;
    private int nextPlace = 1;

    MarginReader(State state, Margin margin, MarginVisitor first) {
        backstop = new BackstopRoom(state, margin);
        this.margin = margin;
        visitor = first;
        this.state = state;
        touched = state.touched;
        account = new Account(state.accounts);
        position = new Position(state.positions);
        order = new Order(state.orders);
        nextChange = touched.follow(this::readChanges);
    }

    public boolean reads(ExchangeView core) {
        return core.isOf(state);
    }

    /**
     * Gives the visitor the newest changes, and about so many accounts and positions that it has yet to hear of. Then another takes its place.
     * Returns whether all has now been told.
     */
    public boolean passTo(MarginVisitor next, int mostUnheard) {
        readChanges();
        readAccounts(mostUnheard);
        visitor = next;
        room = MOST_PER_VISITOR;
        return nextChange == touched.count() && nextPlace == FINISHED;
    }

    /** Gives the visitor every perpetual. Their rows are trusted, like those that are read between records: the core judges whatever is proposed from them. */
    public void readPerpetuals(Wanted wanted) {
        state.store.trust();
        try {
            long nowNanos = state.venue.checked().lastTimeNanos();
            boolean disksHaveRoom = state.storage.diskLevel() != DiskLevel.Full;
            boolean hasBackstop = state.backstops.isInUse();
            for (int id = 1; id <= state.instruments.highestRow(); id++) {
                Instrument book = state.instruments.find(id);
                if (book != null && book.isPerpetual()) {
                    visitor.onPerpetual(id, terms(book), book.markPrice(), book.fundingIndex(), book.openInterest());
                    for (int sign = 1; sign >= -1; sign -= 2) {
                        long toClose = wanted.quantity(id, sign);
                        visitor.onSide(
                                state.positions.holders.count(id, sign),
                                disksHaveRoom && book.allowsLiquidating(sign, nowNanos),
                                depth(book, sign, toClose),
                                toClose == 0 ? hasBackstop : backstop.mayHaveAny(book.side(Sides.closing(-sign))));
                    }
                }
            }
        } finally {
            state.store.stopTrusting();
        }
    }

    private MarginTerms terms(Instrument perpetual) {
        int id = perpetual.id();
        if (terms[id] == null || amendmentsSeen[id] != perpetual.amendments()) {
            amendmentsSeen[id] = perpetual.amendments();
            terms[id] = new MarginTerms(
                    perpetual.valueMultiplier(),
                    perpetual.valueDivisor(),
                    perpetual.slack(),
                    perpetual.initialMarginBps(),
                    perpetual.maintenanceMarginBps(),
                    perpetual.tierQuantity(),
                    perpetual.liquidationFeeBps());
        }
        return terms[id];
    }

    /** A side with too many prices to count is taken to have enough. Of icebergs, only the first order counts with what it hides. */
    private long depth(Instrument perpetual, int sign, long wanted) {
        long mark = perpetual.markPrice();
        long limit = mark - sign * Arithmetic.bps(mark, 2L * perpetual.maintenanceMarginBps() / 5);
        if (!perpetual.side(Sides.closing(sign)).crosses(limit)) {
            return 0;
        }
        if (wanted == 0) {
            return 1;
        }
        BookSide resting = perpetual.side(Sides.opposite(Sides.closing(sign)));
        long shown = state.books.shownThrough(resting, limit, wanted, MOST_PRICES_COUNTED);
        return shown >= wanted
                ? shown
                : shown + order.moveTo(state.books.first(resting)).open() - order.shown();
    }

    private void readChanges() {
        if (!touched.keeps(nextChange)) {
            nextChange = touched.count();
            nextPlace = 1;
        }
        long end = Math.min(touched.count(), nextChange + room);
        room -= (int) (end - nextChange);
        int lastAccount = 0;
        int lastPerpetual = 0;
        for (; nextChange < end; nextChange++) {
            int id = touched.account(nextChange);
            int perpetual = touched.perpetual(nextChange);
            if (id != lastAccount) {
                visitAccount(id, perpetual == 0 ? touched.likelyRow(nextChange) : 0, false);
                lastAccount = id;
                lastPerpetual = 0;
            }
            if (perpetual != 0 && perpetual != lastPerpetual) {
                position.find(id, perpetual, touched.likelyRow(nextChange));
                visitInCrossPool(perpetual);
                lastPerpetual = perpetual;
                if (account.choosesMargin()) {
                    visitIsolatedPool(perpetual);
                    lastAccount = 0;
                }
            }
        }
    }

    /** One that is opened later has nothing until it is touched. */
    private void readAccounts(int most) {
        Places places = state.accounts.places;
        for (int left = most; left > 0 && nextPlace <= places.count(); nextPlace++) {
            int id = places.accountAt(nextPlace);
            visitAccount(id, 0, true);
            Numbers rows = state.positions.rowsOf(id);
            for (int index = 0; index < rows.size; index++) {
                position.moveTo(rows.values[index]);
                visitInCrossPool(position.id());
            }
            int books = account.choosesMargin() ? state.instruments.highestRow() : 0;
            for (int book = 1; book <= books; book++) {
                position.find(id, book);
                visitIsolatedPool(book);
            }
            left -= 1 + rows.size + books;
        }
        nextPlace = nextPlace > places.count() ? FINISHED : nextPlace;
    }

    private void visitAccount(int id, int likelyCashRow, boolean whole) {
        account.moveTo(id);
        long cash = state.balances.cash(id, likelyCashRow);
        // Nearly all accounts have never been liquidated, and are spared the search.
        boolean keepsStops = account.liquidationCount() != 0 && state.version.active() >= 7;
        int beyondReach = state.choices.allOrders(account) + (keepsStops ? state.stops.reducingInCrossPool(id) : 0);
        visitor.onAccount(id, cash, account.openOrders() > beyondReach, account.liquidationCount(), whole);
    }

    private void visitInCrossPool(int perpetual) {
        visitPosition(perpetual, state.choices.poolOf(account, perpetual) == MarginChoices.CROSS, position.exposure());
    }

    /** The mode may have changed since the visitor last heard of the book, so it hears of both pools. */
    private void visitIsolatedPool(int perpetual) {
        MarginChoices choices = state.choices;
        int row = choices.rowOf(account.id(), perpetual);
        if (row != NONE) {
            boolean hasOrders = choices.isIsolated(row) && (position.buys() | position.sells()) != 0;
            // The visitor knows only of margin on exposures, and the same pools are unhealthy this way.
            long cash = choices.cash(row) - (hasOrders ? margin.isolated.unreserved(row, position) : 0);
            visitor.onIsolatedPool(account.id(), cash, hasOrders, choices.liquidationCount(account, row));
            visitPosition(perpetual, choices.isIsolated(row), margin.isolated.exposure(position));
        }
    }

    private void visitPosition(int perpetual, boolean isInPool, long exposure) {
        if (isInPool) {
            visitor.onPosition(perpetual, position.size(), position.cost(), position.paidFundingIndex(), exposure);
        } else {
            visitor.onPosition(perpetual, 0, 0, 0, 0);
        }
    }
}
