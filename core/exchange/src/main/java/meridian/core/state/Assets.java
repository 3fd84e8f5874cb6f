package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.Cursor;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.sbe.ListAssetDecoder;

public final class Assets extends DenseTable {
    public static final int MAX_ID = 1023;
    /** All perpetuals settle in this asset. */
    public static final int MARGIN_ASSET = 1;

    private static final int WIDTH = 8;
    private static final Layout LAYOUT = new Layout("asset", WIDTH);
    private static final Column LISTED = LAYOUT.unsigned("listed", Layout.FLAG_BITS);
    private static final Column DECIMALS = LAYOUT.unsigned("decimals", Byte.SIZE);
    private static final Column SUPPLY = LAYOUT.number("supply");
    private static final Column FEES = LAYOUT.number("fees");
    private static final Column OVERDRAWN = LAYOUT.number("overdrawn");
    private static final Column[] SYMBOL = LAYOUT.numbers("symbol", ListAssetDecoder.symbolLength() / Long.BYTES);

    private final Fees[] fees = new Fees[MAX_ID + 1];

    Assets(Store store) {
        super(store, LAYOUT);
    }

    public void list(ListAssetDecoder request) {
        int asset = insert(request.assetId());
        byte[] symbol = new byte[ListAssetDecoder.symbolLength()];
        request.getSymbol(symbol, 0);
        set(asset, LISTED, true);
        set(asset, DECIMALS, request.decimals());
        setBytes(asset, SYMBOL, symbol);
    }

    public byte[] symbol(int asset) {
        return getBytes(asset, SYMBOL);
    }

    public int decimals(int asset) {
        return getInt(asset, DECIMALS);
    }

    /** Deposits less withdrawals. */
    public long supply(int asset) {
        return get(asset, SUPPLY);
    }

    public void addSupply(int asset, long amount) {
        add(asset, SUPPLY, amount);
    }

    /** The sum of the negative balances, as a positive amount. */
    public long overdrawn(int asset) {
        return get(check(asset), OVERDRAWN);
    }

    void addOverdrawn(int asset, long amount) {
        add(check(asset), OVERDRAWN, amount);
    }

    public long fees(int asset) {
        return get(asset, FEES);
    }

    public void addFees(int asset, long amount) {
        add(check(asset), FEES, amount);
    }

    /** A cursor that stays on one asset's fees, for its books. */
    static final class Fees extends Cursor {
        Fees(Assets table, int asset) {
            super(table, WIDTH);
            moveTo(asset, WIDTH);
        }

        void add(long amount) {
            check(WIDTH);
            add(FEES, amount);
        }
    }

    Fees feesOf(int asset) {
        if (fees[asset] == null) {
            fees[asset] = new Fees(this, asset);
        }
        return fees[asset];
    }
}
