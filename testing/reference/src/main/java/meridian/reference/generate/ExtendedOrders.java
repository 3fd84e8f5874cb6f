package meridian.reference.generate;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.ReplaceAccountOrderEncoder;
import meridian.protocol.sbe.ReplaceStopEncoder;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import meridian.reference.check.Messages;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Quote;
import meridian.reference.generate.World.Trader;

/** Stops, pairs, tags, buys by amount and expiries in every combination, and the requests that name such orders. */
final class ExtendedOrders {
    private static final long LONGEST_LIFE_NANOS = 90 * 86_400_000L * Tape.MILLISECOND;
    private static final List<String> ODD_TAGS = List.of(
            "a b",
            " ",
            "a\0b",
            "\0a",
            "\177",
            "\377",
            "a",
            "A",
            "z".repeat(35) + "1",
            "z".repeat(35) + "2",
            "\0".repeat(35) + "z");

    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Traders traders;
    private int lastTag;

    ExtendedOrders(Dice dice, World world, Tape tape, Traders traders) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.traders = traders;
    }

    void any() {
        Trader trader = dice.favourite(world.traders);
        any(dice.oneIn(2) ? trader : dice.pick(world.traders), dice.favourite(world.markets));
    }

    void any(Trader trader, Market market) {
        tape.request(trader.sessionId(), compose(trader, market));
    }

    /** Starts one, and does not send it. */
    ExtendedOrderEncoder compose(Trader trader, Market market) {
        NewOrderEncoder plain = traders.anyOrder(trader, market);
        Side side = Messages.read(new NewOrderDecoder(), plain.buffer()).side();
        ExtendedOrderEncoder order = tape.extend(new ExtendedOrderEncoder());
        if (world.uses(Feature.STOPS)) {
            if (dice.oneIn(2)) {
                trigger(order, market, side);
            }
            order.pairedWith(dice.spoil(dice.oneIn(20) ? world.lastRequestOf(trader) - dice.between(0, 3) : 0));
        }
        return withExtras(order);
    }

    /** Two orders on one side, which often close a position. Mostly at least one of them waits. */
    void pair() {
        Trader trader = dice.pick(world.traders);
        Market market = dice.favourite(world.markets);
        long size = market.perpetual ? trader.owner().sizeByInstrument.get(market.id) : 0;
        Side side = size == 0 ? dice.side() : size > 0 ? Side.Sell : Side.Buy;
        long first = 0;
        for (int count = dice.oneOf(2, 2, 2, 3); count > 0; count--) {
            boolean waits = !dice.oneIn(3);
            boolean atMarket = waits && dice.oneIn(3);
            traders.order(market, side, atMarket ? TimeInForce.ImmediateOrCancel : TimeInForce.GoodTillCancel)
                    .orderType(atMarket ? OrderType.Market : OrderType.Limit)
                    .reduceOnly(dice.flag(size != 0 && !dice.oneIn(4)))
                    .price(atMarket ? 0 : traders.price(market, side))
                    .quantity(size == 0 || dice.oneIn(4) ? traders.quantity(market) : Math.abs(size));
            ExtendedOrderEncoder order = tape.extend(new ExtendedOrderEncoder()).pairedWith(dice.oneIn(5) ? 0 : first);
            if (waits) {
                trigger(order, market, side);
            }
            first = send(trader, order) ? world.lastRequestOf(trader) : first;
        }
    }

    void buyByAmount() {
        Market market = dice.pick(world.markets);
        for (int tries = 0; tries < 4 && market.perpetual; tries++) {
            market = dice.pick(world.markets);
        }
        traders.order(market, Side.Buy, TimeInForce.ImmediateOrCancel)
                .orderType(OrderType.Market)
                .selfTradeRule(SelfTradeRule.get((short) dice.between(0, 2)))
                .quantity(dice.spoil(0));
        long amount = market.notional(traders.quantity(market), dice.oneOf(10_000, 10_000, 10_100, 50_000))
                + dice.between(-1, 1);
        send(dice.pick(world.traders), tape.extend(new ExtendedOrderEncoder()).quoteAmount(dice.spoil(amount)));
    }

    void replaceStop() {
        replaceStop(dice.favourite(world.traders));
    }

    void replaceStop(Trader trader) {
        if (!trader.quotes().isEmpty()) {
            tape.request(trader.sessionId(), replacing(recent(trader)));
        }
    }

    /** By its tag, or by its session and reference, and now and then from another account. */
    void changeAccountOrder() {
        Trader owner = dice.favourite(world.traders);
        Market market = dice.favourite(world.markets);
        boolean byTag = dice.oneIn(2);
        if (byTag && !dice.oneIn(4)) {
            any(owner, market);
        }
        if (owner.quotes().isEmpty()) {
            return;
        }
        Trader sender = dice.pick(dice.oneIn(20) ? world.traders : owner.owner().sessions);
        Quote old = recent(owner);
        byte[] tag = byTag || dice.spoils()
                ? tag(lastTag - dice.oneOf(0, 0, 0, 1, 5))
                : new byte[ExtendedOrderEncoder.tagLength()];
        int sessionId = dice.spoilInt(byTag ? 0 : owner.sessionId());
        short instrumentId = dice.spoilShort(dice.oneOf(0, 0, old.market().id, market.id));
        long ref = dice.spoil(byTag ? 0 : old.ref());
        if (dice.oneIn(2)) {
            tape.request(
                    sender.sessionId(),
                    tape.start(new CancelAccountOrderEncoder())
                            .orderRef(ref)
                            .sessionId(sessionId)
                            .instrumentId(instrumentId)
                            .putTag(tag, 0));
        } else {
            replacing(old);
            tape.request(
                    sender.sessionId(),
                    tape.extend(new ReplaceAccountOrderEncoder())
                            .orderRef(ref)
                            .sessionId(sessionId)
                            .instrumentId(instrumentId)
                            .putTag(tag, 0));
        }
    }

    void cancelAllOfAccount(Trader sender, int instrumentId) {
        tape.request(
                sender.sessionId(),
                tape.start(new MassCancelEncoder())
                        .instrumentId(dice.spoilShort(instrumentId))
                        .wholeAccount(dice.flag(true)));
    }

    /** Starts a limit order for one lot, and does not send it. */
    ExtendedOrderEncoder oneLot(Market market, Side side, TimeInForce timeInForce, long price) {
        traders.order(market, side, timeInForce).price(price).quantity(market.lot);
        return tape.extend(new ExtendedOrderEncoder());
    }

    byte[] newTag() {
        return tag(++lastTag);
    }

    byte[] earlierTag() {
        return tag(lastTag + 1 - (int) dice.scaleUpTo(lastTag));
    }

    private boolean send(Trader trader, ExtendedOrderEncoder order) {
        return tape.request(trader.sessionId(), withExtras(order));
    }

    private ExtendedOrderEncoder withExtras(ExtendedOrderEncoder order) {
        if (world.uses(Feature.TAGS) && dice.oneIn(world.versionIsFinal ? 2 : 20)) {
            order.putTag(dice.oneIn(5) ? earlierTag() : newTag(), 0);
        }
        if (world.uses(Feature.EXPIRY) && dice.oneIn(3)) {
            long life = dice.oneIn(20)
                    ? dice.between(0, 1) * LONGEST_LIFE_NANOS + dice.between(-1, 1)
                    : dice.scaleUpTo(5_000) * Tape.MILLISECOND;
            order.expiresAt(dice.spoil(tape.nowNanos + life));
        }
        return order;
    }

    private void trigger(ExtendedOrderEncoder order, Market market, Side side) {
        TriggerKind kind = dice.oneIn(3) ? TriggerKind.TakeProfit : TriggerKind.Stop;
        long ticksAway = dice.oneIn(8) ? dice.scaleUpTo(market.mid / market.tick) : dice.between(-1, 6);
        boolean rises = (side == Side.Buy) == (kind == TriggerKind.Stop);
        if (world.newestVersion() >= 6 && dice.oneIn(8)) {
            kind = TriggerKind.Either;
        }
        order.triggerKind(dice.spoils() ? TriggerKind.get((short) dice.oneOf(0, 3)) : kind)
                .triggerSource(TriggerSource.get((short) dice.between(0, dice.spoils() ? 2 : 1)))
                .triggerPrice(dice.spoil(market.mid + market.tick * (rises ? ticksAway : -ticksAway)));
    }

    ReplaceStopEncoder replacing(Quote old) {
        Market market = old.market();
        long price = old.price() == 0 || dice.oneIn(2) ? old.price() : old.price() + market.tick * dice.between(-8, 8);
        long trigger = world.uses(Feature.STOPS) && dice.oneIn(3)
                ? dice.spoil(market.mid + market.tick * dice.between(-8, 8))
                : 0;
        return tape.start(new ReplaceStopEncoder())
                .deadline(traders.deadline())
                .orderRef(dice.spoil(old.ref()))
                .price(dice.spoil(dice.oneIn(10) ? 0 : price))
                .quantity(dice.spoil(dice.oneIn(10) ? 0 : old.quantity() - market.lot * dice.between(-2, 2)))
                .triggerPrice(trigger);
    }

    private Quote recent(Trader trader) {
        Quote old = traders.takeQuote(trader);
        trader.quotes().add(old);
        return old;
    }

    private byte[] tag(int number) {
        String usual = world.newestVersion() >= 7 && number % 3 == 0
                ? dated(number)
                : (number % 7 == 0 ? "~".repeat(30) : "!") + number;
        String text = dice.spoils() ? dice.pick(ODD_TAGS) : usual;
        return Arrays.copyOf(text.getBytes(StandardCharsets.ISO_8859_1), ExtendedOrderEncoder.tagLength());
    }

    /** A UUID, and mostly one of version 7. Its date is too early to count, or within some minutes of the tape's beginning. */
    private static String dated(int number) {
        long date =
                number % 11 == 0 ? 1_767_225_600_000L - number % 2 : 1_800_000_000_000L + (number % 101 - 20) * 9_000L;
        String text = "%08x-%04x-%d000-%x000-%012x"
                .formatted(
                        date >> 16,
                        date & 0xFFFF,
                        number % 13 == 0 ? 4 : 7,
                        number % 17 == 0 ? 12 : 8 + number % 4,
                        number);
        return number % 2 == 0 ? text : text.toUpperCase(Locale.ROOT);
    }
}
