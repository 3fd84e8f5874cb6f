package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.sbe.AmendSessionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.SystemTime;
import quickfix.field.BeginSeqNo;
import quickfix.field.BusinessRejectReason;
import quickfix.field.ClOrdID;
import quickfix.field.EndSeqNo;
import quickfix.field.MassCancelRequestType;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;
import quickfix.field.TestReqID;
import quickfix.field.TimeInForce;
import quickfix.field.TransactTime;
import quickfix.fix44.BusinessMessageReject;
import quickfix.fix44.NewOrderSingle;
import quickfix.fix44.OrderMassCancelRequest;
import quickfix.fix44.ResendRequest;
import quickfix.fix44.TestRequest;

/** What becomes of a resting order when its FIX connection ends. */
@Tag("slow")
class FixDisconnectTest {
    /** It draws a cluster that has front ends for FIX. */
    private static final long SEED = 1;

    private static final int SESSION = 30;
    private static final int BURST = 3_000;

    private final Venue venue = new Venue(SEED, Layout.SPREAD, Fabric.Tap.NONE, UnaryOperator.identity());
    private final Simulation simulation = FixSheddingTest.open(venue);
    private int ordersPlaced;

    @AfterEach
    void close() {
        venue.close();
    }

    @Test
    void aCancelIsCarriedOutThoughTheEngineHangsUpAtOnce() throws Exception {
        setCancelOnDisconnect(Flag.No);
        try (StockTrader trader = new StockTrader(venue, SESSION)) {
            long withIt = placeAnOrder(trader);

            Runnable resume = pauseItsFrontEnd(); // So that it reads both together.
            cancelAllAndHangUp(trader);
            venue.scheduler.runFor(MILLISECONDS.toNanos(50));
            resume.run();
            venue.scheduler.runFor(SECONDS.toNanos(2));

            assertThat(openOrders()).isEqualTo(withIt - 1);
        }
    }

    /** The burst is more than may be on its way to be reported, and nothing is reported after a hang-up or during a reset. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoBehindABurstAndBeforeAReset(boolean resets) throws Exception {
        setCancelOnDisconnect(Flag.No);
        try (StockTrader trader = new StockTrader(venue, SESSION)) {
            long withIt = placeAnOrder(trader);

            List<Runnable> resume = venue.machines(node -> node.is(NodeRole.SEQUENCER)).stream()
                    .map(sequencer -> sequencer.process().pause())
                    .toList();
            for (int number = 0; number < BURST; number++) {
                trader.submit(FixSheddingTest.order(ordersPlaced++));
            }
            cancelAll(trader);
            venue.scheduler.runFor(MILLISECONDS.toNanos(300));
            if (resets) {
                trader.resetAndGoDeaf();
            } else {
                trader.disconnect();
            }
            venue.scheduler.runFor(MILLISECONDS.toNanos(50));
            resume.forEach(Runnable::run);
            venue.scheduler.runFor(SECONDS.toNanos(5));

            assertThat(openOrders()).isEqualTo(withIt - 1);
        }
    }

    /** With its clock behind, its Logon is answered before the core has accepted it. */
    @ParameterizedTest
    @CsvSource({"0, false", "60000, false", "60000, true"})
    void evenIfItHasOnlyJustLoggedOn(long clockBehindMillis, boolean saysMoreFirst) throws Exception {
        setCancelOnDisconnect(Flag.No);
        long withIt;
        try (StockTrader trader = new StockTrader(venue, SESSION)) {
            withIt = placeAnOrder(trader);
            trader.disconnect();
        }
        try (StockTrader killSwitch = new StockTrader(venue, SESSION, 1)) {
            killSwitch.isDone = true;
            killSwitch.clockBehindMillis = clockBehindMillis;
            killSwitch.atLogon = () -> {
                if (saysMoreFirst) {
                    killSwitch.submit(new TestRequest(new TestReqID("first")));
                    killSwitch.submit(new ResendRequest(new BeginSeqNo(1), new EndSeqNo(0)));
                    BusinessMessageReject reject =
                            new BusinessMessageReject(new RefMsgType("8"), new BusinessRejectReason(0));
                    reject.set(new RefSeqNum(1));
                    killSwitch.submit(reject);
                }
                cancelAllAndHangUp(killSwitch);
            };
            venue.scheduler.runFor(SECONDS.toNanos(3));

            assertThat(openOrders()).isEqualTo(withIt - 1);
        }
    }

    @Test
    void andEvenIfTheFirstDeskDoesNotAnswer() throws Exception {
        setCancelOnDisconnect(Flag.No);
        for (var desk : venue.machines(node -> node.is(NodeRole.ORDERS))) {
            long withIt;
            try (StockTrader trader = new StockTrader(venue, SESSION, 1)) {
                withIt = placeAnOrder(trader);
                trader.disconnect();
            }
            Runnable resume = desk.process().pause();
            try (StockTrader killSwitch = new StockTrader(venue, SESSION, 1)) {
                killSwitch.isDone = true;
                killSwitch.atLogon = () -> cancelAllAndHangUp(killSwitch);

                venue.scheduler.runFor(SECONDS.toNanos(4));

                assertThat(openOrders()).isEqualTo(withIt - 1);
            }
            resume.run();
            venue.scheduler.runFor(SECONDS.toNanos(1));
        }
    }

    @Test
    void cancelOnDisconnectActsInTimeIfTheFrontEndHangsAndNotBefore() throws Exception {
        setCancelOnDisconnect(Flag.Yes);
        try (StockTrader trader = new StockTrader(venue, SESSION)) {
            long withIt = placeAnOrder(trader);
            long timeoutNanos = MILLISECONDS.toNanos(venue.cluster.get(Setting.GATEWAY_TIMEOUT_MS));
            venue.scheduler.runFor(2 * timeoutNanos);
            assertThat(trader.reports).hasSize(1);

            pauseItsFrontEnd();
            venue.scheduler.runFor(timeoutNanos + SECONDS.toNanos(1)); // The gauge is up to a second old.

            assertThat(openOrders()).isEqualTo(withIt - 1);
        }
    }

    private static void cancelAllAndHangUp(StockTrader trader) {
        cancelAll(trader);
        trader.disconnect();
    }

    private static void cancelAll(StockTrader trader) {
        trader.submit(new OrderMassCancelRequest(
                new ClOrdID("all"),
                new MassCancelRequestType(MassCancelRequestType.CANCEL_ALL_ORDERS),
                new TransactTime(SystemTime.getLocalDateTime())));
    }

    private void setCancelOnDisconnect(Flag flag) {
        venue.clients.operate(Messages.of(
                new AmendSessionEncoder(),
                session -> session.sessionId(SESSION).cancelOnDisconnect(flag).burst(1)));
        simulation.await(venue.clients::whatTheyAwait);
    }

    /** Returns how many the venue then has. */
    private long placeAnOrder(StockTrader trader) {
        simulation.await(() -> Optional.of("no Logon").filter(why -> !trader.isLoggedOn()));
        NewOrderSingle order = FixSheddingTest.order(ordersPlaced++);
        order.set(new TimeInForce(TimeInForce.GOOD_TILL_CANCEL));
        trader.submit(order);
        venue.scheduler.runFor(SECONDS.toNanos(2));
        trader.isDone = true;
        return openOrders();
    }

    private Runnable pauseItsFrontEnd() {
        return venue.machines(node -> node.is(NodeRole.CLEARING))
                .get(0)
                .process()
                .pause();
    }

    private long openOrders() {
        return venue.machines(node -> node.is(NodeRole.DROPCOPY)).get(0).admin().number("open_orders");
    }
}
