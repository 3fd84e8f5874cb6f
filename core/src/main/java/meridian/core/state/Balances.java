package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.AccountTable;
import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.Store;

public final class Balances extends AccountTable {
    private static final int WIDTH = 4;
    private static final Layout LAYOUT = new Layout("balance", WIDTH);
    private static final Column BALANCE = LAYOUT.number("balance");
    private static final Column HOLDS = LAYOUT.number("holds");

    Balances(Store store, Accounts accounts) {
        super(store, LAYOUT, accounts);
    }

    @Override
    protected int width() {
        return WIDTH;
    }

    public long balance(int account, int asset) {
        int row = find(account, asset);
        return row == NONE ? 0 : get(row, BALANCE);
    }

    /** The balance less holds. */
    public long unheld(int account, int asset) {
        int row = find(account, asset);
        return row == NONE ? 0 : Math.subtractExact(get(row, BALANCE), get(row, HOLDS));
    }

    public void credit(int account, int asset, long amount) {
        add(findOrAdd(account, asset), BALANCE, amount);
    }

    public void hold(int account, int asset, long change) {
        invariant(add(findOrAdd(account, asset), HOLDS, change) >= 0, "we release only what we held");
    }
}
