package meridian.reference.generate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ConfirmAccessEncoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Owner;
import org.agrona.DirectBuffer;

/**
 * Makes up a small, crowded venue and everything that could happen to it. The same seed gives the same records, as long
 * as the exchange gives the same answers: its output must be passed to {@link #onOutput} as each record is handled.
 */
public final class SequenceGenerator implements OutputHandler {
    /** Add this to a seed for a sequence with every {@link Feature}. */
    public static final int VERSION_FOUR = 1_200_000;

    /** The same under cluster version 5. */
    public static final int VERSION_FIVE = 1_200_000_000;

    /** The same under cluster version 6. */
    public static final int VERSION_SIX = 1_400_000_000;

    /** The same under cluster version 7. */
    public static final int VERSION_SEVEN = 1_600_000_000;

    private static final int USUAL_SPOIL_ODDS = 120;
    private static final int MAX_MARKETS = 7;
    private static final int ACTIONS_PER_SHED_ORDER = 200;
    private static final int MAX_OWNERS = 40;
    private static final int DISKS = 5;

    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Traders traders;
    private final Listings listings;
    private final Operators operators;
    private final Nodes nodes;
    /** Each action appears as often as its weight. */
    private final List<Runnable> actions = new ArrayList<>();

    private int actionsTaken;

    /** Seeds below {@link #VERSION_FOUR} stay on cluster version 3. */
    public SequenceGenerator(long seed, boolean hostile, RecordHandler handler) {
        this(seed, hostile, seed < VERSION_FOUR ? Set.of() : EnumSet.allOf(Feature.class), handler);
    }

    /** @param hostile whether to include extreme values, damaged bytes and writers that have no right to write */
    public SequenceGenerator(long seed, boolean hostile, Set<Feature> features, RecordHandler handler) {
        dice = new Dice(seed, hostile);
        int newest = seed < VERSION_FIVE ? 4 : seed < VERSION_SIX ? 5 : seed < VERSION_SEVEN ? 6 : 7;
        int earlier = newest == 4 ? 0 : newest - 1;
        world = new World(dice.oneIn(4), features, newest, seed % 3 == 0 ? earlier : newest);
        tape = new Tape(dice, world, handler);
        traders = new Traders(dice, world, tape);
        listings = new Listings(dice, world, tape);
        operators = new Operators(dice, world, tape);
        nodes = new Nodes(dice, world, tape);
        Scenarios scenarios = new Scenarios(dice, world, tape, listings, operators, traders, nodes);
        DeepBooks deepBooks = new DeepBooks(dice, world, listings, operators, traders, nodes, scenarios);

        weigh(5_000, traders::newOrder);
        weigh(1_500, traders::cancel);
        weigh(1_800, traders::replace);
        weigh(40, traders::massCancel);
        weigh(60, traders::logInOrOut);
        weigh(400, () -> nodes.movePrice(dice.pick(world.markets), 0));
        weigh(200, () -> nodes.proposeLiquidation(dice.pick(world.owners), dice.pick(world.markets)));
        weigh(200, () -> tape.sendEmpty(RecordKind.TICK, 0));
        weigh(150, operators::moveMoney);
        Custody custody = new Custody(dice, world, tape);
        weigh(30, custody::sendOneTransferManyTimes);
        weigh(30, custody::freezeOrRelease);
        weigh(1, unspoiled(10, operators::openManySessions));
        weigh(15, nodes::alive);
        weigh(5, nodes::allAlive);
        weigh(30, nodes::housekeeping);
        if (newest >= 6) {
            weigh(8, nodes::moveWitnesses);
            LeverageChoices choices = new LeverageChoices(dice, world, tape);
            weigh(250, choices::any);
            weigh(25, choices::limitPosition);
            Backstops backstops = new Backstops(dice, world, tape, operators);
            weigh(60, backstops::enrol);
            weigh(1, backstops::enrolTooMany);
            weigh(15, backstops::setCap);
            Corrections corrections = new Corrections(dice, world, tape, operators);
            weigh(15, corrections::reverse);
            weigh(40, corrections::bust);
        }
        weigh(15, () -> nodes.activate(dice.oneOf(1, 2, 2, 2, 3), dice.oneIn(2)));
        weigh(15, operators::haltOrResume);
        weigh(30, () -> operators.block(dice.pick(world.owners), dice.oneIn(12)));
        weigh(30, () -> operators.disable(anySession(), dice.oneIn(15)));
        weigh(5, () -> operators.changeCredential(anySession()));
        weigh(3, operators::fundInsurance);
        weigh(10, this::drainAccount);
        weigh(3, this::squeezeCapacity);
        weigh(2, this::squeezeMemory);
        weigh(1, this::squeezeDisks);
        weigh(60, () -> world.markets.forEach(market -> nodes.jumpTo(market, market.mid)));
        weigh(10, this::grow);
        weigh(10, () -> scenarios.crash(dice.pick(world.markets)));
        weigh(10, () -> nodes.slide(dice.pick(world.markets)));
        weigh(4, () -> nodes.quarrel(dice.pick(world.markets)));
        weigh(6, () -> listings.changeFeeds(dice.pick(world.markets)));
        weigh(4, () -> listings.changeLimits(dice.pick(world.markets)));
        weigh(30, nodes::riskAlive);
        weigh(2, this::loseRiskReplicas);
        weigh(1, () -> scenarios.delist(dice.pick(world.markets)));
        weigh(40, unspoiled(1, scenarios::gamble));
        weigh(1, unspoiled(1, deepBooks::any));
        weigh(1, unspoiled(4, scenarios::ruinWithOrderOpen));
        weigh(1, unspoiled(20, scenarios::endlessFunding));
        weigh(1, unspoiled(dice.hostile ? 8 : 20, scenarios::catastrophe));
        weigh(1, nodes::activateAsNodesExpire);
        weigh(2, this::startTimeline);
        weigh(1, () -> tape.nowNanos += dice.oneOf(300, 3_000, 70_000) * Tape.MILLISECOND);
        if (!features.isEmpty()) {
            weighVersionFour(scenarios);
        }
    }

