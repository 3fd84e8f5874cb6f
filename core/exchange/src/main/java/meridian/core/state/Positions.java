package meridian.core.state;

import meridian.core.store.Numbers;
import meridian.core.store.Store;

/** The table of {@link Position}s. */
public final class Positions extends AccountTable {
    public final Holders holders;

    private final Position asked = new Position(this);
    private final Account owner;
    private final MarginChoices choices;
    private final Instruments instruments;

    Positions(Store store, Accounts accounts, HoldingIndex index, MarginChoices choices, Instruments instruments) {
        super(store, Position.LAYOUT, accounts, index, HoldingIndex.POSITION);
        owner = new Account(accounts);
        this.choices = choices;
        this.instruments = instruments;
        holders = new Holders(store, this, accounts);
    }

    @Override
    protected void derive(int row) {
        asked.moveTo(row);
        boolean isCross = choices.poolOf(owner.moveTo(account(key(row))), asked.id()) == MarginChoices.CROSS;
        owner.countPositions(isCross && asked.size() != 0 ? 1 : 0);
        holders.onMove(owner.id(), id(key(row)), 0, asked.size());
    }

    /** As {@link #rowsOf(int)}, and the cache misses on their books overlap too. */
    public Numbers rowsToValue(int account) {
        Numbers rows = rowsOf(account);
        instruments.touchForValuing(idsOfRows(), rows.size);
        return rows;
    }

    public long size(int account, int instrument) {
        return asked.find(account, instrument).size();
    }
}
