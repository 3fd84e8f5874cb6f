package meridian.reference.generate;

import static meridian.reference.generate.World.OPERATOR;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import meridian.protocol.sbe.BlockAccountEncoder;
import meridian.protocol.sbe.ChangeCredentialEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.DisableSessionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.FundInsuranceEncoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetCapacityEncoder;
import meridian.protocol.sbe.SetInstrumentStatusEncoder;
import meridian.protocol.sbe.SetRetentionEncoder;
import meridian.protocol.sbe.StartAuctionEncoder;
import meridian.protocol.sbe.WithdrawEncoder;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Owner;
import meridian.reference.generate.World.Trader;

/** Accounts, sessions, money and market controls. */
final class Operators {
    private static final List<InstrumentStatus> STATUSES =
            List.of(InstrumentStatus.CancelOnly, InstrumentStatus.Halted, InstrumentStatus.NULL_VAL);

    private final Dice dice;
    private final World world;
    private final Tape tape;
    /** Some venues keep their insurance fund full, and others starve it. */
    private final long largestFundPayment;

    private int lastSessionId = World.THIRD_FEED;
    /** Accounts that scenarios open start here, above those of the crowd. */
    private int lastAccountId = 3_000;

    private long lastReference;

    Operators(Dice dice, World world, Tape tape) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        largestFundPayment = 1L << dice.oneOf(8, 24, 40, 54, 54);
    }

    void openOwnSessions() {
        openSession(World.PRICE_FEED, SessionKind.PriceFeed, 0, dice.oneOf(0, 0, 0, 100_000), false);
        openSession(World.CLEARING, SessionKind.Clearing, 0, 0, false);
        openSession(World.SECOND_FEED, SessionKind.PriceFeed, 0, 0, false);
        openSession(World.THIRD_FEED, SessionKind.PriceFeed, 0, 0, false);
    }

    void openClerk(int sessionId) {
        openSession(sessionId, SessionKind.Operator, 0, 0, false);
    }

    /** One more member of the crowd. */
    void openAccount() {
        int accountId = dice.oneIn(200)
                ? 999_999
                : dice.oneIn(10) ? dice.oneOf(1_000, 1_001, 2_000, 2_500) : dice.between(1, 300);
        Owner owner = openAccount(accountId, dice.oneOf(3, 40, 1_000, 1_000), dice.oneOf(0, 2, 50, 50));
        if (owner == null) {
            return;
        }
        world.owners.add(owner);
        for (int count = dice.between(1, 2); count > 0; count--) {
            world.traders.add(openTrader(owner, dice.oneOf(0, 0, 0, 30, 1_000), dice.oneIn(3)));
        }
        long wealth = world.pennies
                ? dice.scaleUpTo(5_000)
                : dice.scaleUpTo(1 << 24) * dice.oneOf(1_000, 100_000, 100_000_000);
        for (int assetId = 1; assetId <= Listings.ASSETS; assetId++) {
            deposit(accountId, assetId, wealth);
        }
    }

    /** A trader whom neither funds nor limits hold back. */
    Trader openWhale() {
        Trader whale = openUnlimited(2 * Listings.LARGEST_NOTIONAL);
        for (int assetId = 2; assetId <= Listings.ASSETS; assetId++) {
            deposit(whale.owner().accountId, assetId, 2 * Listings.LARGEST_NOTIONAL);
        }
        world.owners.add(whale.owner());
        world.traders.add(whale);
        return whale;
    }

    /** A trader whom only its margin holds back. It is not one of the crowd. Nothing may be spoiled meanwhile. */
    Trader openUnlimited(long collateral) {
        Owner owner = new Owner(++lastAccountId);
        openAccount(owner.accountId, 1_000_000, 20_000);
        deposit(owner.accountId, 1, collateral);
        return openTrader(owner, 0, dice.oneIn(2));
    }

    /** An account with a session and no money, which never acts. */
    int openIdle() {
        int spoilOneIn = dice.spoilOneIn;
        dice.spoilOneIn = 0;
        int accountId = openUnlimited(0).owner().accountId;
        dice.spoilOneIn = spoilOneIn;
        return accountId;
    }

    Trader openTrader(Owner owner, int ordersPerSecond, boolean cancelOnDisconnect) {
        Trader trader = new Trader(++lastSessionId, owner, new ArrayList<>());
        openSession(
                trader.sessionId(),
                SessionKind.Trader,
                owner.accountId,
                ordersPerSecond,
                cancelOnDisconnect,
                owner.hasSession && dice.oneIn(10));
        owner.hasSession = true;
        owner.sessions.add(trader);
        world.tradersBySession.put(trader.sessionId(), trader);
        if (world.newestVersion() >= 6 && owner.sessions.size() == 1 && dice.oneIn(4)) {
            LeverageChoices.isolateAll(tape, trader);
        }
        return trader;
    }

    /** Takes an account with little or nothing in it to its limit of listening sessions, and has two vie for the last place. */
    void openManySessions() {
        Trader first = openUnlimited(dice.between(0, 1));
        for (int count = 0; count < 80; count++) {
            openTrader(first.owner(), 0, false);
        }
        disable(first.sessionId(), true);
        openTrader(first.owner(), 0, false);
        deposit(first.owner().accountId, 1, dice.between(0, 1));
        disable(first.sessionId(), false);
        disable(first.sessionId() + 1, true);
        disable(first.sessionId(), false);
    }

    void moveMoney() {
        int accountId = dice.pick(world.owners).accountId;
        int assetId = dice.oneOf(1, 1, 1, 2, 3, 4);
        long amount = dice.scaleUpTo(world.pennies ? 1_000 : dice.oneIn(100) ? Long.MAX_VALUE : 1L << 40);
        if (dice.oneIn(2)) {
            deposit(accountId, assetId, amount);
        } else {
            withdraw(dice.oneIn(10) ? 0 : accountId, assetId, amount);
        }
    }

    /** Takes out every atom that may go, which tests the margin or the cover to the last unit. */
    void drain(int accountId) {
        for (long amount = 1L << 50; amount > 0; amount /= 2) {
            withdraw(accountId, 1, amount);
        }
    }

    void fundInsurance() {
        fundInsurance(dice.oneIn(2) ? largestFundPayment : dice.scaleUpTo(largestFundPayment));
    }

    void fundInsurance(long amount) {
        tape.request(
                OPERATOR,
                tape.start(new FundInsuranceEncoder())
                        .amount(dice.spoil(amount))
                        .reference(reference()));
    }

    void setStatus(Market market, InstrumentStatus status) {
        tape.request(
                OPERATOR,
                tape.start(new SetInstrumentStatusEncoder())
                        .expectedStatus((short) (world.newestVersion() >= 5 && dice.oneIn(20) ? dice.between(1, 3) : 0))
                        .instrumentId(dice.spoilShort(market.id))
                        .status(status));
    }

    /** With no markets, it is for all that are closed. */
    boolean startAuction(List<Market> markets, long millis) {
        BitSet books = new BitSet();
        markets.forEach(market -> books.set(dice.spoilInt(market.id) & 1_023));
        byte[] bits = books.toByteArray();
        return tape.request(
                OPERATOR,
                tape.start(new StartAuctionEncoder()).millis(dice.spoil(millis)).putBooks(bits, 0, bits.length));
    }

    void startAuction() {
        startAuction(
                Stream.generate(() -> dice.pick(world.markets))
                        .limit(dice.oneOf(0, 1, 1, 2))
                        .toList(),
                dice.oneIn(10) ? dice.oneOf(999, 86_400_000, 86_400_001) : 1_000);
    }

    void haltOrResume() {
        if (dice.oneIn(3)) {
            setStatus(dice.pick(world.markets), dice.pick(STATUSES));
        } else {
            world.markets.forEach(market -> setStatus(market, InstrumentStatus.Open));
            if (world.uses(Feature.AUCTIONS)) {
                startAuction(List.of(), 1_000);
            }
        }
    }

    void block(Owner owner, boolean blocked) {
        tape.request(
                OPERATOR,
                tape.start(new BlockAccountEncoder())
                        .accountId(dice.spoilInt(owner.accountId))
                        .blocked(dice.flag(blocked)));
    }

    void disable(int sessionId, boolean disabled) {
        tape.request(
                OPERATOR,
                tape.start(new DisableSessionEncoder())
                        .sessionId(dice.spoilInt(sessionId))
                        .disabled(dice.flag(disabled)));
    }

    void changeCredential(int sessionId) {
        byte[] credential = newCredential(sessionId);
        tape.request(
                OPERATOR,
                tape.start(new ChangeCredentialEncoder())
                        .sessionId(dice.spoilInt(sessionId))
                        .putCredential(credential, 0, credential.length));
    }

    void setRetention() {
        tape.request(OPERATOR, tape.start(new SetRetentionEncoder()).seconds(dice.oneOf(-1, 0, 1, Integer.MAX_VALUE)));
    }

    boolean setCapacity(int maxOpenOrders) {
        return tape.request(OPERATOR, tape.start(new SetCapacityEncoder()).maxOpenOrders(dice.spoilInt(maxOpenOrders)));
    }

    private Owner openAccount(int accountId, int maxOpenOrders, int maxIcebergs) {
        OpenAccountEncoder request = tape.start(new OpenAccountEncoder())
                .accountId(dice.spoilInt(accountId))
                .clearingSessionId(dice.spoilInt(
                        dice.oneIn(3) ? 0 : dice.oneIn(20) ? ClearingFirms.anySession(dice) : World.CLEARING))
                .maxOpenOrders(dice.spoilInt(maxOpenOrders))
                .maxIcebergs(dice.spoilInt(maxIcebergs));
        return tape.request(OPERATOR, request) ? new Owner(accountId) : null;
    }

    private void openSession(
            int sessionId, SessionKind kind, int accountId, int ordersPerSecond, boolean cancelOnDisconnect) {
        openSession(sessionId, kind, accountId, ordersPerSecond, cancelOnDisconnect, false);
    }

    private void openSession(
            int sessionId,
            SessionKind kind,
            int accountId,
            int ordersPerSecond,
            boolean cancelOnDisconnect,
            boolean ordersOnly) {
        boolean key = world.uses(Feature.TAGS) && dice.spoilOneIn != 0 && dice.oneIn(4);
        byte[] credential = newCredential(sessionId);
        boolean opened = tape.request(
                OPERATOR,
                tape.start(new OpenSessionEncoder())
                        .putCredential(credential, 0, credential.length)
                        .sessionId(dice.spoilInt(sessionId))
                        .kind(kind)
                        .readOnly(key ? dice.flag(dice.oneIn(3)) : Flag.No)
                        .keyNonce(key ? dice.between(-1, 2) : 0)
                        .ordersOnly(dice.flag(ordersOnly || dice.spoils()))
                        .accountId(dice.spoilInt(accountId))
                        .cancelOnDisconnect(dice.flag(cancelOnDisconnect))
                        .ordersPerSecond(dice.spoilInt(ordersPerSecond))
                        .burst(dice.spoilInt(kind == SessionKind.Trader ? dice.oneOf(1, 3, 50) : 10))
                        .firmBps(dice.spoilShort(dice.oneIn(4) ? dice.oneOf(1, 100, 500, 2_000, 9_000) : 0)));
        if (!opened) {
            world.unopenedSessions.add(sessionId);
        }
    }

    private byte[] newCredential(int sessionId) {
        ByteBuffer credential =
                ByteBuffer.allocate(OpenSessionEncoder.credentialLength()).order(ByteOrder.LITTLE_ENDIAN);
        SplittableRandom bits = new SplittableRandom(tape.sequence);
        while (credential.hasRemaining()) {
            credential.putLong(bits.nextLong());
        }
        long mark = credential.getLong(Long.BYTES) ^ credential.getLong(credential.capacity() - Long.BYTES);
        world.passwordMarks.put(sessionId, mark);
        return credential.array();
    }

    void deposit(int accountId, int assetId, long amount) {
        tape.request(
                OPERATOR,
                tape.start(new DepositEncoder())
                        .accountId(dice.spoilInt(accountId))
                        .assetId(dice.spoilShort(assetId))
                        .amount(dice.spoil(amount))
                        .reference(reference()));
    }

    void withdraw(int accountId, int assetId, long amount) {
        tape.request(
                OPERATOR,
                tape.start(new WithdrawEncoder())
                        .accountId(dice.spoilInt(accountId))
                        .assetId(dice.spoilShort(assetId))
                        .amount(dice.spoil(amount))
                        .reference(reference()));
    }

    long lastReference() {
        return lastReference;
    }

    /** An old one is refused only if its transfer was carried out. */
    private long reference() {
        return dice.spoils() ? dice.between(0, (int) lastReference) : dice.spoil(++lastReference);
    }
}