    private void weighVersionFour(Scenarios scenarios) {
        ExtendedOrders orders = new ExtendedOrders(dice, world, tape, traders);
        MarketMakers makers = new MarketMakers(dice, world, tape, traders);
        Upgrades upgrades = new Upgrades(dice, world, tape, nodes);
        Backlogs backlogs =
                new Backlogs(dice, world, tape, listings, operators, traders, nodes, orders, makers, upgrades);

        weigh(40, () -> upgrades.act(() -> dice.pick(actions).run()));
        weigh(60, upgrades::proceed);
        weigh(2_500, orders::any);
        weigh(3, unspoiled(1, backlogs::measureFootprint));
        weigh(1, unspoiled(2, backlogs::fillMemory));
        weigh(1, unspoiled(8, scenarios::catastrophe)); // Among all these it would be too rare to count on.
        weigh(Feature.STOPS, 400, orders::pair);
        weigh(Feature.STOPS, 400, orders::replaceStop);
        weigh(Feature.STOPS, 1, unspoiled(1, backlogs::cascade));
        weigh(Feature.TAGS, 600, orders::changeAccountOrder);
        weigh(Feature.TAGS, 300, orders::buyByAmount);
        weigh(
                Feature.TAGS,
                20,
                () -> orders.cancelAllOfAccount(
                        dice.pick(world.traders), dice.oneIn(4) ? 0 : dice.pick(world.markets).id));
        weigh(
                Feature.TAGS,
                2,
                () -> world.traders.add(
                        operators.openTrader(dice.favourite(world.owners), dice.oneOf(0, 0, 1_000), false)));
        weigh(Feature.TAGS, 1, unspoiled(3, backlogs::outliveATag));
        weigh(Feature.TAGS, 1, unspoiled(12, backlogs::cancelWholeAccountOverTenThousand));
        Replays replays = new Replays(dice, world, tape, orders, nodes);
        weigh(Feature.TAGS, 200, replays::any);
        weigh(Feature.TAGS, 1, unspoiled(3, replays::outnumberTheQueue));
        Amendments amendments = new Amendments(dice, world, tape);
        weigh(Feature.AMENDMENTS, 30, () -> amendments.amend(dice.favourite(world.markets)));
        weigh(Feature.AMENDMENTS, 5, amendments::amendAccount);
        weigh(Feature.AMENDMENTS, 10, () -> amendments.amendSession(anySession()));
        weigh(Feature.QUOTES, 1_200, makers::quote);
        weigh(Feature.QUOTES, 250, makers::protect);
        weigh(Feature.QUOTES, 60, makers::setTimer);
        weigh(Feature.QUOTES, 1, unspoiled(1, backlogs::longPull));
        weigh(Feature.QUOTES, 1, unspoiled(8, () -> backlogs.manyBecomeVoid(true)));
        weigh(Feature.EXPIRY, 1, unspoiled(8, () -> backlogs.manyBecomeVoid(false)));
        weigh(Feature.STOPS, 1, unspoiled(8, backlogs::burstOfTriggers));
        weigh(Feature.AUCTIONS, 4, operators::startAuction);
        weigh(Feature.AUCTIONS, 1, unspoiled(2, backlogs::largeAuction));
        if (world.newestVersion() >= 5) {
            weigh(Feature.AUCTIONS, 1, unspoiled(2, backlogs::reduceACrossedPostOnlyOrder));
            Overloads overloads = new Overloads(dice, world, tape, listings, operators, traders, nodes);
            weigh(1, unspoiled(3, overloads::squeeze));
            weigh(1, unspoiled(8, overloads::tooManyForOneRecord));
            weigh(1, unspoiled(15, overloads::crashWithoutRisk));
            weigh(Feature.AUCTIONS, 1, unspoiled(15, overloads::crashBesideAFrozenBook));
        }
        if (world.newestVersion() >= 7) {
            weigh(Feature.STOPS, 1, unspoiled(12, backlogs::closeBehindTenThousandBids));
        }
        FixEngines engines = new FixEngines(dice, world, tape, new ClearingFirms(dice, world, tape), orders);
        weigh(Feature.FIX, 1_200, engines::act);
        if (world.newestVersion() >= 6) {
            Copies copies = new Copies(dice, world, tape, nodes, orders, engines);
            Brackets brackets = new Brackets(dice, world, tape, traders, orders, nodes);
            weigh(Feature.STOPS, 300, brackets::toAnOrder);
            weigh(Feature.STOPS, 200, brackets::toAPosition);
            weigh(Feature.STOPS, 200, brackets::trail);
            weigh(Feature.STOPS, 1, unspoiled(1, brackets::trailABacklog));
            weigh(Feature.TAGS, 300, copies::any);
            weigh(Feature.TAGS, 1, copies::overflowTheMemory);
            weigh(Feature.FIX, 1, unspoiled(1, copies::finaliseAmidFixOrders));
            if (world.newestVersion() >= 7) {
                weigh(Feature.STOPS, 150, brackets::severalToAPosition);
                weigh(Feature.TAGS, 150, replays::withTerms);
                HeldWithdrawals held = new HeldWithdrawals(dice, world, tape, operators);
                weigh(8, held::hold);
                weigh(2, held::reverseADepositOfFees);
                weigh(5, held::sendShapes);
                Safeguards safeguards = new Safeguards(dice, world, tape, listings, operators, traders, nodes);
                weigh(Feature.STOPS, 1, unspoiled(3, safeguards::stopMeetsDust));
                weigh(Feature.STOPS, 1, unspoiled(1, safeguards::stopLacksRoom));
                weigh(1, unspoiled(1, safeguards::bustBothWays));
                weigh(1, unspoiled(1, safeguards::reverseWhatIsIsolated));
            }
        }
        Staff staff = new Staff(dice, world, tape, operators);
        weigh(Feature.ROLES, 8, () -> staff.delegate(() -> dice.pick(actions).run()));
        weigh(Feature.FEE_TIERS, 10, staff::defineTier);
        weigh(Feature.FEE_TIERS, 20, staff::assignTier);
        Families families = new Families(dice, world, tape, operators);
        weigh(Feature.SUB_ACCOUNTS, 8, families::open);
        weigh(Feature.SUB_ACCOUNTS, 150, families::moveFunds);
        if (world.newestVersion() >= 5) {
            weigh(Feature.SUB_ACCOUNTS, 10, unspoiled(1, () -> {
                families.fundANewcomer(() -> nodes.announceHeap(1));
                nodes.announceHeap(4_096);
            }));
        }
    }

