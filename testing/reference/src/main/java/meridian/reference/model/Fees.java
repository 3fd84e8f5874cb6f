package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.util.stream.IntStream;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetAccountTierDecoder;
import meridian.protocol.sbe.SetFeeTierDecoder;

/** The rates that an execution is paid for at, after held rates (section 14) and fee tiers (section 18). */
final class Fees {
    private final Venue venue;
    private final ById<Tier> tiers = new ById<>();

    private record Tier(long spotMakerRate, long spotTakerRate, long perpetualMakerRate, long perpetualTakerRate) {}

    Fees(Venue venue) {
        this.venue = venue;
    }

    /** In millionths. */
    static long rate(long bps, long discount) {
        return 100 * bps - discount;
    }

    static long fee(long notional, long rate) {
        return notional / Numbers.MILLION * rate + notional % Numbers.MILLION * rate / Numbers.MILLION;
    }

    void admitDiscounts(int... discounts) {
        if (IntStream.of(discounts).anyMatch(discount -> discount != 0)) {
            venue.requireFinal(6);
        }
    }

    void define(SetFeeTierDecoder request) {
        venue.requireFinal(4);
        int[] discounts = {
            request.spotMakerDiscount(),
            request.spotTakerDiscount(),
            request.perpetualMakerDiscount(),
            request.perpetualTakerDiscount()
        };
        admitDiscounts(discounts);
        Tier tier = new Tier(
                rate(request.spotMakerBps(), request.spotMakerDiscount()),
                rate(request.spotTakerBps(), request.spotTakerDiscount()),
                rate(request.perpetualMakerBps(), request.perpetualMakerDiscount()),
                rate(request.perpetualTakerBps(), request.perpetualTakerDiscount()));
        require(
                between(request.tier(), 1, 15)
                        && IntStream.of(discounts).allMatch(discount -> between(discount, 0, 99))
                        && areValid(tier.spotMakerRate, tier.spotTakerRate)
                        && areValid(tier.perpetualMakerRate, tier.perpetualTakerRate),
                RejectReason.InvalidField);
        tiers.put(request.tier(), tier);
    }

    void assign(SetAccountTierDecoder request) {
        venue.requireFinal(4);
        Account account = venue.account(request.accountId());
        require(request.tier() == 0 || tiers.containsKey(request.tier()), RejectReason.InvalidField);
        account.feeTier = request.tier();
    }

    long takerRate(Order taker) {
        Tier tier = tiers.get(taker.account.feeTier);
        long rate = Math.min(
                rate(taker.instrument.takerFeeBps, taker.instrument.takerFeeDiscount), rate(taker.heldFeeBps, 0));
        return tier == null
                ? rate
                : lowered(rate, taker.instrument.perpetual ? tier.perpetualTakerRate : tier.spotTakerRate);
    }

    long makerRate(Order maker, long takerPays) {
        Tier tier = tiers.get(maker.account.feeTier);
        venue.countIf(maker.heldFeeBps < maker.instrument.makerFeeBps, Case.MAKER_PAYS_HELD_RATE);
        long rate = Math.min(
                rate(maker.instrument.makerFeeBps, maker.instrument.makerFeeDiscount), rate(maker.heldFeeBps, 0));
        if (tier != null) {
            rate = lowered(rate, maker.instrument.perpetual ? tier.perpetualMakerRate : tier.spotMakerRate);
        }
        venue.countIf(takerPays > 0 && rate < -takerPays, Case.REBATE_CUT_TO_TAKERS_FEE);
        return Math.max(rate, -takerPays);
    }

    private long lowered(long rate, long tiersRate) {
        venue.countIf(tiersRate < rate, Case.FEE_LOWERED_BY_TIER);
        return Math.min(rate, tiersRate);
    }

    private static boolean areValid(long makerRate, long takerRate) {
        return between(takerRate, 0, 100_000) && between(makerRate, -100_000, takerRate);
    }
}
