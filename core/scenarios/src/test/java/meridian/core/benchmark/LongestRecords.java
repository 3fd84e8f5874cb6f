package meridian.core.benchmark;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import meridian.core.Core;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TriggerKind;

/**
 * Prints the processor time of the records in which a crowd of stops is released, or an auction uncrosses. That includes encoding and
 * hashing their output, which a replica does on a second thread. It takes the number of orders, and of the books that share them.
 */
public final class LongestRecords {
    private static final long MID = 1_000_000;
    private static final int PRICES = 10_000;
    private static final int ACCOUNTS = 100_000;
    private static final int FIRST_SESSION = 2;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Core core = new Core(Cores.DEAF);
    private final Sender send = new Sender(core);
    private final SplittableRandom random = new SplittableRandom(1);
    private final LongSummaryStatistics nanos = new LongSummaryStatistics();

    private LongestRecords() {}

    public static void main(String[] arguments) {
        for (int run = 0; run < 8; run++) {
            new LongestRecords().run(run % 2 == 1, Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
        }
    }

    private void run(boolean auction, int orders, int books) {
        open(auction, books);
        for (int placed = 0; placed < orders; placed++) {
            place(auction, 1 + random.nextInt(books), random.nextBoolean() ? Side.Buy : Side.Sell);
        }
        int gathered = core.openOrders();
        send.advance(1_000_000_000);
        long beganNanos = send.nowNanos();
        for (int next = 1; next <= books && !auction; next++) {
            int book = next;
            time(() -> send.index(book, MID - PRICES));
        }
        time(send::tick);
        while (core.wantsToProceed()) {
            send.advance(2_000_000);
            time(send::proceed);
        }
        System.out.printf(
                "%s of %,d orders, %,d left: %,d records over %,d ms of venue time, %.0f ms in all, longest %.1f ms%n",
                auction ? "auction" : "stops",
                gathered,
                core.openOrders(),
                nanos.getCount(),
                (send.nowNanos() - beganNanos) / 1_000_000,
                nanos.getSum() / 1e6,
                nanos.getMax() / 1e6);
    }

    private void open(boolean auction, int books) {
        send.genesis(1);
        send.listAsset(1, 0);
        for (int book = 1; book <= books; book++) {
            send.listing(book, InstrumentKind.Perpetual, 0, MID)
                    .maxPrice(2 * MID)
                    .maxOpenInterest(100_000_000)
                    .auctionMillis(auction ? 1_000 : 0);
            send.request(Sender.OPERATOR);
        }
        for (int account = 1; account <= ACCOUNTS; account++) {
            send.openAccount(account, 0, 1_000);
            send.deposit(account, 1, 1_000 * MID);
            send.openSession(FIRST_SESSION + account - 1, SessionKind.Trader, account);
        }
    }

    /** Every bid is above every ask, so nearly all of them trade. */
    private void place(boolean auction, int book, Side side) {
        long beyond = (side == Side.Buy ? 1L : -1L) * random.nextInt(PRICES);
        send.order(book, side, MID + beyond, 1 + random.nextInt(20));
        if (!auction) {
            new ExtendedOrderEncoder()
                    .wrapAndApplyHeader(send.message(), 0, new MessageHeaderEncoder())
                    .triggerKind(side == Side.Sell ? TriggerKind.Stop : TriggerKind.TakeProfit)
                    .triggerPrice(MID - 1 - random.nextInt(PRICES));
        }
        send.request(FIRST_SESSION + random.nextInt(ACCOUNTS));
    }

    private void time(Runnable record) {
        long before = THREADS.getCurrentThreadCpuTime();
        record.run();
        nanos.accept(THREADS.getCurrentThreadCpuTime() - before);
    }
}