    /** Goes on until at least this many records exist in all. */
    public void generateUpTo(long records) {
        if (tape.sequence == 0) {
            open();
        }
        while (tape.sequence < records) {
            // Mostly whole milliseconds, so that records land exactly on timeouts and funding times.
            long oddNanos = tape.nowNanos % Tape.MILLISECOND;
            tape.nowNanos += dice.oneOf(0, 0, 0, 1, 2) * Tape.MILLISECOND
                    + (dice.oneIn(20)
                            ? dice.scaleUpTo(Tape.MILLISECOND)
                            : oddNanos == 0 ? 0 : Tape.MILLISECOND - oddNanos);
            dice.pick(actions).run();
            if (++actionsTaken % ACTIONS_PER_SHED_ORDER == 0) {
                traders.shed(actionsTaken / ACTIONS_PER_SHED_ORDER);
            }
            if (world.lockedSessionId != 0 && dice.oneIn(10)) {
                traders.logIn(world.lockedSessionId);
                world.lockedSessionId = 0;
            }
        }
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        world.onOutput(channel, key, number, message, offset, length);
    }

    /** Some requests come from the old logins, and some orders meet the books before their prices are back. */
    private void startTimeline() {
        traders.logIn(World.PRICE_FEED);
        boolean operatorLogsIn = world.newestVersion() >= 7 && dice.oneIn(2);
        if (operatorLogsIn) {
            traders.logIn(World.OPERATOR);
        }
        long timelineId = nodes.startTimeline();
        if (operatorLogsIn) {
            operators.fundInsurance();
        }
        traders.logInFrom(timelineId - dice.between(0, 1), anySession());
        nodes.movePrice(dice.pick(world.markets), 0);
        for (int count = 0; count < 10; count++) {
            traders.newOrder(dice.pick(world.traders), dice.pick(world.markets));
            if (count == 4) {
                unspoiled(1, () -> List.copyOf(world.loggedIn).forEach(traders::logIn))
                        .run();
            }
        }
        if (world.newestVersion() >= 6) {
            endHolds();
        }
        world.markets.forEach(market -> nodes.jumpTo(market, market.mid));
    }

