package meridian.core.state;

import meridian.core.store.AccountTable;
import meridian.core.store.Store;

/** The table of {@link Balance}s, and the ways to use one in passing. */
public final class Balances extends AccountTable {
    private final Assets assets;
    private final AccountSet changed;
    private final TouchedAccounts touchedAccounts;
    private final Balance asked = new Balance(this);

    Balances(Store store, Accounts accounts, Assets assets, AccountSet changed, TouchedAccounts touchedAccounts) {
        super(store, Balance.LAYOUT, accounts, accounts.places);
        this.changed = changed;
        this.touchedAccounts = touchedAccounts;
        this.assets = assets;
    }

    public long balance(int account, int asset) {
        return asked.find(account, asset).amount();
    }

    public long unheld(int account, int asset) {
        return asked.find(account, asset).unheld();
    }

    /** Returns the new balance. */
    public long credit(int account, int asset, long amount) {
        asked.find(account, asset).addIfAbsent(account, asset);
        long before = asked.amount();
        long after = asked.credit(amount);
        if ((before | after) < 0) {
            assets.addOverdrawn(asset, Math.min(0, before) - Math.min(0, after));
        }
        if (asset == Assets.MARGIN_ASSET) {
            changed.add(account);
            touchedAccounts.add(account);
        }
        return after;
    }
}
