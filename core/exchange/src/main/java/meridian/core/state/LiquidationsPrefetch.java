package meridian.core.state;

import meridian.core.store.Numbers;
import meridian.protocol.sbe.LiquidateDecoder;

/** The part of a {@link Prefetch} that goes from proposals to the accounts and the sweeps of those that will act. */
final class LiquidationsPrefetch {
    /** A liquidation that finds orders on the book mostly closes one such part of the position. */
    private static final int LIKELY_PARTS = 3;

    private final Accounts accounts;
    private final Instruments instruments;
    private final HoldingsPrefetch holdings;
    private final AccountsPrefetch valued;
    private final SweepPrefetch sweeps;

    // For each proposal.
    private final Numbers books;
    private final int[] ids;
    private final long[] counts;
    private final int[] counterparties;

    // For each name that joins a line.
    private final Numbers joining;
    private final int[] booksOfJoining;

    LiquidationsPrefetch(
            State state, HoldingsPrefetch holdings, AccountsPrefetch valued, SweepPrefetch sweeps, int capacity) {
        this.accounts = state.accounts;
        this.instruments = state.instruments;
        this.holdings = holdings;
        this.valued = valued;
        this.sweeps = sweeps;
        books = new Numbers(capacity);
        ids = new int[capacity];
        counts = new long[capacity];
        counterparties = new int[capacity];
        booksOfJoining = new int[capacity * LiquidateDecoder.counterpartiesLength()];
        joining = new Numbers(booksOfJoining.length);
    }

    void expect(int account, long liquidationCount, int book, int firstCounterparty) {
        if (account > 0 && account <= accounts.highestRow()) {
            accounts.want(account);
            ids[books.size] = account;
            counts[books.size] = liquidationCount;
            counterparties[books.size] = firstCounterparty;
            books.add(book);
        }
    }

    /** For a name that joins a line, which it does even if its proposal comes too late. */
    void expectJoining(int account, int book) {
        accounts.want(account);
        booksOfJoining[joining.size] = book;
        joining.add(account);
    }

    int size() {
        return books.size + joining.size;
    }

    /** Each risk replica proposes the same, so most come too late. */
    void findAccounts() {
        for (int index = 0; index < joining.size; index++) {
            holdings.expectPosition(joining.values[index], booksOfJoining[index]);
        }
        joining.clear();
        int all = books.size;
        books.clear();
        for (int index = 0; index < all; index++) {
            if (accounts.peek(ids[index], Account.LIQUIDATIONS) == counts[index]) {
                valued.want(ids[index]);
                valued.want(counterparties[index]);
                valued.expect(ids[index]);
                valued.expect(counterparties[index]);
                instruments.wantWord(books.values[index] * Instruments.WIDTH + Instruments.BAND_BPS.word());
                ids[books.size] = ids[index];
                books.add(books.values[index]);
            }
        }
        instruments.touchWhole(books);
    }

    void findSweeps() {
        for (int index = 0; index < books.size; index++) {
            long size = valued.size(ids[index], books.values[index]);
            BookSide makers = instruments.peekSide(books.values[index], size < 0 ? 1 : 0);
            if (makers != null && size != 0) {
                long mark = makers.instrument.referencePrice();
                long mostRoom = mark * (2 * makers.instrument.maintenanceMarginBps() / 5) / Arithmetic.BPS;
                sweeps.expect(makers, mark - makers.signed(mostRoom), Math.abs(size) / LIKELY_PARTS + 1);
            }
        }
        books.clear();
    }
}
