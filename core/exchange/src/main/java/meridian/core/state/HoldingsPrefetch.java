package meridian.core.state;

import meridian.core.store.AccountTable;
import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that fetches balances and positions. The side and the kind of book take no branch. */
final class HoldingsPrefetch {
    private final State state;
    private final Numbers balanceKeys;
    private final Numbers positionKeys;
    /** The positions that may be added or removed. */
    private final Numbers entryKeys;

    private final Numbers balances;
    private final Numbers positions;

    HoldingsPrefetch(State state, int capacity) {
        this.state = state;
        balanceKeys = new Numbers(4 * capacity);
        positionKeys = new Numbers(capacity);
        entryKeys = new Numbers(capacity);
        balances = new Numbers(capacity);
        positions = new Numbers(capacity);
    }

    void expectOrder(int account, Instrument instrument, int sells) {
        int perpetual = perpetual(instrument);
        int quote = instrument.quoteAsset();
        int asset = quote + (sells & ~perpetual) * (instrument.baseAsset() - quote);
        balanceKeys.add(AccountTable.key(account, asset));
        positionKeys.addIf(perpetual, AccountTable.key(account, instrument.id()));
        entryKeys.addIf(perpetual, AccountTable.key(account, instrument.id()));
    }

    void expectRelease(int account, Instrument instrument, int holding) {
        int perpetual = perpetual(instrument);
        positions.addIf(perpetual, holding);
        balances.addIf(1 - perpetual, holding);
        balanceKeys.addIf(perpetual, AccountTable.key(account, Assets.MARGIN_ASSET));
        entryKeys.addIf(perpetual, AccountTable.key(account, instrument.id()));
    }

    void expectTrade(int account, Instrument instrument) {
        balanceKeys.add(AccountTable.key(account, instrument.quoteAsset()));
        balanceKeys.addIf(1 - perpetual(instrument), AccountTable.key(account, instrument.baseAsset()));
    }

    void run() {
        state.positions.touchDirectory(entryKeys);
        state.positions.touch(positions, 0);
        state.balances.touch(balances, 0);
        state.positions.touchRecords(positionKeys);
        state.balances.touchRecords(balanceKeys);
        balanceKeys.clear();
        positionKeys.clear();
        entryKeys.clear();
        balances.clear();
        positions.clear();
    }

    private static int perpetual(Instrument instrument) {
        return instrument.isPerpetual() ? 1 : 0;
    }
}
