package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.core.view.FeeTierView;
import meridian.protocol.sbe.SetFeeTierDecoder;

/** The most that an account in each tier pays. Its rows are the tiers' numbers, and tier 0 has none. */
public final class FeeTiers extends DenseTable {
    public static final int MAX_TIER = 15;

    private static final Layout LAYOUT = new Layout("feeTier", 4);
    private static final Column DEFINED = LAYOUT.unsigned("defined", Layout.FLAG_BITS);
    private static final Column SPOT_MAKER = LAYOUT.signed("spotMakerBps", Short.SIZE);
    private static final Column SPOT_TAKER = LAYOUT.signed("spotTakerBps", Short.SIZE);
    private static final Column PERPETUAL_MAKER = LAYOUT.signed("perpetualMakerBps", Short.SIZE);
    private static final Column PERPETUAL_TAKER = LAYOUT.signed("perpetualTakerBps", Short.SIZE);

    FeeTiers(Store store) {
        super(store, LAYOUT);
    }

    public void define(SetFeeTierDecoder request) {
        int row = insert(request.tier());
        set(row, DEFINED, true);
        set(row, SPOT_MAKER, request.spotMakerBps());
        set(row, SPOT_TAKER, request.spotTakerBps());
        set(row, PERPETUAL_MAKER, request.perpetualMakerBps());
        set(row, PERPETUAL_TAKER, request.perpetualTakerBps());
    }

    public int makerBps(Account account, Instrument book) {
        int tier = account.feeTier();
        return tier == 0
                ? book.makerFeeBps()
                : Math.min(
                        book.makerFeeBps(),
                        getInt(checkUnlessTrusting(tier), book.isPerpetual() ? PERPETUAL_MAKER : SPOT_MAKER));
    }

    public int takerBps(Account account, Instrument book) {
        int tier = account.feeTier();
        return tier == 0
                ? book.takerFeeBps()
                : Math.min(
                        book.takerFeeBps(),
                        getInt(checkUnlessTrusting(tier), book.isPerpetual() ? PERPETUAL_TAKER : SPOT_TAKER));
    }

    /** Null unless it is defined. */
    public FeeTierView view(int tier) {
        return exists(tier)
                ? new FeeTierView(
                        tier,
                        getInt(tier, SPOT_MAKER),
                        getInt(tier, SPOT_TAKER),
                        getInt(tier, PERPETUAL_MAKER),
                        getInt(tier, PERPETUAL_TAKER))
                : null;
    }
}
