package meridian.reference.generate;

import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ActivateEncoder;
import meridian.protocol.sbe.DiskLevel;
import meridian.protocol.sbe.DiskReportEncoder;
import meridian.protocol.sbe.FenceEncoder;
import meridian.protocol.sbe.FinaliseVersionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.IndexPriceEncoder;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.MoveWitnessesEncoder;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.RiskAliveEncoder;
import meridian.protocol.sbe.SetVersionEncoder;
import meridian.protocol.sbe.SetWitnessEncoder;
import meridian.protocol.sbe.SnapshotMarkerEncoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedEncoder;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Owner;
import org.agrona.sbe.MessageEncoderFlyweight;

/** What the venue's own nodes, its price feeds and its rule switches put into the sequence. */
final class Nodes {
    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final ClearingFirms firms;
    private int proposals;
    private long timelineId;

    Nodes(Dice dice, World world, Tape tape) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        firms = new ClearingFirms(dice, world, tape);
    }

    void genesis(int rules) {
        GenesisEncoder genesis = tape.start(new GenesisEncoder()).rules((short) rules);
        for (int place = 0; place < GenesisEncoder.witnessesLength(); place++) {
            genesis.witnesses(place, (short) (place == 0 ? 1 : dice.oneOf(0, 0, 1, 2, 3, 4, 5, -1, 1_023, 1_024)));
        }
        service(genesis.clusterVersion(world.foundedOn));
    }

    /** A few of them begin nothing: they have no ID, the present one, or a node as their writer. */
    long startTimeline() {
        long parentId = timelineId;
        timelineId = dice.oneIn(6) ? dice.oneOf(0, 1) * parentId : tape.sequence * 0x9E3779B97F4A7C15L >>> 1;
        tape.nowNanos += dice.oneOf(0, 300, 3_000) * Tape.MILLISECOND;
        TimelineStartedEncoder started = tape.start(new TimelineStartedEncoder())
                .timelineId(timelineId)
                .parentId(parentId)
                .unmeasured(world.newestVersion() >= 5 ? dice.flag(dice.oneIn(2)) : Flag.No)
                .missedNanos(
                        world.newestVersion() >= 5 ? dice.spoil(dice.oneOf(0, 20, 500, 45_000) * Tape.MILLISECOND) : 0)
                .cause(dice.oneIn(4) ? TimelineCause.RecordsGivenUp : TimelineCause.ColdStart);
        if (!world.features.isEmpty() && dice.oneIn(4)) {
            started.cause(dice.oneIn(5) ? TimelineCause.Restored : TimelineCause.Promoted);
            for (int count = dice.between(0, 4); count > 0; count--) {
                started.witnesses(dice.between(0, 4), (short) dice.oneOf(1, 2, 6, 7, -1, 1_023, 1_024));
            }
        }
        tape.send(RecordKind.SERVICE, dice.oneIn(10) ? 1 : 0, started);
        tape.unmeasuredTicks = world.newestVersion() >= 5 ? dice.oneOf(0, 3, 30) : 0;
        return timelineId;
    }

    void alive() {
        service(tape.start(new NodeAliveEncoder())
                .incarnation(dice.between(1, 3))
                .oldestRules(dice.spoilShort(1))
                .newestRules(dice.spoilShort(dice.oneIn(30) ? 1 : 2))
                .newestVersion(3 + (int) (tape.sequence % 2))
                .heapMegabytes(dice.oneOf(0, -1, 4_096, 4_096, Integer.MAX_VALUE)));
    }

    void announceHeap(int megabytes) {
        tape.send(
                RecordKind.SERVICE,
                1,
                tape.start(new NodeAliveEncoder())
                        .oldestRules((short) 1)
                        .newestRules((short) 2)
                        .heapMegabytes(megabytes));
    }

    void reportDisk(int node, int level) {
        tape.send(
                RecordKind.SERVICE,
                node,
                tape.start(new DiskReportEncoder())
                        .sequencer(dice.flag(node <= 3))
                        .quorum(dice.spoilShort(node <= 3 ? 2 : 1))
                        .level(DiskLevel.get((short) level)));
    }

    /** Every node that may have been made a witness, since a switch needs the word of each. */
    void allAlive() {
        for (int node : new int[] {1, 2, 3, 4, 5, 6, 7, 1_023}) {
            NodeAliveEncoder alive = tape.start(new NodeAliveEncoder()).incarnation(1);
            tape.send(
                    RecordKind.SERVICE,
                    node,
                    alive.oldestRules((short) 1).newestRules((short) 2).newestVersion(world.newestVersion()));
        }
    }

    void moveWitnesses() {
        MoveWitnessesEncoder move = tape.start(new MoveWitnessesEncoder());
        for (int place = 0; place < MoveWitnessesEncoder.witnessesLength(); place++) {
            move.witnesses(place, (short) dice.oneOf(0, 0, 1, 2, 3, 6, 7, -1, 1_023, 1_024));
        }
        service(move);
    }

    void housekeeping() {
        switch (dice.between(0, 4)) {
            case 0 -> genesis(dice.between(0, 2));
            case 1 -> service(tape.start(new FenceEncoder()).firstDivergentSequence(dice.spoil(tape.sequence)));
            case 2 -> service(tape.start(new SnapshotMarkerEncoder()).previousMarker(dice.spoil(0)));
            case 3 -> firms.act();
            default ->
                tape.request(
                        World.OPERATOR,
                        tape.start(new SetWitnessEncoder())
                                .nodeId(dice.spoilShort(dice.between(1, 7)))
                                .witness(dice.flag(dice.oneIn(2)))
                                .expectedCount((short) Math.max(0, tape.sequence % 12 - 6)));
        }
    }

    void activate(int rules, boolean allBooks) {
        if (dice.hostile && dice.oneIn(3)) {
            askForAVersion();
        }
        byte[] books = new byte[ActivateEncoder.booksLength()];
        for (int count = allBooks ? 0 : dice.between(1, 3); count > 0; count--) {
            int id = dice.spoilInt(dice.pick(world.markets).id) & 1_023;
            books[id / Byte.SIZE] |= (byte) (1 << id % Byte.SIZE);
        }
        tape.request(
                World.OPERATOR,
                tape.start(new ActivateEncoder()).rules(dice.spoilShort(rules)).putBooks(books, 0, books.length));
    }

    /** Asks for a switch at the last moment at which a node counts as live, or just after it. */
    void activateAsNodesExpire() {
        alive();
        for (int second = 0; second < 5; second++) {
            tape.nowNanos += 1_000 * Tape.MILLISECOND;
            tape.sendEmpty(RecordKind.TICK, 0);
        }
        tape.nowNanos += dice.between(0, 1) * Tape.MILLISECOND;
        activate(2, true);
        riskAlive();
    }

    private void askForAVersion() {
        int version = dice.between(2, 5);
        tape.request(
                World.OPERATOR,
                dice.oneIn(world.features.isEmpty() ? 3 : 10)
                        ? tape.start(new FinaliseVersionEncoder()).clusterVersion(version)
                        : tape.start(new SetVersionEncoder()).clusterVersion(version));
    }

    /** One message, which is suspect if it goes far. Now and then it is a wild one. */
    void movePrice(Market market, int bps) {
        setMid(market, market.mid + market.mid * bps / 10_000 + market.tick * dice.between(-1, 1));
        index(market, dice.spoils() ? dice.scaleUpTo(market.maxPrice) : market.mid + dice.oneOf(0, 0, 0, 1, -20));
    }

    /** A move and its confirmation, which may go further or less far. */
    void jump(Market market, int bps) {
        if (dice.oneIn(5)) {
            index(market, market.mid + market.mid * bps * dice.between(-1, 3) / 20_000);
        }
        jumpTo(market, market.mid + market.mid * bps / 10_000);
    }

    /** A steep run of single messages, many of them at the very edge of what may follow the one before. */
    void slide(Market market) {
        int direction = dice.oneOf(-1, 1);
        long price = market.mid;
        long move = 0;
        jumpTo(market, price);
        for (int count = dice.between(2, 5); count > 0; count--) {
            long step = Math.max(market.tick, price * market.indexStepBps / 10_000);
            move = Math.min(dice.oneIn(3) || move == 0 ? step * dice.between(1, 4) : 2 * move, 4 * step)
                    + dice.oneOf(0, 0, 1);
            price = Math.max(
                    market.tick, Math.min(market.maxPrice, price + (dice.oneIn(8) ? -direction : direction) * move));
            index(market, price);
        }
        jumpTo(market, market.mid);
    }

    void jumpTo(Market market, long price) {
        setMid(market, price);
        index(market, market.mid);
        index(market, market.mid);
    }

    void proposeLiquidation(Owner owner, Market market) {
        LiquidateEncoder proposal = tape.start(new LiquidateEncoder())
                .accountId(dice.spoilInt(owner.accountId))
                .instrumentId(dice.spoilShort(market.id))
                .liquidationCount(dice.spoil(owner.liquidations - (dice.oneIn(20) ? 1 : 0)));
        for (int count = dice.oneOf(0, 2, 8, 32, 64); count > 0; count--) {
            proposal.counterparties(
                    dice.between(0, LiquidateEncoder.counterpartiesLength() - 1),
                    dice.spoilInt(dice.pick(world.owners).accountId));
        }
        for (int index = 0; index < LiquidateEncoder.placesLength(); index++) {
            proposal.places(index, (index + proposals) % 40 - 1);
        }
        // The largest holders, and a roll call.
        if (dice.hostile && ++proposals % 6 == 0) {
            proposal.counterparties(proposals % LiquidateEncoder.counterpartiesLength(), -1);
        } else if (proposals % 12 == 1) {
            proposal.accountId(-1);
        }
        if (world.newestVersion() >= 6 && dice.oneIn(3)) {
            proposal.counterparties(dice.between(0, LiquidateEncoder.counterpartiesLength() - 1), -2);
        }
        service(proposal.line(proposals % 5 == 0 ? proposals % 3 - 1 : market.id)
                .joining(proposals * 0x9E37_79B9));
    }

    private static void setMid(Market market, long price) {
        market.mid = Math.max(market.tick, Math.min(market.maxPrice, price / market.tick * market.tick));
    }

    /** Three feeds and the operator differ by up to a few steps, or wildly. Their pauses are at the edge of what is fresh. */
    void quarrel(Market market) {
        for (int count = 0; count < 16; count++) {
            int sender = dice.oneOf(World.OPERATOR, World.PRICE_FEED, World.SECOND_FEED, World.THIRD_FEED);
            long off = dice.oneIn(3) ? 0 : dice.scaleUpTo(market.mid / dice.oneOf(2, 20) + 1);
            index(sender, market, market.mid + dice.oneOf(-1, 1) * off);
            tape.nowNanos += dice.oneIn(6) ? dice.oneOf(1, 3_000, 6_000) * Tape.MILLISECOND : 0;
        }
        world.markets.forEach(each -> jumpTo(each, each.mid));
    }

    /** Mostly it is current. */
    void riskAlive() {
        long seenNanos = dice.spoils() ? tape.oddTime() : tape.nowNanos - dice.oneOf(0, 0, 2_000) * Tape.MILLISECOND;
        service(tape.start(new RiskAliveEncoder()).seenTime(seenNanos).stateTime(tape.nowNanos));
    }

    /** Until the last moment at which a risk replica that has just spoken counts as current, or just after it. */
    void silenceRisk() {
        riskAlive();
        for (int second = 0; second < 6; second++) {
            tape.nowNanos += 1_000 * Tape.MILLISECOND;
            tape.sendEmpty(RecordKind.TICK, 0);
        }
        tape.nowNanos += dice.between(0, 1);
    }

    private void index(Market market, long price) {
        for (int sender : market.priceSources) {
            index(dice.spoils() ? World.OPERATOR : sender, market, price);
        }
    }

    private void index(int sender, Market market, long price) {
        IndexPriceEncoder index = tape.start(new IndexPriceEncoder())
                .instrumentId(dice.spoilShort(market.id))
                .price(dice.spoil(price))
                .observedAt(dice.spoils() ? tape.oddTime() : tape.nowNanos - dice.oneOf(0, 0, 1) * Tape.MILLISECOND);
        tape.request(sender, index);
    }

    private void service(MessageEncoderFlyweight message) {
        tape.send(RecordKind.SERVICE, dice.spoilInt(dice.between(1, 4)), message);
    }
}
