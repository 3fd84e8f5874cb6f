package meridian.core.state;

import meridian.core.store.Store;
import meridian.core.store.SummedSlabs;

/** The table of {@link Balance}s, and the ways to use one in passing. */
public final class Balances extends AccountTable {
    private final Assets assets;
    private final ChangedAccounts changed;
    private final TouchedAccounts touchedAccounts;
    private final Balance asked = new Balance(this);

    /** By account. Most requests need this balance, and a cache line here serves sixteen accounts. */
    final SummedSlabs marginRows;

    private int inMarginAsset;

    Balances(
            Store store,
            Accounts accounts,
            HoldingIndex index,
            Assets assets,
            ChangedAccounts changed,
            TouchedAccounts touchedAccounts) {
        super(store, Balance.LAYOUT, accounts, index, HoldingIndex.BALANCE);
        this.marginRows = new SummedSlabs(store);
        this.changed = changed;
        this.touchedAccounts = touchedAccounts;
        this.assets = assets;
    }

    /** How many there are outside the margin asset. */
    int inOtherAssets() {
        return count() - inMarginAsset;
    }

    public long balance(int account, int asset) {
        return asked.find(account, asset).amount();
    }

    public long unheld(int account, int asset) {
        return asked.find(account, asset).unheld();
    }

    /** What is {@link #unheld} of the margin asset. It is quicker if that is in the likely row, which may be any number. */
    public long cash(int account, int likelyRow) {
        asked.pickUp(
                asked.isAt(likelyRow, account, Assets.MARGIN_ASSET) ? likelyRow : marginRow(account),
                account,
                Assets.MARGIN_ASSET);
        return asked.unheld();
    }

    /** Returns the new balance. */
    public long credit(Account account, int asset, long amount) {
        if (asset == Assets.MARGIN_ASSET) {
            changed.add(account);
            touchedAccounts.add(account.id());
        }
        asked.find(account.id(), asset);
        return creditAsked(account, asset, amount);
    }

    /** Credits what an order on this side of a spot book would hold. The caller has noted the order. */
    long creditHeld(Account account, BookSide spot, long amount) {
        asked.findHeld(account, spot);
        if (touchedAccounts.isFollowed()) {
            touchedAccounts.addIf(oneIfZero(spot.heldAsset() ^ Assets.MARGIN_ASSET), account.id(), 0, asked.row());
        }
        return creditAsked(account, spot.heldAsset(), amount);
    }

    /** Keeps some more of the margin asset from the cross pool. */
    void setAside(int account, long amount) {
        asked.findMargin(account);
        asked.hold(amount);
    }

    private long creditAsked(Account account, int asset, long amount) {
        asked.addIfAbsent(account, asset);
        long balance = credit(asked, amount);
        asked.removeIfEmpty(account);
        return balance;
    }

    long credit(Balance balance, long amount) {
        long after = balance.credit(amount);
        long before = after - amount;
        if ((before | after) < 0) {
            assets.addOverdrawn(balance.id(), Math.min(0, before) - Math.min(0, after));
        }
        return after;
    }

    /** For an account whose order is in hand. One that holds another asset than cash matters to its margin only by being its first. */
    void noteOrder(Account account, BookSide side, int holding) {
        changed.add(account);
        if (touchedAccounts.isFollowed()) {
            noteTouched(account, side, holding);
        }
    }

    private void noteTouched(Account account, BookSide side, int holding) {
        int matters = oneIfZero(side.heldAsset() ^ Assets.MARGIN_ASSET) | oneIfZero(account.openOrders());
        touchedAccounts.addIf(matters, account.id(), side.instrument.id() * side.instrument.perpetualBit(), holding);
    }

    static int oneIfZero(int notNegative) {
        return (notNegative - 1) >>> (Integer.SIZE - 1);
    }

    /** The row of the position that an order on this side counts in, or for spot of the balance that it holds some of, or else {@link #NONE}. */
    int holdingOf(Account account, BookSide side) {
        return side.holdingKey == HoldingIndex.NO_KEY
                ? marginRow(account.id())
                : findByKey(account.holdingsBlock(), side.holdingKey);
    }

    /** For reading ahead: the step before {@link #wantMargin}. */
    void wantMarginRow(int account) {
        marginRows.wantWord(account >>> 1);
    }

    void wantMargin(int account) {
        want(marginRows.getInt(account));
    }

    /** Not yet checked, or {@link #NONE}. */
    int rowOf(int account, int asset) {
        return asset == Assets.MARGIN_ASSET ? marginRow(account) : locate(account, asset);
    }

    /** Likewise. */
    int marginRow(int account) {
        int row = marginRows.getInt(account);
        return row != NONE ? row : locate(account, Assets.MARGIN_ASSET);
    }

    @Override
    void enter(Account account, long indexKey, int asset, int row) {
        super.enter(account, indexKey, asset, row);
        if (asset == Assets.MARGIN_ASSET) {
            marginRows.setInt(account.id(), row);
            inMarginAsset++;
        }
    }
}