    /** The first attempt to open a book may come too early. */
    private void endHolds() {
        operators.setStatus(dice.pick(world.markets), InstrumentStatus.Open);
        tape.request(World.OPERATOR, tape.start(new ConfirmAccessEncoder()));
        if (dice.oneIn(2)) {
            tape.unmeasuredTicks = 0;
            tape.sendEmpty(RecordKind.TICK, 0);
            world.markets.forEach(market -> operators.setStatus(market, InstrumentStatus.Open));
        }
    }

    /** A market crashes while nobody proposes liquidations. */
    private void loseRiskReplicas() {
        Market market = dice.pick(world.markets);
        nodes.silenceRisk();
        nodes.jump(market, dice.oneOf(-1_500, 1_500));
        for (int count = 0; count < 10; count++) {
            tape.sendEmpty(RecordKind.TICK, 0);
            traders.newOrder(dice.pick(world.traders), market);
        }
        nodes.riskAlive();
    }

    private void open() {
        if (dice.hostile) {
            operators.fundInsurance();
        }
        nodes.genesis(0);
        nodes.genesis(dice.between(1, 2));
        operators.fundInsurance();
        listings.listAssets();
        nodes.riskAlive();
        operators.openOwnSessions();
        operators.fundInsurance();
        nodes.activate(2, true);
        world.whales.add(operators.openWhale());
        world.whales.add(operators.openWhale());
        for (int count = dice.between(2, 20); count > 0; count--) {
            operators.openAccount();
        }
        while (world.markets.size() < 3) {
            listings.listAny(world.markets.size() != 1);
        }
        dice.spoilOneIn = USUAL_SPOIL_ODDS;
    }

