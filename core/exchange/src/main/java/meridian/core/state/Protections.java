package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** By account, how much of its quotes may be filled within a window, and how much has been. */
public final class Protections extends DenseTable {
    public static final long MAX_NOTIONAL = 1_000_000_000_000_000_000L;

    private static final Layout LAYOUT = new Layout("protection", 8);
    private static final Column WINDOW = LAYOUT.unsigned("windowMillis", Short.SIZE);
    private static final Column FILLS_LIMIT = LAYOUT.unsigned("maxFills", Integer.SIZE);
    private static final Column ASSET = LAYOUT.unsigned("assetId", Layout.SHORT_ID_BITS);
    private static final Column NOTIONAL_LIMIT = LAYOUT.number("maxNotional");
    private static final Column TRIPPED = LAYOUT.unsigned("tripped", Layout.FLAG_BITS);
    private static final Column BEGAN = LAYOUT.number("windowBeganNanos");
    private static final Column FILLS = LAYOUT.unsigned("fills", Integer.SIZE);
    private static final Column NOTIONAL = LAYOUT.number("notional");

    /** It has at least the accounts whose protection has tripped and that still have quotes. */
    private final AccountSet toPull;

    private int toPullCount;

    Protections(Store store, PassingState passing) {
        super(store, LAYOUT);
        toPull = new AccountSet(store);
        passing.add(this, columns().toArray(Column[]::new));
    }

    /** With all 0, it is off. */
    public void setTerms(int account, int windowMillis, int maxFills, int asset, long maxNotional) {
        if (windowMillis != 0 || exists(account)) {
            set(insert(account), WINDOW, windowMillis);
            set(account, FILLS_LIMIT, maxFills);
            set(account, ASSET, asset);
            set(account, NOTIONAL_LIMIT, maxNotional);
            set(account, TRIPPED, false);
            beginWindow(account, 0);
        }
    }

    /** Counts an execution of a quote, and returns whether it is the one with which a count has reached its limit. */
    public boolean count(int account, int quoteAsset, long notional, long nowNanos) {
        if (!exists(account) || is(account, TRIPPED)) {
            return false;
        }
        if (!is(account, FILLS) || nowNanos - get(account, BEGAN) > get(account, WINDOW) * Arithmetic.MILLION) {
            beginWindow(account, nowNanos);
        }
        boolean reachedBefore = hasReachedALimit(account);
        add(account, FILLS, 1);
        if (quoteAsset == get(account, ASSET)) {
            set(account, NOTIONAL, Math.min(MAX_NOTIONAL, notional(account) + notional));
        }
        return !reachedBefore && hasReachedALimit(account);
    }

    public int fills(int account) {
        return getInt(account, FILLS);
    }

    public long notional(int account) {
        return get(account, NOTIONAL);
    }

    public void trip(int account) {
        set(account, TRIPPED, true);
        derive(account);
    }

    public boolean hasTripped(int account) {
        return exists(account) && is(account, TRIPPED);
    }

    /** The lowest account that may have quotes to pull, or 0. None of them may have an ID up to the given one. */
    public int nextToPull(int account) {
        return toPullCount == 0 ? 0 : toPull.next(account);
    }

    public void onPulled(int account) {
        toPull.remove(account);
        toPullCount--;
    }

    @Override
    protected void derive(int account) {
        if (is(account, TRIPPED) && !toPull.contains(account)) {
            toPull.add(account);
            toPullCount++;
        }
    }

    private void beginWindow(int account, long nowNanos) {
        set(account, BEGAN, nowNanos);
        set(account, FILLS, 0);
        set(account, NOTIONAL, 0);
    }

    private boolean hasReachedALimit(int account) {
        return (is(account, FILLS_LIMIT) && get(account, FILLS) >= get(account, FILLS_LIMIT))
                || (is(account, NOTIONAL_LIMIT) && notional(account) >= get(account, NOTIONAL_LIMIT));
    }
}
