package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.core.view.FeeTierView;
import meridian.protocol.FeeRates;
import meridian.protocol.sbe.SetFeeTierDecoder;

/** The most that an account in each tier pays. Its rows are the tiers' numbers, and tier 0 has none. */
public final class FeeTiers extends DenseTable {
    public static final int MAX_TIER = 15;

    private static final Layout LAYOUT = new Layout("feeTier", 4);
    private static final Column DEFINED = LAYOUT.unsigned("defined", Layout.FLAG_BITS);
    private static final Rate SPOT_MAKER = Rate.named("spotMaker");
    private static final Rate SPOT_TAKER = Rate.named("spotTaker");
    private static final Rate PERPETUAL_MAKER = Rate.named("perpetualMaker");
    private static final Rate PERPETUAL_TAKER = Rate.named("perpetualTaker");

    FeeTiers(Store store) {
        super(store, LAYOUT);
    }

    public void define(SetFeeTierDecoder request) {
        int row = insert(request.tier());
        set(row, DEFINED, true);
        setRate(row, SPOT_MAKER, request.spotMakerBps(), request.spotMakerDiscount());
        setRate(row, SPOT_TAKER, request.spotTakerBps(), request.spotTakerDiscount());
        setRate(row, PERPETUAL_MAKER, request.perpetualMakerBps(), request.perpetualMakerDiscount());
        setRate(row, PERPETUAL_TAKER, request.perpetualTakerBps(), request.perpetualTakerDiscount());
    }

    /** In millionths, as are all {@link FeeRates}. */
    public int makerRate(Account account, Instrument book) {
        int tier = account.feeTier();
        return tier == 0
                ? book.makerFeeRate()
                : Math.min(book.makerFeeRate(), rate(tier, book.isPerpetual() ? PERPETUAL_MAKER : SPOT_MAKER));
    }

    public int takerRate(Account account, Instrument book) {
        int tier = account.feeTier();
        return tier == 0
                ? book.takerFeeRate()
                : Math.min(book.takerFeeRate(), rate(tier, book.isPerpetual() ? PERPETUAL_TAKER : SPOT_TAKER));
    }

    /** Null unless it is defined. */
    public FeeTierView view(int tier) {
        return exists(tier)
                ? new FeeTierView(
                        tier,
                        rate(tier, SPOT_MAKER),
                        rate(tier, SPOT_TAKER),
                        rate(tier, PERPETUAL_MAKER),
                        rate(tier, PERPETUAL_TAKER))
                : null;
    }

    private int rate(int tier, Rate rate) {
        return FeeRates.of(getInt(checkUnlessTrusting(tier), rate.bps), getInt(tier, rate.discount));
    }

    private void setRate(int tier, Rate rate, int bps, int discount) {
        set(tier, rate.bps, bps);
        set(tier, rate.discount, discount);
    }

    private record Rate(Column bps, Column discount) {
        static Rate named(String name) {
            return new Rate(
                    LAYOUT.signed(name + "Bps", Short.SIZE),
                    LAYOUT.unsigned(name + "Discount", Instruments.FEE_DISCOUNT_BITS));
        }
    }
}
