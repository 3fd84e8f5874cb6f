package meridian.reference.generate;

import meridian.protocol.sbe.AmendAccountEncoder;
import meridian.protocol.sbe.AmendInstrumentEncoder;
import meridian.protocol.sbe.AmendSessionEncoder;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Owner;

/** New terms for books, accounts and sessions that are in use. */
final class Amendments {
    private final Dice dice;
    private final World world;
    private final Tape tape;

    Amendments(Dice dice, World world, Tape tape) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
    }

    /** Each term changes one time in a few. */
    void amend(Market market) {
        long tick = dice.oneIn(4) ? dice.oneOf(1, 1, 2, 5, 25) : market.tick;
        long lot = dice.oneIn(4) ? dice.oneOf(1, 1, 2, 3, 10) : market.lot;
        boolean margins = market.perpetual ? dice.oneIn(3) : dice.spoils();
        int maintenance = margins
                ? dice.oneOf(market.maintenanceMarginBps / 2, market.initialMarginBps, market.initialMarginBps + 1, 500)
                : market.maintenanceMarginBps;
        int takerFee = Math.min(
                dice.oneIn(2) ? dice.oneOf(0, 5, 30, 1_000) : market.takerFeeBps,
                market.perpetual ? maintenance / 4 : 1_000);
        long tier = market.perpetual
                ? Math.max(1, (margins ? market.tierQuantity * dice.oneOf(1, 2, 2, 4) / 2 : market.tierQuantity) / lot)
                        * lot
                : market.tierQuantity;
        AmendInstrumentEncoder request = tape.start(new AmendInstrumentEncoder())
                .instrumentId(dice.spoilShort(market.id))
                .expectedAmendments(dice.spoilInt(market.amendments))
                .tickSize(dice.spoil(tick))
                .lotSize(dice.spoil(lot))
                .maxPrice(dice.spoil((market.maxPrice + tick - 1) / tick * tick))
                .maxQuantity(dice.spoil(market.maxQuantity / (dice.oneIn(20) ? 2 : 1)))
                .minNotional(dice.spoil(dice.oneIn(8) ? market.notional(lot) * dice.between(0, 1) : market.minNotional))
                .maxNotional(dice.spoil(market.maxNotional))
                .bandBps(dice.spoilShort(dice.oneIn(4) ? dice.oneOf(1, 100, 1_000, 9_000) : market.bandBps))
                .makerFeeBps(dice.spoilShort(dice.oneIn(2) ? takerFee : dice.between(-takerFee, takerFee)))
                .takerFeeBps(dice.spoilShort(takerFee))
                .makerFeeDiscount(dice.discount(world, 3))
                .takerFeeDiscount(dice.discount(world, 4))
                .initialMarginBps(dice.spoilShort(
                        margins ? dice.oneOf(maintenance + 1, 2 * maintenance) : market.initialMarginBps))
                .maintenanceMarginBps(dice.spoilShort(maintenance))
                .liquidationFeeBps(dice.spoilShort(margins ? dice.oneOf(0, 50, 1_000) : market.liquidationFeeBps))
                .fundingIntervalSeconds(dice.spoilInt(margins ? dice.oneOf(1, 3, 60) : market.fundingIntervalSeconds))
                .indexTimeoutMillis(dice.spoilInt(
                        dice.oneIn(6) ? dice.oneOf(0, 300, 60_000, Integer.MAX_VALUE) : market.indexTimeoutMillis))
                .indexStepBps(dice.spoilShort(dice.oneIn(6) ? dice.oneOf(1, 500, 10_000) : market.indexStepBps))
                .tierQuantity(dice.spoil(tier))
                .maxOpenInterest(dice.spoil(market.maxOpenInterest))
                .impactNotional(dice.spoil(market.impactNotional));
        tape.request(World.OPERATOR, request);
    }

    /** Whales keep their limits, which stories rely on. */
    void amendAccount() {
        Owner owner = dice.pick(world.owners);
        if (world.whales.stream().noneMatch(whale -> whale.owner() == owner)) {
            tape.request(
                    World.OPERATOR,
                    tape.start(new AmendAccountEncoder())
                            .unchanged(unchanged())
                            .accountId(dice.spoilInt(owner.accountId))
                            .maxOpenOrders(dice.spoilInt(dice.oneOf(0, 1, 40, 1_000, 1_000_000)))
                            .maxIcebergs(dice.spoilInt(dice.oneOf(0, 2, 50, 20_001))));
        }
    }

    /** The operator's own limit is lifted again, after two requests that show what was left of it. */
    void amendSession(int sessionId) {
        if (world.whales.stream().anyMatch(whale -> whale.sessionId() == sessionId)) {
            return;
        }
        amendSession(sessionId, dice.oneOf(0, 0, 30, 1_000));
        if (sessionId <= World.THIRD_FEED) {
            amendAccount();
            amendAccount();
            tape.nowNanos += 100 * Tape.MILLISECOND;
            amendSession(sessionId, 0);
        }
    }

    private void amendSession(int sessionId, int ordersPerSecond) {
        tape.request(
                World.OPERATOR,
                tape.start(new AmendSessionEncoder())
                        .unchanged(unchanged())
                        .sessionId(dice.spoils() ? -sessionId : sessionId)
                        .cancelOnDisconnect(dice.flag(dice.oneIn(3)))
                        .ordersPerSecond(dice.spoilInt(ordersPerSecond))
                        .burst(dice.spoilInt(dice.oneOf(1, 3, 50)))
                        .firmBps(dice.spoilShort(dice.oneOf(0, 0, 100, 9_000))));
    }

    private short unchanged() {
        return (short) (world.newestVersion() >= 5 && dice.oneIn(2) ? dice.between(1, 31) : 0);
    }
}
