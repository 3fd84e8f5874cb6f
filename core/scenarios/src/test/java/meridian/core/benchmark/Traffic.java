package meridian.core.benchmark;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.fixture.Sender;
import meridian.core.state.Sides;
import meridian.protocol.Channel;
import meridian.protocol.RecordHandler;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.agrona.DirectBuffer;

/** Traffic like that of workloads/peak.toml, made by trading against a core of its own so that cancels hit open orders. */
final class Traffic {
    static final int BASE_ASSETS = 6;
    static final long PLENTY = 10_000_000_000_000L;
    static final long MID = 50_000;

    private static final int CLEARING = 2;
    private static final int FIRST_SESSION = 101;
    private static final long TICK = 5;
    private static final int LEVELS = 200;
    private static final int MEAN_QUANTITY = 10;
    private static final int NANOS_PER_MESSAGE = 3_333;

    final Core core = new Core(this::onOutput);

    private final Case shape;
    private final SplittableRandom random = new SplittableRandom(2);
    private final Zipf bookRanks;
    private final Zipf traderRanks;
    private final Sender sender;
    private final long[] requests;
    private final List<List<Order>> placed = new ArrayList<>();
    private final Map<Long, Order> open = new HashMap<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final OrderFilledDecoder filled = new OrderFilledDecoder();
    private final OrderCancelledDecoder cancelled = new OrderCancelledDecoder();
    private final RejectedDecoder rejected = new RejectedDecoder();
    private int sent;

    private static final class Order {
        long orderRef;
        Side side;
        long price;
        long quantity;
    }

    /** Opens the market and fills the books. {@code wayIn} may put a recorder in front of the core. */
    Traffic(Case shape, UnaryOperator<RecordHandler> wayIn) {
        this.shape = shape;
        bookRanks = new Zipf(shape.books(), 1.1);
        traderRanks = new Zipf(shape.sessions(), 0.8);
        requests = new long[shape.sessions()];
        sender = new Sender(wayIn.apply(core));
        openMarket();
        for (int count = 0; count < shape.restingOrders(); count++) {
            rest(traderRanks.draw(random));
        }
    }

    void trade(int messages) {
        for (int count = 0; count < messages; count++) {
            sender.advance(NANOS_PER_MESSAGE);
            next(sent++);
        }
    }

    static boolean isPerpetual(int book) {
        return book % 2 == 1;
    }

    static int baseAsset(int book) {
        return 2 + book / 2 % BASE_ASSETS;
    }

    static int account(Case shape, int session) {
        return (session - FIRST_SESSION) % shape.accounts() + 1;
    }

    private void openMarket() {
        sender.genesis(Core.newestRules());
        sender.openSession(CLEARING, SessionKind.Clearing, 0);
        IntStream.rangeClosed(1, 1 + BASE_ASSETS).forEach(asset -> sender.listAsset(asset, 0));
        for (int book = 1; book <= shape.books(); book++) {
            sender.listing(
                            book,
                            isPerpetual(book) ? InstrumentKind.Perpetual : InstrumentKind.Spot,
                            baseAsset(book),
                            MID)
                    .tickSize(TICK)
                    .maxQuantity(100_000_000)
                    .makerFeeBps((short) -1)
                    .takerFeeBps((short) 3)
                    .fundingIntervalSeconds(30);
            sender.request(Sender.OPERATOR);
        }
        for (int account = 1; account <= shape.accounts(); account++) {
            sender.openAccount(account, CLEARING, 1_000_000);
            for (int asset = 1; asset <= 1 + BASE_ASSETS; asset++) {
                sender.deposit(account, asset, asset == 1 && isLeveraged(account) ? thinMargin(account) : PLENTY);
            }
        }
        for (int trader = 0; trader < shape.sessions(); trader++) {
            sender.session(FIRST_SESSION + trader, SessionKind.Trader, trader % shape.accounts() + 1)
                    .ordersPerSecond(2_000_000)
                    .burst(2_000_000);
            sender.request(Sender.OPERATOR);
            placed.add(new ArrayList<>());
        }
    }

    private boolean isLeveraged(int account) {
        return !shape.shared() && account % 10 == 0;
    }

    /** About what the account's share of the resting orders needs. Such an account trades only perpetuals. */
    private long thinMargin(int account) {
        double share = IntStream.range(0, 3)
                .mapToDouble(index -> traderRanks.share(account - 1 + index * shape.accounts()))
                .sum();
        return (long) (share * shape.restingOrders() * MEAN_QUANTITY * MID / 10);
    }

