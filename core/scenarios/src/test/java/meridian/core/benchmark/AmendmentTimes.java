package meridian.core.benchmark;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import meridian.core.Core;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.AmendInstrumentEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;

/** Times each record around amendments of a perpetual that has a million orders and 500,000 positions, on this thread's processor clock. */
public final class AmendmentTimes {
    private static final int BOOK = 1;
    private static final int ACCOUNTS = 500_000;
    private static final int ORDERS = 1_000_000;
    private static final long MID = 100_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Core core = new Core(Cores.DEAF);
    private final Sender send = new Sender(core);
    private final SplittableRandom random = new SplittableRandom(1);

    private AmendmentTimes() {}

    public static void main(String[] arguments) {
        AmendmentTimes times = new AmendmentTimes();
        times.open();
        for (long tick : new long[] {10, 10, 10, 2, 2, 50, 50}) {
            times.time("tick " + tick, () -> times.amend(terms -> terms.tickSize(tick)));
            times.time("then 1,000,000 requests", () -> times.trade(tick));
        }
        times.time("withdrawal", () -> times.send.withdraw(1, 1, 1));
        times.time("withdrawal", () -> times.send.withdraw(1, 1, 1));
        times.time("fee", () -> times.amend(terms -> terms.takerFeeBps((short) 5)));
        times.time("margin", () -> times.amend(terms -> terms.initialMarginBps((short) 2_000)));
        times.time("tick record", times.send::tick);
        times.time("withdrawal", () -> times.send.withdraw(1, 1, 1));
        times.core.verify();
    }

    private void open() {
        send.genesis(2);
        send.listAsset(1, 0);
        send.listing(BOOK, InstrumentKind.Perpetual, 0, MID).tickSize(10);
        send.request(Sender.OPERATOR);
        for (int account = 1; account <= ACCOUNTS; account++) {
            send.openAccount(account, 0, 1_000);
            send.openSession(account + 1, SessionKind.Trader, account);
            send.deposit(account, 1, 10 * MID);
            send.order(BOOK, account % 2 == 0 ? Side.Buy : Side.Sell, MID, 1);
            send.request(account + 1);
        }
        for (int order = 0; order < ORDERS; order++) {
            place(2 + order % ACCOUNTS, 1_000 + 10 * random.nextInt(1_000));
        }
    }

    /** Each order is the best of its side, so each cancel must find the next level. That is what a second ladder makes dearer. */
    private void trade(long tick) {
        for (int order = 0; order < ORDERS / 2; order++) {
            int session = 2 + random.nextInt(1_000);
            long orderRef = core.session(session).nextClientOrderId();
            place(session, tick * (1 + random.nextInt(15)));
            send.cancel(session, orderRef);
        }
    }

    private void place(int session, long distance) {
        boolean buys = random.nextBoolean();
        send.order(BOOK, buys ? Side.Buy : Side.Sell, buys ? MID - distance : MID + distance, 1);
        send.request(session);
    }

    private void amend(Consumer<AmendInstrumentEncoder> change) {
        int before = core.instrument(BOOK).amendments();
        send.amend(core.instrument(BOOK), change);
        if (core.instrument(BOOK).amendments() == before) {
            throw new IllegalStateException("the amendment was rejected");
        }
    }

    private void time(String what, Runnable records) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        records.run();
        System.out.printf(
                "%-24s %9.3f ms, %,d orders open%n",
                what, (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e6, core.openOrders());
    }
}
