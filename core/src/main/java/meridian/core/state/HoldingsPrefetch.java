package meridian.core.state;

import meridian.core.store.Directory;

/** The part of a {@link Prefetch} that fetches what accounts own: their balances, positions and lists of orders. */
final class HoldingsPrefetch {
    private static final int FIRST_LINE = 0;

    private final State state;
    private final int[] accounts;
    /** Each of these holds directory entries, and then the rows that they lead to. */
    private final int[] owned;

    private final int[] balances;
    private final int[] positions;
    private int accountCount;
    private int restingCount;
    private int balanceCount;
    private int positionCount;

    HoldingsPrefetch(State state, int capacity) {
        this.state = state;
        accounts = new int[capacity];
        owned = new int[capacity];
        balances = new int[2 * capacity];
        positions = new int[capacity];
    }

    void expectResting(int account, Instrument instrument, int sells) {
        expectRelease(account, instrument, sells);
        restingCount = accountCount;
    }

    /** Without branches, since the side and the kind of book are coin tosses. */
    void expectRelease(int account, Instrument instrument, int sells) {
        int perpetual = instrument.isPerpetual() ? 1 : 0;
        int quote = instrument.quoteAsset();
        int asset = quote + (sells & ~perpetual) * (instrument.baseAsset() - quote);
        int entry = Directory.entry(account, instrument.id());
        accounts[accountCount] = account;
        owned[accountCount++] = entry;
        balances[balanceCount++] = Directory.entry(account, asset & Assets.MAX_ID);
        positions[positionCount] = entry;
        positionCount += perpetual;
    }

    void expectTrade(int account, Instrument instrument) {
        expectRelease(account, instrument, 1);
        balances[balanceCount++] = Directory.entry(account, instrument.quoteAsset());
    }

    void run() {
        Directory firstOwned = state.openOrders.firstOwned;
        state.accounts.touch(accounts, accountCount, FIRST_LINE);
        firstOwned.touchSets(owned, accountCount);
        firstOwned.peek(owned, accountCount, owned);
        state.positions.directory().peek(positions, positionCount, positions);
        state.balances.directory().peek(balances, balanceCount, balances);
        state.orders.touch(owned, restingCount, FIRST_LINE);
        state.positions.touch(positions, positionCount, FIRST_LINE);
        state.balances.touch(balances, balanceCount, FIRST_LINE);
        accountCount = 0;
        restingCount = 0;
        balanceCount = 0;
        positionCount = 0;
    }
}
