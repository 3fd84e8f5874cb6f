package meridian.simulation;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.NodeRole;
import meridian.protocol.Credential;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.ChangeCredentialEncoder;
import meridian.protocol.sbe.DisableSessionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.ReplaceOrderEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedNetwork;
import meridian.simulator.SimulatedProcess;
import meridian.simulator.Trace;
import org.agrona.DirectBuffer;

/** One process with an operator, who opens the venue, and a few traders on two books. */
final class Clients implements Duty {
    private final Scheduler scheduler;
    private final SimulatedProcess process;
    private final IntFunction<Client> newClient;
    private final Waits waits;
    private final Client operator;
    private final List<Client> traders = new ArrayList<>();
    private final List<Client> everybody = new ArrayList<>();
    private final Optional<Subscribers> subscribers;
    private final int traderCount;
    private final long meanGapNanos;
    private boolean opened;
    private boolean trading = true;
    private long nextOrderNanos;

    Clients(
            Scheduler scheduler,
            Oracle oracle,
            Trace trace,
            SimulatedProcess process,
            ClusterConfig cluster,
            RequestReads reads) {
        this.scheduler = scheduler;
        this.process = process;
        waits = new Waits(oracle, trace, process, reads);
        SimulatedNetwork network = process.newNetwork();
        List<InetSocketAddress> gateways = cluster.serviceAddresses(NodeRole.ORDERS);
        subscribers = cluster.nodes(NodeRole.FEEDS).isEmpty()
                ? Optional.empty()
                : Optional.of(new Subscribers(oracle, network, process, cluster));
        newClient = sessionId -> {
            everybody.add(new Client(oracle, waits, trace, network, process, gateways, sessionId));
            return everybody.get(everybody.size() - 1);
        };
        operator = newClient.apply(Listings.OPERATOR);
        traderCount = scheduler.between(2, 5);
        meanGapNanos = scheduler.nanosBetweenMicros(15_000, 100_000);
        process.run(network, this);
    }

    void demandPromptOutcomes() {
        waits.demandPromptOutcomes();
    }

    /** One trader's program starts again, and asks for responses that it has had. */
    void restartOne() {
        if (areTrading()) {
            scheduler.oneOf(traders).restart(scheduler);
        }
    }

    /** One trader sends more than its front end's credits can carry in a second. */
    void flood() {
        if (areTrading()) {
            send(scheduler.oneOf(traders), scheduler.between(100, 400));
        }
    }

    void overtakeOwnRequests() {
        if (areTrading()) {
            Client trader = scheduler.oneOf(traders);
            trader.overtake(() -> send(trader, scheduler.between(10, 40)), scheduler.nanosBetweenMicros(1_000, 15_000));
        }
    }

    /** One trader's program stops for good, whatever it is doing. */
    void quitOne() {
        if (traders.size() > 1) {
            traders.remove(scheduler.between(0, traders.size() - 1)).quit();
        }
    }

    /** The operator shuts one trader out. Its program goes on sending and logging in until it is told to give up. */
    void revokeOne() {
        if (traders.size() < 2 || !operator.session().canSend()) {
            return;
        }
        Client thief = traders.remove(scheduler.between(0, traders.size() - 1));
        int id = thief.sessionId();
        operator.send(
                scheduler.oneIn(2)
                        ? Messages.of(
                                new DisableSessionEncoder(),
                                it -> it.sessionId(id).disabled(Flag.Yes))
                        : Messages.of(
                                new ChangeCredentialEncoder(),
                                it -> it.sessionId(id)
                                        .putCredential(new byte[Credential.LENGTH], 0, Credential.LENGTH)));
        send(thief, scheduler.between(0, 5));
        if (scheduler.oneIn(2)) {
            thief.session().changeGateway();
        }
    }

    SimulatedProcess process() {
        return process;
    }

    boolean areTrading() {
        return !traders.isEmpty();
    }

    void acceptThatReportsAreGone() {
        subscribers.ifPresent(Subscribers::acceptThatReportsAreGone);
    }

    /** So that a test can use the clearing session. */
    void endDropCopy() {
        subscribers.ifPresent(Subscribers::endDropCopy);
    }

    void stopTrading() {
        trading = false;
    }

    void sendOneOrderEach() {
        traders.stream().filter(trader -> !trader.hasQuit()).forEach(trader -> trader.send(order()));
    }

    Optional<String> whatTheyAwait() {
        return areTrading()
                ? everybody.stream()
                        .flatMap(client -> client.whatItAwaits().stream())
                        .findFirst()
                        .or(() -> subscribers.flatMap(Subscribers::whatTheyAwait))
                : Optional.of("the venue has not opened");
    }

    /** Does nothing before the venue is open. */
    void operate(DirectBuffer request) {
        if (operator.session().canSend() && opened) {
            operator.send(request);
        }
    }

    @Override
    public int doWork(long nowNanos) {
        if (!opened && operator.session().canSend()) {
            opened = true;
            new Listings(scheduler, operator::send).openVenue(traderCount);
        } else if (opened && traders.isEmpty() && operator.session().unanswered() == 0) {
            IntStream.rangeClosed(1, traderCount)
                    .forEach(number -> traders.add(newClient.apply(Listings.OPERATOR + number)));
        } else if (trading && areTrading() && nowNanos >= nextOrderNanos) {
            nextOrderNanos = nowNanos + scheduler.upTo(2 * meanGapNanos);
            trade(scheduler.oneOf(traders));
        }
        everybody.forEach(client -> client.session().doWork(nowNanos));
        if (areTrading()) {
            subscribers.ifPresent(feeds -> feeds.doWork(nowNanos));
        }
        return 0;
    }

    private void trade(Client trader) {
        if (!trader.session().canSend()) {
            return;
        }
        send(trader, scheduler.oneIn(25) ? scheduler.between(10, 80) : 1);
        if (scheduler.oneIn(10)) {
            trader.repeatLastRequest();
        } else if (scheduler.oneIn(30)) {
            trader.session().changeGateway();
        }
    }

    private void send(Client trader, int requests) {
        for (int left = requests; left > 0 && trader.session().canSend(); left--) {
            trader.send(trader.orderRefs().isEmpty() || !scheduler.oneIn(3) ? order() : amendment(trader));
        }
    }

    /** Icebergs need the second version of the rules, so a switch changes their outcome. */
    private DirectBuffer order() {
        return Messages.of(
                new NewOrderEncoder(),
                order -> order.instrumentId((short) scheduler.between(1, Listings.BOOKS))
                        .side(scheduler.oneIn(2) ? Side.Buy : Side.Sell)
                        .orderType(OrderType.Limit)
                        .timeInForce(scheduler.oneIn(8) ? TimeInForce.ImmediateOrCancel : TimeInForce.GoodTillCancel)
                        .price(Listings.FAIR_PRICE + scheduler.between(-3, 3))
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
                                .price(Listings.FAIR_PRICE + scheduler.between(-1, 1))
                                .quantity(scheduler.between(1, 9)));
    }
}
