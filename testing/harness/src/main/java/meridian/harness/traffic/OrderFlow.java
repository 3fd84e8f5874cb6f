package meridian.harness.traffic;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import meridian.harness.workload.Fault;
import meridian.harness.workload.Mix;
import meridian.harness.workload.Mix.Kind;
import meridian.harness.workload.Phase;
import meridian.harness.workload.Workload;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MassQuoteEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import org.agrona.DirectBuffer;

/** Turns what a share's traders intend into requests, given the orders that each believes it has. */
public final class OrderFlow {
    private static final double POST_ONLY_SHARE = 0.2;
    private static final double MAX_ICEBERG_SHARE = 0.01;
    /** A quarter of the venue's limit. */
    private static final double RESTING_ICEBERGS = 5_000;

    private static final double QUANTITY_ONLY_REPLACE_SHARE = 1 / 3.0;
    private static final double OTHER_SELF_TRADE_RULE_SHARE = 0.1;
    private static final double GOLDEN_RATIO = 0.618_033_988_749_895;
    private static final double YOUNG_SHARE = 0.85;
    private static final int YOUNG_ORDERS = 3;
    private static final int MAX_ORDER_LOTS = 80;
    private static final double BOOK_SIZE_TOLERANCE = 0.02;
    private static final double MIN_TOLERANCE_ORDERS = 10;
    private static final int SEVERE_DRIFT_TOLERANCES = 5;

    private final Requests request = new Requests();
    private final SweepSize sweepSize = new SweepSize();
    private final Beliefs beliefs;
    private final BookOwners owners;
    private final Crowding crowding;
    private final long[] sent = new long[Kind.values().length];
    private final Market market;
    private final SplittableRandom random;
    private final Odds openingOdds;
    private final int bookLevels;
    private final int makers;
    private final double tagShare;
    private final boolean changesTick;
    private final double icebergShare;
    private final double tradedAwayShare;
    private long wantedOrders;
    private double toleranceOrders;
    private double marketableShare;
    private double priceMovePct;
    private double priceFactor = 1;
    private long amendedTick = Market.TICK;
    private long invalidSent;
    private Kind newestKind;

    public OrderFlow(Workload workload, Share share) {
        Phase first = workload.phases().get(0);
        market = new Market(workload);
        random = new SplittableRandom(share.seed(workload.seed(), 2));
        openingOdds = new Odds(workload, first, share);
        bookLevels = workload.bookLevels();
        makers = workload.makers();
        tagShare = workload.tagShare();
        changesTick = workload.phases().stream().anyMatch(phase -> phase.tick() != 0);
        beliefs = new Beliefs(workload, sweepSize);
        crowding = new Crowding(workload, share);
        owners = new BookOwners(workload, share);
        icebergShare = Math.min(MAX_ICEBERG_SHARE, RESTING_ICEBERGS / workload.restingOrders());
        Mix mix = first.mix();
        boolean trades = mix.ioc() + mix.fok() + mix.market() + mix.close() > 0 && mix.limit() > mix.cancel();
        tradedAwayShare = trades ? Math.min(0.25, (mix.limit() - mix.cancel()) / (mix.limit() + mix.replace())) : 0;
        enter(first);
        holdBooksAt(owners.orders(first));
    }

    /** Holds the result of the newest call that writes a request. */
    public Requests request() {
        return request;
    }

    public void enter(Phase phase) {
        sweepSize.aimAt(phase.sweepLevels());
        marketableShare = phase.sweepLevels();
        priceMovePct = phase.priceMovePct();
        amendedTick = phase.tick() == 0 ? amendedTick : phase.tick();
        crowding.gather(phase.crowd());
        holdBooksAt(owners.orders(phase) * phase.restingShare());
    }

    private void holdBooksAt(double orders) {
        wantedOrders = Math.round(orders);
        toleranceOrders = Math.max(MIN_TOLERANCE_ORDERS, wantedOrders * BOOK_SIZE_TOLERANCE);
    }

    public void movePrices(double factor) {
        priceFactor = factor;
    }

    public long wantedOrders() {
        return wantedOrders;
    }

    public long openOrders() {
        return beliefs.openOrders();
    }

    public void onResponse(Trader trader, DirectBuffer response, int offset) {
        beliefs.onResponse(trader, response, offset);
    }

