package meridian.reference.generate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Owner;
import meridian.reference.generate.World.Trader;
import org.agrona.DirectBuffer;

/**
 * Makes up a small, crowded venue and everything that could happen to it. The same seed gives the same records, as long
 * as the exchange gives the same answers: its output must be passed to {@link #onOutput} as each record is handled.
 */
public final class SequenceGenerator implements OutputHandler {
    static final int WHALES_ABOVE = 500;

    private static final int USUAL_SPOIL_ODDS = 120;
    private static final int MAX_MARKETS = 7;
    private static final int MAX_OWNERS = 40;

    private final World world = new World();
    private final Dice dice;
    private final Tape tape;
    private final Traders traders;
    private final Operators operators;
    private final Nodes nodes;
    private final List<Trader> whales = new ArrayList<>();
    /** Each action appears as often as its weight. */
    private final List<Runnable> actions = new ArrayList<>();

    /** @param hostile whether to include extreme values, damaged bytes and writers that have no right to write */
    public SequenceGenerator(long seed, boolean hostile, RecordHandler handler) {
        dice = new Dice(seed, hostile);
        tape = new Tape(dice, world, handler);
        traders = new Traders(dice, world, tape);
        operators = new Operators(dice, world, tape);
        nodes = new Nodes(dice, world, tape);

        weigh(5_000, traders::newOrder);
        weigh(1_500, traders::cancel);
        weigh(1_800, traders::replace);
        weigh(40, traders::massCancel);
        weigh(60, traders::logInOrOut);
        weigh(400, () -> nodes.movePrice(dice.pick(world.markets), 0));
        weigh(200, () -> nodes.proposeLiquidation(dice.pick(world.owners), dice.pick(world.markets)));
        weigh(200, () -> tape.sendEmpty(RecordKind.TICK, 0));
        weigh(150, operators::moveMoney);
        weigh(20, nodes::alive);
        weigh(30, nodes::housekeeping);
        weigh(15, () -> nodes.activate(dice.oneOf(1, 2, 2, 2, 3), dice.oneIn(2)));
        weigh(15, operators::haltOrResume);
        weigh(30, operators::blockOrUnblock);
        weigh(3, operators::changeCredential);
        weigh(3, operators::fundInsurance);
        weigh(10, operators::drainAccount);
        weigh(10, this::crash);
        weigh(10, this::grow);
        weigh(1, () -> delist(dice.pick(world.markets)));
        weigh(1, this::deepBook);
        weigh(1, nodes::activateAsNodesExpire);
        weigh(1, () -> tape.nowNanos += dice.oneOf(300, 3_000, 70_000) * Tape.MILLISECOND);
    }

    /** Goes on until at least this many records exist in all. */
    public void generateUpTo(long records) {
        if (tape.sequence == 0) {
            open();
        }
        while (tape.sequence < records) {
            // Whole milliseconds, so that records land exactly on timeouts and funding times.
            tape.nowNanos += dice.oneOf(0, 0, 0, 1, 2) * Tape.MILLISECOND;
            dice.pick(actions).run();
        }
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        world.onOutput(channel, key, number, message, offset, length);
    }

    private void open() {
        if (dice.hostile) {
            operators.fundInsurance();
        }
        nodes.genesis(0);
        nodes.genesis(dice.between(1, 2));
        operators.openVenue();
        nodes.activate(2, true);
        whales.add(operators.openWhale(WHALES_ABOVE + 1));
        whales.add(operators.openWhale(WHALES_ABOVE + 2));
        for (int count = dice.between(2, 20); count > 0; count--) {
            operators.openAccount();
        }
        while (world.markets.size() < 3) {
            operators.listInstrument(world.markets.size() != 1);
        }
        dice.spoilOneIn = USUAL_SPOIL_ODDS;
    }

    /** Listings and openings are rare and have many fields, so theirs are spoiled more often. */
    private void grow() {
        dice.spoilOneIn = 12;
        operators.listAsset(dice.between(3, 9), dice.between(0, 13));
        operators.listInstrument(!dice.oneIn(3));
        if (world.owners.size() < MAX_OWNERS) {
            operators.openAccount();
        }
        dice.spoilOneIn = USUAL_SPOIL_ODDS;
        if (world.markets.size() > MAX_MARKETS) {
            world.markets.remove(world.markets.size() - 1);
        }
    }

    private void delist(Market market) {
        operators.setStatus(market, InstrumentStatus.Delisted);
        for (int count = 0; count < 30; count++) {
            traders.cancel();
            nodes.movePrice(market, 0);
        }
        if (world.markets.size() > 1) {
            world.markets.remove(market);
        }
    }

    private void crash() {
        Market market = dice.pick(world.markets);
        nodes.movePrice(market, (int) dice.scaleUpTo(600) * dice.oneOf(-1, 1));
        for (Owner owner : world.owners) {
            if (owner.sizeByInstrument.containsKey(market.id)) {
                nodes.proposeLiquidation(owner, market);
            }
        }
    }

    private void deepBook() {
        Market market = dice.pick(world.markets);
        boolean buy = dice.oneIn(2);
        boolean icebergLimit = dice.oneIn(40);
        dice.spoilOneIn = 0;
        nodes.movePrice(market, 0);
        traders.pileUp(
                dice.pick(whales),
                market,
                buy ? Side.Buy : Side.Sell,
                icebergLimit ? 20_100 : dice.between(990, 1_300),
                icebergLimit || dice.oneIn(3));
        dice.spoilOneIn = USUAL_SPOIL_ODDS;
        switch (dice.between(0, 5)) {
            case 0 -> delist(market);
            case 1 -> crash();
            default -> traders.sweep(dice.pick(whales), market, buy ? Side.Sell : Side.Buy);
        }
    }

    private void weigh(int weight, Runnable action) {
        actions.addAll(Collections.nCopies(weight, action));
    }
}