    private void next(int count) {
        int trader = traderRanks.draw(random);
        double kind = random.nextDouble();
        double drift = (double) open.size() / shape.restingOrders() - 1;
        if (count % 30_000 == 1) {
            sender.tick();
        } else if (count % 750 == 0) {
            sender.index(1 + count / 750 % shape.books(), MID + random.nextInt(-10, 11));
        } else if (kind < 0.034) {
            take(trader, kind);
        } else if (kind < 0.035 && !shape.shared()) {
            requests[trader]++;
            sender.massCancel(FIRST_SESSION + trader, book(trader));
        } else if (kind < 0.175) {
            replace(trader);
        } else if (kind < 0.56 ? drift > -0.02 : drift > 0.02) {
            cancel(trader);
        } else {
            rest(trader);
        }
    }

    private void rest(int trader) {
        Order order = new Order();
        order.orderRef = ++requests[trader];
        order.side = side(trader);
        order.price = passivePrice(order.side);
        order.quantity = quantity();
        NewOrderEncoder request = sender.order(book(trader), order.side, order.price, order.quantity)
                .clientOrderId(order.orderRef);
        if (!shape.shared() && random.nextInt(5) == 0) {
            request.timeInForce(TimeInForce.PostOnly);
        }
        placed.get(trader).add(order);
        open.put(key(FIRST_SESSION + trader, order.orderRef), order);
        sender.request(FIRST_SESSION + trader);
    }

    private void take(int trader, double kind) {
        Side side = side(trader);
        NewOrderEncoder request = sender.order(
                        book(trader),
                        side,
                        MID + Sides.signed(side, LEVELS * TICK),
                        random.nextInt(1, 3 * MEAN_QUANTITY))
                .timeInForce(TimeInForce.ImmediateOrCancel);
        if (!shape.shared() && kind < 0.003) {
            request.timeInForce(TimeInForce.FillOrKill);
        } else if (!shape.shared() && kind < 0.009) {
            request.orderType(OrderType.Market).price(0);
        }
        request.clientOrderId(++requests[trader]);
        sender.request(FIRST_SESSION + trader);
    }

    private void cancel(int trader) {
        Order order = mostlyYoung(trader);
        if (order == null) {
            rest(trader);
            return;
        }
        requests[trader]++;
        sender.cancel(FIRST_SESSION + trader, order.orderRef);
    }

    private void replace(int trader) {
        Order order = mostlyYoung(trader);
        if (order == null) {
            rest(trader);
            return;
        }
        if (order.quantity > 1 && random.nextInt(3) == 0) {
            order.quantity--;
        } else {
            order.price = passivePrice(order.side);
            order.quantity = shape.shared() ? order.quantity : quantity();
        }
        requests[trader]++;
        sender.replace(FIRST_SESSION + trader, order.orderRef, order.price, order.quantity);
    }

    private Order mostlyYoung(int trader) {
        List<Order> orders = placed.get(trader);
        while (!orders.isEmpty()) {
            int index = orders.size()
                    - 1
                    - random.nextInt(random.nextDouble() < 0.85 ? Math.min(3, orders.size()) : orders.size());
            if (open.containsKey(key(FIRST_SESSION + trader, orders.get(index).orderRef))) {
                return orders.get(index);
            }
            orders.remove(index);
        }
        return null;
    }

    private int book(int trader) {
        int book = random.nextDouble() < shape.hotBookShare() ? 1 : 1 + bookRanks.draw(random);
        return isLeveraged(trader % shape.accounts() + 1) && !isPerpetual(book) ? book - 1 : book;
    }

    /** exchange-core does not prevent self-trades, so beside it each account keeps to one side. */
    private Side side(int trader) {
        return (shape.shared() ? trader % 2 == 0 : random.nextBoolean()) ? Side.Buy : Side.Sell;
    }

    private long passivePrice(Side side) {
        long distance = TICK * (LEVELS - (int) (LEVELS * Math.sqrt(random.nextDouble())));
        boolean crosses = shape.crossingShare() > 0 && random.nextDouble() < shape.crossingShare();
        return MID + Sides.signed(side, crosses ? distance : -distance);
    }

    private long quantity() {
        return random.nextInt(1, 2 * MEAN_QUANTITY);
    }

    private void onOutput(Channel channel, int session, long number, DirectBuffer message, int offset, int length) {
        int template = header.wrap(message, offset).templateId();
        if (template == OrderFilledDecoder.TEMPLATE_ID
                && filled.wrapAndApplyHeader(message, offset, header).openQuantity() == 0) {
            open.remove(key(session, filled.orderRef()));
        } else if (template == OrderCancelledDecoder.TEMPLATE_ID) {
            open.remove(key(
                    session,
                    cancelled.wrapAndApplyHeader(message, offset, header).orderRef()));
        } else if (template == RejectedDecoder.TEMPLATE_ID) {
            open.remove(key(
                    session,
                    rejected.wrapAndApplyHeader(message, offset, header).clientOrderId()));
        }
    }

    /** The odd multiplier spreads the keys over the map's buckets. */
    static long key(int session, long orderRef) {
        return (orderRef << 20 | session) * 0x9E3779B97F4A7C15L;
    }
}