    /** Writes the order that takes a leveraged account to its position. False if that is not this trader's job. */
    public boolean writePosition(Trader trader, long clientOrderId) {
        int accountId = market.accountId(trader.number);
        if (!market.isLeveraged(accountId) || accountId != trader.number + 1) {
            return false;
        }
        int instrumentId = market.leveragedInstrumentId(accountId);
        Side side = market.isLong(accountId) ? Side.Buy : Side.Sell;
        request.order(clientOrderId, instrumentId, side, market.mid(instrumentId, 1), Market.LEVERAGED_POSITION_LOTS);
        return true;
    }

    /** Who places the next batch of opening orders, counted within the share. */
    public int nextToOpen() {
        return owners.nextToOpen();
    }

    /** Opening books look like books that have been traded: what lay nearest to the mid is gone. */
    public void writeOpeningOrder(Trader trader, long clientOrderId) {
        passive(trader, clientOrderId, openingOdds.instrumentId(random), anySide(), tradedAwayShare);
    }

    /** History is the first phase's traffic without its clock. */
    public void writeHistory(Trader trader, long clientOrderId) {
        write(trader, clientOrderId, openingOdds.kind(random), openingOdds.instrumentId(random));
    }

    public void write(Trader trader, long clientOrderId, Kind intended, int instrumentId) {
        write(trader, clientOrderId, intended, instrumentId, true, anyInstrument -> true);
    }

    /** Returns false, and writes nothing, if what the trader wants to send is an order and there is no room for one. */
    public boolean write(
            Trader trader,
            long clientOrderId,
            Kind intended,
            int instrumentId,
            boolean roomForOrders,
            IntPredicate roomToClose) {
        Kind kind = holdingBookSize(intended, trader.openOrders.size() > 0);
        if (kind == Kind.CLOSE && trader.positions.size() == 0) {
            kind = Kind.IOC;
        }
        if (kind == Kind.QUOTE && trader.number >= makers) {
            kind = holdingBookSize(Kind.REPLACE, trader.openOrders.size() > 0);
        }
        newestKind = kind;
        sent[kind.ordinal()]++;
        if (!roomForOrders && kind != Kind.CLOSE && kind != Kind.CANCEL && kind != Kind.MASS_CANCEL) {
            return false;
        }
        if (kind == Kind.LIMIT && crowding.write(request, trader, clientOrderId, priceFactor, random)) {
            return true;
        }
        switch (kind) {
            case LIMIT -> passive(trader, clientOrderId, instrumentId, intended == kind ? anySide() : lastingSide(), 0);
            case CANCEL -> cancel(trader, clientOrderId);
            case REPLACE -> replace(trader.openOrders, clientOrderId);
            case IOC, FOK, MARKET -> aggressive(trader, clientOrderId, instrumentId, kind);
            case MASS_CANCEL -> request.massCancel(clientOrderId, instrumentId);
            case QUOTE -> quote(clientOrderId, instrumentId);
            case CLOSE -> {
                return close(trader.positions, clientOrderId, instrumentId, roomToClose);
            }
            case STOP -> stop(trader, clientOrderId, instrumentId);
        }
        return true;
    }

    /** Whether the newest call of {@link #write} was for a reduce-only order, be it one that had no room. */
    public boolean wasClose() {
        return newestKind == Kind.CLOSE;
    }

    /** Asks for an outcome and changes nothing. */
    public void writeIdleCancel(long clientOrderId) {
        request.cancel(clientOrderId, 0);
    }

    public void writeInvalid(long clientOrderId, int instrumentId) {
        long price = market.mid(instrumentId, priceFactor);
        NewOrderEncoder order = request.order(clientOrderId, instrumentId, Side.Buy, price, 1);
        switch ((int) (invalidSent++ % 5)) {
            case 0 -> order.price(changesTick ? -price : price + 1);
            case 1 -> order.quantity(Market.LOT + 1);
            case 2 -> order.instrumentId((short) 0);
            case 3 -> order.side(Side.NULL_VAL);
            default -> order.price(price * 10);
        }
    }

