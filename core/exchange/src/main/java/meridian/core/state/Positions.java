package meridian.core.state;

import meridian.core.store.Store;

/** The table of {@link Position}s. */
public final class Positions extends AccountTable {
    public final Holders holders;

    private final Position asked = new Position(this);
    private final Account owner;

    Positions(Store store, Accounts accounts, HoldingIndex index) {
        super(store, Position.LAYOUT, accounts, index, HoldingIndex.POSITION);
        owner = new Account(accounts);
        holders = new Holders(store, this, accounts);
    }

    @Override
    protected void derive(int row) {
        asked.moveTo(row);
        owner.moveTo(account(key(row))).countPositions(asked.size() == 0 ? 0 : 1);
        holders.onMove(owner.id(), id(key(row)), 0, asked.size());
    }

    public long size(int account, int instrument) {
        return asked.find(account, instrument).size();
    }
}