    /** Listings and openings are rare and have many fields, so theirs are spoiled more often. */
    private void grow() {
        dice.spoilOneIn = dice.oneOf(12, 30);
        listings.listAsset(dice.between(4, 40), dice.between(0, 13));
        listings.listAny(!dice.oneIn(3));
        if (world.owners.size() < MAX_OWNERS) {
            operators.openAccount();
        }
        dice.spoilOneIn = USUAL_SPOIL_ODDS;
        if (world.markets.size() > MAX_MARKETS) {
            Market dropped = world.markets.remove(dice.oneIn(4) ? 0 : MAX_MARKETS);
            operators.setStatus(dropped, InstrumentStatus.Delisted);
        }
    }

    private int anySession() {
        return dice.oneIn(20) ? dice.between(1, 3) : dice.pick(world.traders).sessionId();
    }

    /** Leaves an account on the brink, or empties the fee balance. */
    private void drainAccount() {
        Owner owner = dice.pick(world.owners);
        operators.drain(world.whales.stream().anyMatch(whale -> whale.owner() == owner) ? 0 : owner.accountId);
    }

    /** For a while the venue is nearly full, either for all or for large accounts. */
    private void squeezeCapacity() {
        int places = world.openOrders + dice.between(-1, 3);
        operators.setCapacity(dice.oneIn(2) ? places : places * 4 / 3);
        for (int count = 0; count < 40; count++) {
            traders.newOrder(dice.pick(dice.oneIn(2) ? world.whales : world.traders), dice.pick(world.markets));
        }
        unspoiled(1, () -> operators.setCapacity(2_000_000)).run();
    }

    /** For a while disks run short, and their reports grow old. They are seldom full, since that empties the books. */
    private void squeezeDisks() {
        int worstLevel = dice.oneIn(5) ? 3 : 1;
        operators.setRetention();
        for (int count = 0; count < 20; count++) {
            nodes.reportDisk(dice.between(1, DISKS), dice.between(0, worstLevel));
            traders.newOrder();
            traders.replace();
            nodes.proposeLiquidation(dice.pick(world.owners), dice.pick(world.markets));
            tape.nowNanos += worstLevel > 1 ? dice.oneOf(0, 1_000, 1_000, 1_000, 1_001) * Tape.MILLISECOND : 0;
            tape.sendEmpty(RecordKind.TICK, 0);
        }
        unspoiled(1, () -> IntStream.rangeClosed(1, DISKS).forEach(node -> nodes.reportDisk(node, 0)))
                .run();
    }

    /** For a while a replica's heap is about as small as the venue can do with. */
    private void squeezeMemory() {
        unspoiled(1, () -> nodes.announceHeap(dice.between(32, 44))).run();
        grow();
        operators.moveMoney();
        for (int count = 0; count < 20; count++) {
            traders.newOrder(dice.pick(world.traders), dice.pick(world.markets));
        }
        unspoiled(1, () -> nodes.announceHeap(4_096)).run();
    }

    /** A story would not get far if its steps were spoiled. It is told one time in so many. */
    private Runnable unspoiled(int odds, Runnable story) {
        return () -> {
            if (dice.oneIn(odds)) {
                dice.spoilOneIn = 0;
                story.run();
                dice.spoilOneIn = USUAL_SPOIL_ODDS;
            }
        };
    }

    private void weigh(Feature feature, int weight, Runnable action) {
        weigh(world.uses(feature) ? weight : 0, action);
    }

    private void weigh(int weight, Runnable action) {
        actions.addAll(Collections.nCopies(weight, action));
    }
}