    /** The mix gives way only when it cannot be followed, or the books have drifted from their size. Closes never do, or overload would hide them. */
    private Kind holdingBookSize(Kind intended, boolean hasOrders) {
        double drift = (beliefs.openOrders() - wantedOrders) / toleranceOrders;
        if (intended != Kind.CLOSE && drift < -SEVERE_DRIFT_TOLERANCES * (1 + random.nextDouble())) {
            return Kind.LIMIT;
        }
        return switch (intended) {
            case LIMIT -> drift > 1 && hasOrders ? Kind.CANCEL : intended;
            case CANCEL -> drift < -1 || !hasOrders ? Kind.LIMIT : intended;
            case REPLACE -> hasOrders ? intended : Kind.LIMIT;
            default -> intended;
        };
    }

    private void passive(Trader trader, long clientOrderId, int instrumentId, Side side, double nearestShareLeftOut) {
        long price = passivePrice(instrumentId, side, nearestShareLeftOut);
        int lots = restingLots();
        NewOrderEncoder order = request.order(clientOrderId, instrumentId, side, price, lots);
        if (random.nextDouble() < POST_ONLY_SHARE) {
            order.timeInForce(TimeInForce.PostOnly);
        }
        if (random.nextDouble() < icebergShare && lots > 1) {
            order.displayQuantity(Math.max(1, lots / 4) * Market.LOT);
        }
        if (isTagged(trader, clientOrderId)) {
            request.extend().tag(tag(trader, clientOrderId));
        }
        trader.openOrders.add(clientOrderId, instrumentId, side, price, lots);
        beliefs.opened();
    }

    /** Each side begins at a new distance from the mid, so that few of the last quotes can stay. That is the dearest case. */
    private void quote(long clientOrderId, int instrumentId) {
        MassQuoteEncoder quote = request.quote(clientOrderId, instrumentId, Mix.QUOTED_LEVELS);
        long bid = passivePrice(instrumentId, Side.Buy, 0);
        long ask = passivePrice(instrumentId, Side.Sell, 0);
        for (int entry = 0; entry < 2 * Mix.QUOTED_LEVELS; entry++) {
            long distance = entry % Mix.QUOTED_LEVELS * Market.TICK;
            quote.entries(2 * entry, entry < Mix.QUOTED_LEVELS ? bid - distance : ask + distance)
                    .entries(2 * entry + 1, restingLots() * Market.LOT);
        }
    }

    /** Its trigger lies where the other side's orders do, and is also its limit. It is cancelled and replaced as those are. */
    private void stop(Trader trader, long clientOrderId, int instrumentId) {
        Side side = anySide();
        long trigger = passivePrice(instrumentId, side == Side.Buy ? Side.Sell : Side.Buy, 0);
        int lots = restingLots();
        request.order(clientOrderId, instrumentId, side, trigger, lots);
        request.waitFor(TriggerKind.Stop, random.nextBoolean() ? TriggerSource.Mark : TriggerSource.LastTrade, trigger)
                .tag(isTagged(trader, clientOrderId) ? tag(trader, clientOrderId) : "");
        trader.openOrders.add(clientOrderId, instrumentId, side, trigger, lots);
        beliefs.opened();
    }

    /** It draws nothing, so a cancel can tell, and seeds mean what they did without tags. */
    private boolean isTagged(Trader trader, long orderRef) {
        return tagShare > 0 && (orderRef + trader.number) * GOLDEN_RATIO % 1 < tagShare;
    }

    private static String tag(Trader trader, long orderRef) {
        return trader.number + "-" + orderRef;
    }

    private void cancel(Trader trader, long clientOrderId) {
        OpenOrders orders = trader.openOrders;
        int index = mostlyYoung(orders);
        if (isTagged(trader, orders.ref(index))) {
            request.cancelByTag(clientOrderId, tag(trader, orders.ref(index)));
        } else {
            request.cancel(clientOrderId, orders.ref(index));
        }
        orders.removeAt(index);
        beliefs.closed();
    }

    private void replace(OpenOrders orders, long clientOrderId) {
        int index = mostlyYoung(orders);
        if (orders.lots(index) > 1 && random.nextDouble() < QUANTITY_ONLY_REPLACE_SHARE) {
            orders.amend(index, orders.price(index), orders.lots(index) - 1);
        } else {
            orders.amend(index, passivePrice(orders.instrumentId(index), orders.side(index), 0), restingLots());
        }
        request.replace(clientOrderId, orders.ref(index), orders.price(index), orders.lots(index));
    }

