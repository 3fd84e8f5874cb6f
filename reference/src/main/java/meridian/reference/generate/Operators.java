package meridian.reference.generate;

import static meridian.reference.generate.World.OPERATOR;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.sbe.BlockAccountEncoder;
import meridian.protocol.sbe.ChangeCredentialEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.FundInsuranceEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetInstrumentStatusEncoder;
import meridian.protocol.sbe.WithdrawEncoder;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Owner;
import meridian.reference.generate.World.Trader;

/** Listings, accounts, money and market controls. */
final class Operators {
    private static final int[] ASSET_DECIMALS = {0, 6, 8, 4};
    private static final long LARGEST_TERM = 1_000_000_000_000L;
    private static final long LARGEST_VALUE = 900_000_000_000_000L;
    private static final List<InstrumentStatus> STATUSES =
            List.of(InstrumentStatus.CancelOnly, InstrumentStatus.Halted, InstrumentStatus.NULL_VAL);

    private final Dice dice;
    private final World world;
    private final Tape tape;
    /** Some venues count their money in single atoms, so that margins are met exactly and rounding matters. */
    private final boolean pennies;

    private int lastSessionId = World.CLEARING;
    private long lastReference;

    Operators(Dice dice, World world, Tape tape) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        pennies = dice.oneIn(4);
    }

    void openVenue() {
        fundInsurance();
        for (int assetId = 1; assetId < ASSET_DECIMALS.length; assetId++) {
            listAsset(assetId, ASSET_DECIMALS[assetId]);
        }
        openSession(World.PRICE_FEED, SessionKind.PriceFeed, 0, 0);
        openSession(World.CLEARING, SessionKind.Clearing, 0, 0);
    }

    void listAsset(int assetId, int decimals) {
        tape.request(
                OPERATOR,
                tape.start(new ListAssetEncoder())
                        .assetId(dice.spoilShort(assetId))
                        .decimals(dice.spoilShort(decimals))
                        .symbol("A" + assetId));
    }

    void listInstrument(boolean perpetual) {
        Market market = new Market();
        market.id = dice.oneIn(20) ? 1_023 : dice.between(1, 1_023);
        market.perpetual = perpetual;
        market.tick = pennies ? 1 : dice.oneOf(1, 1, 5, 25);
        market.lot = pennies ? 1 : dice.oneOf(1, 1, 3, 10);
        int priceDecimals = pennies ? 3 : dice.between(2, 3);
        int quantityDecimals = pennies ? 3 : dice.between(2, 3);
        long multiplier = (long) Math.pow(10, ASSET_DECIMALS[1] - priceDecimals - quantityDecimals);
        chooseScale(market, multiplier);
        long lotNotional = market.mid * market.lot * multiplier;
        int initialMargin = dice.oneOf(100, 200, 500, 1_000, 10_000);
        int maintenanceMargin = Math.min(5_000, dice.oneIn(2) ? initialMargin - 1 : initialMargin / 2);
        int takerFee = Math.min(dice.oneOf(0, 5, 7, 30, 1_000), perpetual ? maintenanceMargin / 4 : 1_000);
        boolean crossRate = !perpetual && dice.oneIn(4);

        boolean listed = tape.request(
                OPERATOR,
                tape.start(new ListInstrumentEncoder())
                        .instrumentId(dice.spoilShort(market.id))
                        .kind(perpetual ? InstrumentKind.Perpetual : InstrumentKind.Spot)
                        .symbol("M-" + market.id)
                        .baseAssetId(dice.spoilShort(crossRate ? 1 : dice.between(2, 3)))
                        .quoteAssetId(dice.spoilShort(crossRate ? 2 : 1))
                        .priceDecimals(dice.spoilShort(priceDecimals + (crossRate ? 2 : 0)))
                        .quantityDecimals(dice.spoilShort(quantityDecimals))
                        .tickSize(dice.spoil(market.tick))
                        .lotSize(dice.spoil(market.lot))
                        .maxPrice(dice.spoil(market.maxPrice))
                        .maxQuantity(dice.spoil(market.maxQuantity))
                        .minNotional(dice.spoil(dice.oneIn(4) ? 2 * lotNotional : 0))
                        .maxNotional(dice.spoil(dice.oneIn(4) ? market.usualLots * 5 * lotNotional : Long.MAX_VALUE))
                        .referencePrice(dice.spoil(market.mid + dice.between(0, 1)))
                        .bandBps(dice.spoilShort(dice.oneOf(1, 100, 500, 1_000, 1_000, 9_000)))
                        .makerFeeBps(dice.spoilShort(dice.between(-takerFee, takerFee)))
                        .takerFeeBps(dice.spoilShort(takerFee))
                        .initialMarginBps(dice.spoilShort(initialMargin))
                        .maintenanceMarginBps(dice.spoilShort(maintenanceMargin))
                        .liquidationFeeBps(dice.spoilShort(dice.oneOf(0, 50, 1_000)))
                        .fundingIntervalSeconds(dice.spoilInt(dice.oneOf(1, 3, 60)))
                        .indexTimeoutMillis(dice.spoilInt(dice.oneOf(300, 3_000, 60_000)))
                        .indexStepBps(dice.spoilShort(dice.oneOf(500, 2_000, 10_000)))
                        .tierQuantity(dice.spoil(market.lot * Math.max(1, market.usualLots) * dice.oneOf(1, 10, 100)))
                        .maxOpenInterest(dice.spoil(market.maxQuantity * dice.oneOf(1, 3, 10)))
                        .impactNotional(dice.spoil(lotNotional * dice.oneOf(1, 10))));
        if (listed) {
            world.add(market);
        }
    }

    void openAccount() {
        int accountId = dice.oneIn(200)
                ? 999_999
                : dice.oneIn(10) ? dice.oneOf(1_000, 1_001, 2_000, 2_500) : dice.between(1, 300);
        Owner owner = openAccount(accountId, dice.oneOf(3, 40, 1_000, 1_000));
        if (owner == null) {
            return;
        }
        for (int count = dice.between(1, 2); count > 0; count--) {
            openTrader(owner, dice.oneOf(0, 0, 0, 30, 1_000));
        }
        long wealth = pennies ? dice.scaleUpTo(500) : dice.scaleUpTo(1 << 24) * dice.oneOf(1_000, 100_000, 10_000_000);
        for (int assetId = 1; assetId < ASSET_DECIMALS.length; assetId++) {
            deposit(accountId, assetId, wealth);
        }
    }

    /** A trader whom neither funds nor limits hold back. */
    Trader openWhale(int accountId) {
        Owner owner = openAccount(accountId, 1_000_000);
        for (int assetId = 1; assetId < ASSET_DECIMALS.length; assetId++) {
            deposit(accountId, assetId, 100_000_000_000_000_000L);
        }
        return openTrader(owner, 0);
    }

    void moveMoney() {
        int accountId = dice.pick(world.owners).accountId;
        int assetId = dice.oneOf(1, 1, 1, 2, 3);
        long amount = dice.scaleUpTo(pennies ? 100 : dice.oneIn(100) ? Long.MAX_VALUE : 1L << 40);
        if (dice.oneIn(2)) {
            deposit(accountId, assetId, amount);
        } else {
            withdraw(dice.oneIn(10) ? 0 : accountId, assetId, amount);
        }
    }

    /** Takes out every free atom, which tests the margin to the last unit and leaves the account on the brink. */
    void drainAccount() {
        int accountId = dice.pick(world.owners).accountId;
        if (accountId > SequenceGenerator.WHALES_ABOVE && accountId < 1_000) {
            return;
        }
        for (long amount = 1L << 50; amount > 0; amount /= 2) {
            withdraw(accountId, 1, amount);
        }
    }

    void fundInsurance() {
        tape.request(
                OPERATOR,
                tape.start(new FundInsuranceEncoder())
                        .reference(dice.spoil(++lastReference))
                        .amount(dice.spoil(dice.scaleUpTo(1L << 34))));
    }

    void setStatus(Market market, InstrumentStatus status) {
        tape.request(
                OPERATOR,
                tape.start(new SetInstrumentStatusEncoder())
                        .instrumentId(dice.spoilShort(market.id))
                        .status(status));
    }

    void haltOrResume() {
        if (dice.oneIn(3)) {
            setStatus(dice.pick(world.markets), dice.pick(STATUSES));
        } else {
            world.markets.forEach(market -> setStatus(market, InstrumentStatus.Open));
        }
    }

    void blockOrUnblock() {
        int accountId = dice.spoilInt(dice.pick(world.owners).accountId);
        tape.request(
                OPERATOR,
                tape.start(new BlockAccountEncoder()).accountId(accountId).blocked(dice.flag(dice.oneIn(8))));
    }

    void changeCredential() {
        tape.request(OPERATOR, tape.start(new ChangeCredentialEncoder()).sessionId(dice.spoilInt(dice.between(1, 99))));
    }

    /** An ordinary market, one priced a few ticks above zero, or one whose products come close to 64 bits. */
    private void chooseScale(Market market, long multiplier) {
        boolean huge = !pennies && dice.oneIn(6);
        market.mid = market.tick * (pennies || dice.oneIn(8) ? dice.between(2, 40) : dice.between(300, 40_000));
        market.maxPrice = market.mid * dice.oneOf(1, 2, 10, 10, 10) + 5 * market.tick;
        if (huge && dice.oneIn(3)) {
            market.maxPrice = LARGEST_TERM;
            market.mid = LARGEST_TERM / dice.oneOf(1, 2, 10);
        }
        market.maxQuantity = huge
                ? Math.min(LARGEST_TERM, LARGEST_VALUE / multiplier / market.maxPrice)
                : market.lot * dice.oneOf(300, 20_000, 100_000);
        market.usualLots = huge ? market.maxQuantity / market.lot / 10 : pennies ? 8 : 100;
    }

    private Owner openAccount(int accountId, int maxOpenOrders) {
        OpenAccountEncoder request = tape.start(new OpenAccountEncoder())
                .accountId(dice.spoilInt(accountId))
                .clearingSessionId(dice.spoilInt(dice.oneIn(3) ? 0 : World.CLEARING))
                .maxOpenOrders(dice.spoilInt(maxOpenOrders))
                .maxIcebergs(dice.spoilInt(Math.min(20_000, maxOpenOrders)));
        if (!tape.request(OPERATOR, request)) {
            return null;
        }
        Owner owner = new Owner();
        owner.accountId = accountId;
        world.owners.add(owner);
        return owner;
    }

    private Trader openTrader(Owner owner, int ordersPerSecond) {
        Trader trader = new Trader(++lastSessionId, owner, new ArrayList<>());
        if (openSession(trader.sessionId(), SessionKind.Trader, owner.accountId, ordersPerSecond)) {
            world.add(trader);
        }
        return trader;
    }

    private boolean openSession(int sessionId, SessionKind kind, int accountId, int ordersPerSecond) {
        return tape.request(
                OPERATOR,
                tape.start(new OpenSessionEncoder())
                        .sessionId(dice.spoilInt(sessionId))
                        .kind(kind)
                        .accountId(dice.spoilInt(accountId))
                        .cancelOnDisconnect(dice.flag(dice.oneIn(3)))
                        .ordersPerSecond(dice.spoilInt(ordersPerSecond))
                        .burst(dice.spoilInt(dice.oneOf(1, 3, 50))));
    }

    private void deposit(int accountId, int assetId, long amount) {
        tape.request(
                OPERATOR,
                tape.start(new DepositEncoder())
                        .accountId(dice.spoilInt(accountId))
                        .assetId(dice.spoilShort(assetId))
                        .amount(dice.spoil(amount))
                        .reference(dice.spoil(++lastReference)));
    }

    private void withdraw(int accountId, int assetId, long amount) {
        tape.request(
                OPERATOR,
                tape.start(new WithdrawEncoder())
                        .accountId(dice.spoilInt(accountId))
                        .assetId(dice.spoilShort(assetId))
                        .amount(dice.spoil(amount))
                        .reference(dice.spoil(++lastReference)));
    }
}
