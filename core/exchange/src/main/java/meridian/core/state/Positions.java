package meridian.core.state;

import meridian.core.store.Store;

/** The table of {@link Position}s. */
public final class Positions extends AccountTable {
    public final Holders holders;

    private final Position asked = new Position(this);
    private final Account owner;
    private final MarginChoices choices;

    Positions(Store store, Accounts accounts, HoldingIndex index, MarginChoices choices) {
        super(store, Position.LAYOUT, accounts, index, HoldingIndex.POSITION);
        owner = new Account(accounts);
        this.choices = choices;
        holders = new Holders(store, this, accounts);
    }

    @Override
    protected void derive(int row) {
        asked.moveTo(row);
        boolean isCross = choices.poolOf(owner.moveTo(account(key(row))), asked.id()) == MarginChoices.CROSS;
        owner.countPositions(isCross && asked.size() != 0 ? 1 : 0);
        holders.onMove(owner.id(), id(key(row)), 0, asked.size());
    }

    public long size(int account, int instrument) {
        return asked.find(account, instrument).size();
    }
}