    /** Its price reaches through the whole book, so that its size decides how far it goes. */
    private void aggressive(Trader trader, long clientOrderId, int instrumentId, Kind kind) {
        Side side = anySide();
        int ticksFromMid = random.nextDouble() < marketableShare ? -bookLevels : bookLevels;
        int lots = (int) Math.max(1, Math.round(sweepSize.meanLots() * (0.5 + random.nextDouble())));
        NewOrderEncoder order = request.order(
                        clientOrderId, instrumentId, side, price(instrumentId, side, ticksFromMid), lots)
                .timeInForce(kind == Kind.FOK ? TimeInForce.FillOrKill : TimeInForce.ImmediateOrCancel);
        if (kind == Kind.MARKET) {
            order.orderType(OrderType.Market).price(0);
        }
        if (random.nextDouble() < OTHER_SELF_TRADE_RULE_SHARE) {
            order.selfTradeRule(random.nextBoolean() ? SelfTradeRule.CancelIncoming : SelfTradeRule.CancelBoth);
        }
        if (isTagged(trader, clientOrderId)) {
            ExtendedOrderEncoder tagged = request.extend().tag(tag(trader, clientOrderId));
            if (kind == Kind.MARKET && side == Side.Buy && !market.isPerpetual(instrumentId)) {
                tagged.quantity(0).quoteAmount(market.mid(instrumentId, priceFactor) * (lots + 1) * Market.LOT);
            }
        }
        trader.sentAggressor(clientOrderId);
    }

    /** For up to half of its position on that instrument, or of another if it has none there. */
    private boolean close(OwnPositions positions, long clientOrderId, int instrumentId, IntPredicate room) {
        int there = positions.indexOf(instrumentId);
        int index = there < 0 ? random.nextInt(positions.size()) : there;
        if (!room.test(positions.instrumentId(index))) {
            return false;
        }
        long held = positions.signedLots(index);
        int lots = 1 + random.nextInt((int) Math.min(Market.LEVERAGED_POSITION_LOTS, (Math.abs(held) + 1) / 2));
        request.order(clientOrderId, positions.instrumentId(index), held > 0 ? Side.Sell : Side.Buy, 0, lots)
                .orderType(OrderType.Market)
                .timeInForce(TimeInForce.ImmediateOrCancel)
                .reduceOnly(Flag.Yes);
        return true;
    }

    /** The density falls in a straight line from the mid to the edge of the book. */
    private long passivePrice(int instrumentId, Side side, double nearestShareLeftOut) {
        double fartherShare = (1 - nearestShareLeftOut) * random.nextDouble();
        return price(instrumentId, side, bookLevels - (int) (bookLevels * Math.sqrt(fartherShare)));
    }

    private long price(int instrumentId, Side side, int ticksFromMid) {
        long offset = (side == Side.Buy ? -ticksFromMid : ticksFromMid) * Market.TICK;
        long price = Math.max(Market.TICK, market.mid(instrumentId, priceFactor) + offset);
        boolean amended = instrumentId == Listings.AMENDED_BOOK && amendedTick != Market.TICK;
        return amended ? Math.max(1, (price + random.nextLong(Market.TICK)) / amendedTick) * amendedTick : price;
    }

    private Side anySide() {
        return random.nextBoolean() ? Side.Buy : Side.Sell;
    }

    /** An order in the way of a moving price is soon traded, and takes another with it, so it would refill nothing. */
    private Side lastingSide() {
        return priceMovePct == 0 ? anySide() : priceMovePct > 0 ? Side.Buy : Side.Sell;
    }

    private int restingLots() {
        return (int) Math.min(MAX_ORDER_LOTS, 1 + (Market.MEAN_ORDER_LOTS - 0.5) * random.nextExponential());
    }

    private int mostlyYoung(OpenOrders orders) {
        int candidates = random.nextDouble() < YOUNG_SHARE ? Math.min(YOUNG_ORDERS, orders.size()) : orders.size();
        return orders.size() - 1 - random.nextInt(candidates);
    }

    /** Running totals of what was really sent and what came of it. */
    public Map<String, Long> counts() {
        Map<String, Long> counts = new TreeMap<>();
        for (Kind kind : Kind.values()) {
            counts.put("sent." + Fault.label(kind), sent[kind.ordinal()]);
        }
        counts.put("crowd_orders", crowding.sent());
        counts.put("sent.invalid", invalidSent);
        beliefs.addCountsTo(counts);
        return counts;
    }
}
