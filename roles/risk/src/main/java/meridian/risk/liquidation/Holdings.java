package meridian.risk.liquidation;

import java.util.Arrays;
import java.util.function.IntConsumer;
import meridian.core.Core;
import meridian.risk.liquidation.Ranking.BookSide;

/**
 * The role's own copy of every account's positions, as each was last read. From that and the prices it can tell, without the core,
 * which accounts a move endangers and how the holders of a side rank.
 *
 * <p>An account's <i>reach</i> is its equity beyond maintenance, over its gross value and maintenance together. While no mark has moved against it
 * by that share, it is healthy. Funding counts as a move of twice its size against everybody. {@code journal/251} has the proof.
 */
final class Holdings {
    static final double FUNDING_UNITS_PER_PRICE = 1e6;

    /** The most by which rounding can change one position's profit and margin together. */
    private static final int ROUNDING_ATOMS = 8;
    /** The rest of a reach is left for the errors of floating point. */
    private static final double TRUSTED_SHARE = 0.999;

    private static final double SHORTEST_REACH = 1e-6;

    private final Book[] books = new Book[Core.MAX_INSTRUMENT_ID + 1];
    // By account ID.
    private int[] readings = new int[0];
    private double[] cash = new double[0];
    private double[] equity = new double[0];
    private double[] gross = new double[0];

    private final class Book {
        final Triggers onFall = new Triggers(accountId -> readings[accountId]);
        final Triggers onRise = new Triggers(accountId -> readings[accountId]);
        long mark;
        long fundingIndex;
        double fundingAllowance;

        void onPrice(long newMark, long newFundingIndex) {
            fundingAllowance +=
                    mark == 0 ? 0 : 2 * (Math.abs(newFundingIndex - fundingIndex) / FUNDING_UNITS_PER_PRICE);
            mark = newMark;
            fundingIndex = newFundingIndex;
        }

        double fallen() {
            return fundingAllowance - mark;
        }

        double risen() {
            return fundingAllowance + mark;
        }
    }

    /** Returns whether the account is healthy, and sure to stay so until it changes or {@link #onPrice} names it. */
    boolean update(Readings.Account account, Readings from) {
        int id = account.id();
        makeRoomFor(id);
        readings[id]++;
        long rounding = (long) ROUNDING_ATOMS * (account.end() - account.first());
        long spare = account.equity() - account.maintenance() - rounding;
        double reach = TRUSTED_SHARE * spare / Math.max(1.0, (double) account.gross() + account.maintenance());
        boolean safe = rounding == 0 ? spare >= 0 : reach >= SHORTEST_REACH;
        long unrealised = 0;
        for (int index = account.first(); index < account.end(); index++) {
            Readings.Position position = from.position(index);
            unrealised += position.unrealised();
            add(id, position, safe ? reach * position.mark() : Double.POSITIVE_INFINITY);
        }
        cash[id] = (double) (account.equity() - unrealised);
        equity[id] = (double) account.equity();
        gross[id] = (double) account.gross();
        return safe;
    }

    /** Orders need more margin as the mark rises, so a long that has some can be endangered either way. */
    private void add(int accountId, Readings.Position position, double distance) {
        if (books[position.instrumentId()] == null) {
            books[position.instrumentId()] = new Book();
        }
        Book book = books[position.instrumentId()];
        book.onPrice(position.mark(), position.fundingIndex());
        if (position.size() > 0) {
            book.onFall.add(accountId, book.fallen() + distance, position, true);
        }
        if (position.size() < 0 || position.hasOrders()) {
            book.onRise.add(accountId, book.risen() + distance, position, position.size() < 0);
        }
    }

    void onPrice(int instrumentId, long mark, long fundingIndex, IntConsumer endangered) {
        Book book = books[instrumentId];
        if (book != null) {
            book.onPrice(mark, fundingIndex);
            book.onFall.fire(book.fallen(), endangered);
            book.onRise.fire(book.risen(), endangered);
        }
    }

    /** Brings every account's leverage up to the newest prices, for {@link #rank}. */
    void revalue() {
        System.arraycopy(cash, 0, equity, 0, cash.length);
        Arrays.fill(gross, 0);
        Triggers.HolderVisitor count = (accountId, size, cost, value, profit) -> {
            equity[accountId] += profit;
            gross[accountId] += value;
        };
        for (Book book : books) {
            if (book != null) {
                book.onFall.forEachHolder(book.mark, book.fundingIndex, count);
                book.onRise.forEachHolder(book.mark, book.fundingIndex, count);
            }
        }
    }

    Ranking rank(BookSide side, ScoredHolders scratch) {
        scratch.clear();
        Book book = books[side.instrumentId()];
        if (book != null) {
            Triggers holders = side.sign() > 0 ? book.onFall : book.onRise;
            holders.forEachHolder(
                    book.mark,
                    book.fundingIndex,
                    (id, size, cost, value, profit) ->
                            scratch.add(id, Ranking.score(profit, cost, gross[id], equity[id]), size));
        }
        return scratch.rank(side);
    }

    private void makeRoomFor(int accountId) {
        if (accountId >= readings.length) {
            int length = 2 * Integer.highestOneBit(accountId);
            readings = Arrays.copyOf(readings, length);
            cash = Arrays.copyOf(cash, length);
            equity = Arrays.copyOf(equity, length);
            gross = Arrays.copyOf(gross, length);
        }
    }
}
