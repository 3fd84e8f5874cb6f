package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetAccountTierDecoder;
import meridian.protocol.sbe.SetFeeTierDecoder;

/** The rates that an execution is paid for at, after held rates (section 14) and fee tiers (section 18). */
final class Fees {
    private final Venue venue;
    private final ById<Tier> tiers = new ById<>();

    private record Tier(int spotMakerBps, int spotTakerBps, int perpetualMakerBps, int perpetualTakerBps) {}

    Fees(Venue venue) {
        this.venue = venue;
    }

    void define(SetFeeTierDecoder request) {
        venue.requireFinal(4);
        require(
                between(request.tier(), 1, 15)
                        && areValid(request.spotMakerBps(), request.spotTakerBps())
                        && areValid(request.perpetualMakerBps(), request.perpetualTakerBps()),
                RejectReason.InvalidField);
        tiers.put(
                request.tier(),
                new Tier(
                        request.spotMakerBps(),
                        request.spotTakerBps(),
                        request.perpetualMakerBps(),
                        request.perpetualTakerBps()));
    }

    void assign(SetAccountTierDecoder request) {
        venue.requireFinal(4);
        Account account = venue.account(request.accountId());
        require(request.tier() == 0 || tiers.containsKey(request.tier()), RejectReason.InvalidField);
        account.feeTier = request.tier();
    }

    long takerBps(Order taker) {
        Tier tier = tiers.get(taker.account.feeTier);
        long rate = Math.min(taker.instrument.takerFeeBps, taker.heldFeeBps);
        return tier == null
                ? rate
                : lowered(rate, taker.instrument.perpetual ? tier.perpetualTakerBps : tier.spotTakerBps);
    }

    long makerBps(Order maker, long takerPaysBps) {
        Tier tier = tiers.get(maker.account.feeTier);
        venue.countIf(maker.heldFeeBps < maker.instrument.makerFeeBps, Case.MAKER_PAYS_HELD_RATE);
        long rate = Math.min(maker.instrument.makerFeeBps, maker.heldFeeBps);
        if (tier != null) {
            rate = lowered(rate, maker.instrument.perpetual ? tier.perpetualMakerBps : tier.spotMakerBps);
        }
        venue.countIf(takerPaysBps > 0 && rate < -takerPaysBps, Case.REBATE_CUT_TO_TAKERS_FEE);
        return Math.max(rate, -takerPaysBps);
    }

    private long lowered(long rate, long tiersRate) {
        venue.countIf(tiersRate < rate, Case.FEE_LOWERED_BY_TIER);
        return Math.min(rate, tiersRate);
    }

    private static boolean areValid(int makerBps, int takerBps) {
        return between(takerBps, 0, 1_000) && between(makerBps, -1_000, takerBps);
    }
}
