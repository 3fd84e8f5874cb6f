package meridian.simulation;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.Credential;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.ReplaceOrderEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedNetwork;
import meridian.simulator.SimulatedProcess;
import meridian.simulator.Trace;
import org.agrona.DirectBuffer;

/** One process with an operator, who opens the venue, and a few traders on two books. */
final class Clients implements Duty {
    private static final int BOOKS = 2;
    private static final int OPERATOR = 1;
    private static final short CASH = 1;
    private static final short GOLD = 2;
    private static final int FAIR_PRICE = 100;

    private final Scheduler scheduler;
    private final SimulatedProcess process;
    private final IntFunction<Client> newClient;
    private final Client operator;
    private final List<Client> traders = new ArrayList<>();
    private final List<Client> everybody = new ArrayList<>();
    private final int traderCount;
    private final long meanGapNanos;
    private boolean opened;
    private boolean trading = true;
    private long nextOrderNanos;

    Clients(Scheduler scheduler, Oracle oracle, Trace trace, SimulatedProcess process, ClusterConfig cluster) {
        this.scheduler = scheduler;
        this.process = process;
        SimulatedNetwork network = process.newNetwork();
        List<InetSocketAddress> gateways = cluster.nodes(NodeRole.GATEWAY).stream()
                .map(NodeConfig::serviceAddress)
                .toList();
        newClient = sessionId -> {
            everybody.add(new Client(oracle, trace, network, process, gateways, sessionId));
            return everybody.get(everybody.size() - 1);
        };
        operator = newClient.apply(OPERATOR);
        traderCount = scheduler.between(2, 5);
        meanGapNanos = scheduler.microseconds(15_000, 100_000);
        process.run(network, this);
    }

    SimulatedProcess process() {
        return process;
    }

    boolean areTrading() {
        return !traders.isEmpty();
    }

    void stopTrading() {
        trading = false;
    }

    void sendOneOrderEach() {
        traders.forEach(trader -> trader.send(order()));
    }

    Optional<String> whatTheyAwait() {
        return areTrading()
                ? everybody.stream()
                        .flatMap(client -> client.whatItAwaits().stream())
                        .findFirst()
                : Optional.of("the venue has not opened");
    }

    /** Does nothing before the venue is open. */
    void operate(DirectBuffer request) {
        if (opened) {
            operator.send(request);
        }
    }

    @Override
    public int doWork(long nowNanos) {
        if (!opened && operator.session().canSend()) {
            opened = true;
            openVenue();
        } else if (opened && traders.isEmpty() && operator.session().unanswered() == 0) {
            IntStream.rangeClosed(1, traderCount).forEach(number -> traders.add(newClient.apply(OPERATOR + number)));
        } else if (trading && areTrading() && nowNanos >= nextOrderNanos) {
            nextOrderNanos = nowNanos + scheduler.upTo(2 * meanGapNanos);
            trade(scheduler.oneOf(traders));
        }
        everybody.forEach(client -> client.session().doWork(nowNanos));
        return 0;
    }

    private void trade(Client trader) {
        if (!trader.session().canSend()) {
            return;
        }
        for (int left = scheduler.oneIn(25) ? scheduler.between(10, 80) : 1; left > 0; left--) {
            trader.send(trader.orderRefs().isEmpty() || !scheduler.oneIn(3) ? order() : amendment(trader));
        }
        if (scheduler.oneIn(10)) {
            trader.repeatLastRequest();
        } else if (scheduler.oneIn(30)) {
            trader.session().changeGateway();
        }
    }

    /** Icebergs need the second version of the rules, so a switch changes their outcome. */
    private DirectBuffer order() {
        return Messages.of(
                new NewOrderEncoder(),
                order -> order.instrumentId((short) scheduler.between(1, BOOKS))
                        .side(scheduler.oneIn(2) ? Side.Buy : Side.Sell)
                        .orderType(OrderType.Limit)
                        .timeInForce(scheduler.oneIn(8) ? TimeInForce.ImmediateOrCancel : TimeInForce.GoodTillCancel)
                        .price(FAIR_PRICE + scheduler.between(-3, 3))
                        .quantity(scheduler.between(2, 9))
                        .displayQuantity(scheduler.oneIn(6) ? 1 : 0));
    }

    private DirectBuffer amendment(Client trader) {
        List<Long> refs = trader.orderRefs();
        long orderRef = scheduler.oneOf(refs.subList(Math.max(0, refs.size() - 4), refs.size()));
        return scheduler.oneIn(2)
                ? Messages.of(new CancelOrderEncoder(), cancel -> cancel.orderRef(orderRef))
                : Messages.of(
                        new ReplaceOrderEncoder(),
                        replace -> replace.orderRef(orderRef)
                                .price(FAIR_PRICE + scheduler.between(-1, 1))
                                .quantity(scheduler.between(1, 9)));
    }

    private void openVenue() {
        operate(Messages.of(new ListAssetEncoder(), asset -> asset.assetId(CASH).symbol("USD")));
        operate(Messages.of(new ListAssetEncoder(), asset -> asset.assetId(GOLD).symbol("GOLD")));
        IntStream.rangeClosed(1, BOOKS).forEach(this::list);
        IntStream.rangeClosed(1, traderCount).forEach(number -> admit(OPERATOR + number));
    }

    private void list(int instrumentId) {
        operate(Messages.of(
                new ListInstrumentEncoder(),
                listing -> listing.instrumentId((short) instrumentId)
                        .kind(InstrumentKind.Spot)
                        .baseAssetId(GOLD)
                        .quoteAssetId(CASH)
                        .tickSize(1)
                        .lotSize(1)
                        .maxPrice(1_000)
                        .maxQuantity(1_000)
                        .maxNotional(1_000_000)
                        .referencePrice(FAIR_PRICE)
                        .bandBps((short) 1_000)
                        .takerFeeBps((short) 20)));
    }

    /** A trader's account has the number of its session. */
    private void admit(int id) {
        operate(Messages.of(
                new OpenAccountEncoder(), account -> account.accountId(id).maxOpenOrders(100)));
        for (short asset : new short[] {CASH, GOLD}) {
            operate(Messages.of(
                    new DepositEncoder(),
                    deposit -> deposit.accountId(id).assetId(asset).amount(1_000_000)));
        }
        operate(Messages.of(
                new OpenSessionEncoder(),
                session -> session.sessionId(id)
                        .kind(SessionKind.Trader)
                        .accountId(id)
                        .cancelOnDisconnect(scheduler.oneIn(2) ? Flag.Yes : Flag.No)
                        .ordersPerSecond(scheduler.oneIn(4) ? 20 : 0)
                        .burst(10)
                        .putCredential(HexFormat.of().parseHex(Messages.CREDENTIAL), 0, Credential.LENGTH)));
    }
}
