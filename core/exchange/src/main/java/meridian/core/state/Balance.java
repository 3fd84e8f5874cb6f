package meridian.core.state;

import static meridian.core.store.Table.NONE;

import meridian.core.store.Column;
import meridian.core.store.Layout;

/** What an account owns of one asset. Between records it exists while it is not 0, or is in the margin asset. */
public final class Balance extends AccountCursor {
    private static final int WIDTH = 4;
    static final Layout LAYOUT = new Layout("balance", WIDTH);
    private static final Column BALANCE = LAYOUT.number("balance");
    private static final Column HOLDS = LAYOUT.number("holds");

    private final Balances balances;

    Balance(Balances table) {
        super(table, WIDTH);
        balances = table;
    }

    Balance find(int account, int asset) {
        moveTo(balances.rowOf(account, asset), account, asset, WIDTH);
        return this;
    }

    boolean isAt(int row, int account, int asset) {
        return table.peekKey(row, WIDTH) == AccountTable.key(account, asset);
    }

    void pickUp(int row, int account, int asset) {
        moveTo(row, account, asset, WIDTH);
    }

    void findMargin(int account) {
        moveTo(balances.marginRow(account), account, Assets.MARGIN_ASSET, WIDTH);
    }

    /** Finds what an order on this side of a spot book holds some of. */
    Balance findHeld(Account account, BookSide spot) {
        moveTo(balances.holdingOf(account, spot), account.id(), spot.heldAsset(), WIDTH);
        return this;
    }

    /** Follows a search for the same IDs. */
    void addIfAbsent(Account account, int asset) {
        if (row() == NONE) {
            add(account, balances.indexKey(asset), asset, WIDTH);
        }
    }

    long amount() {
        return get(BALANCE);
    }

    public long holds() {
        return get(HOLDS);
    }

    /** The balance less holds. */
    public long unheld() {
        return Math.subtractExact(get(BALANCE), get(HOLDS));
    }

    long credit(long amount) {
        return add(BALANCE, amount);
    }

    /** Returns its new holds. Those include isolated margins, which can be negative. */
    long hold(long change) {
        return add(HOLDS, change);
    }

    void removeIfEmpty(Account account) {
        if ((amount() | holds()) == 0 && id() > Assets.MARGIN_ASSET) {
            remove(account, balances.indexKey(id()), WIDTH);
        }
    }
}
