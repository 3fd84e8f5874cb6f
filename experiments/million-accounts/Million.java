import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import meridian.core.Core;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.Side;

/** The processor time of single records among 990,000 accounts with 500,000 positions. See README.md. */
public class Million {
    static final int ACCOUNTS = 990_000, PAIRS = 250_000, BOOKS = 280;
    static final long MARK = 10_000, LOTS = 100;

    static final Crowd venue = new Crowd(0);
    static final Sender send = venue.send;
    static final Core core = venue.core;

    public static void main(String[] arguments) throws Exception {
        open(Integer.parseInt(arguments[0]));
        System.out.printf("state %d MB, footprint %d MB%n", core.stateBytes() >> 20, core.footprintBytes() >> 20);
        for (int tick = 0; tick < 300; tick++) send.tick();
        for (int round = 0; round < 3; round++) {
            ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
            time("write a snapshot", () -> core.writeSnapshot(snapshot));
            byte[] bytes = snapshot.toByteArray();
            time("load its " + (bytes.length >> 20) + " MB", () -> Core.readSnapshot(new ByteArrayInputStream(bytes), (c, k, n, m, o, l) -> {}));
        }
        for (int fall = 0; fall <= 6; fall++) {
            int percent = 100 - fall;
            send.advance(3_600_000_000_000L);
            time("every index, with funding, at " + percent + "%", () -> moveTo(percent));
            time("  ten ticks", () -> { for (int tick = 0; tick < 10; tick++) send.tick(); });
            time("  a withdrawal", () -> send.withdraw(2, 1, 1));
            time("  another", () -> send.withdraw(2, 1, 1));
        }
        moveTo(88);
        time("a withdrawal after a gap of 6%", () -> send.withdraw(2, 1, 1));
        send.silenceRisk();
        for (int tick = 0; tick < 70; tick++) {
            send.advance(100_000_000);
            if (tick < 61) send.riskAlive(0);
            else time("a roll call of 20,000 accounts", send::tick);
        }
    }

    static void moveTo(int percent) {
        for (int book = 1; book <= BOOKS; book++) send.index(book, MARK * percent / 100);
    }

    /** Two longs in five have only their initial margin, and the books follow Zipf's law. */
    static void open(int restingOrders) {
        send.fundInsurance(1_000_000_000_000L);
        send.setCapacity(5_000_000);
        for (int book = 1; book <= BOOKS; book++) {
            send.listing(book, InstrumentKind.Perpetual, 0, MARK).maxPrice(2 * MARK).maxQuantity(1_000_000)
                    .tierQuantity(1_000_000).maxOpenInterest(10_000_000).indexTimeoutMillis(Integer.MAX_VALUE);
            send.request(Sender.OPERATOR);
        }
        SplittableRandom random = new SplittableRandom(1);
        for (int pair = 0; pair < PAIRS; pair++) {
            int book = (int) Math.pow(BOOKS + 1, random.nextDouble());
            int buyer = venue.open(2 * pair + 1, pair % 5 < 2 ? MARK * LOTS / 9 : MARK * LOTS);
            venue.trade(buyer, venue.open(2 * pair + 2, MARK * LOTS), book, LOTS, MARK);
            if (venue.rejection() != null) throw new IllegalStateException("" + venue.rejection());
        }
        int[] makers = new int[200];
        for (int id = 2 * PAIRS + 1; id <= ACCOUNTS; id++) {
            if (ACCOUNTS - id < makers.length) makers[ACCOUNTS - id] = venue.open(id, 10_000_000_000L);
            else send.openAccount(id, 0, 1);
        }
        for (int order = 0; order < restingOrders; order++) {
            venue.order(makers[random.nextInt(makers.length)], 1 + random.nextInt(BOOKS), Side.Sell, 1, MARK + 1 + random.nextInt(600));
        }
        System.out.println(core.openOrders() + " orders");
    }

    interface Work {
        void run() throws Exception;
    }

    static void time(String what, Work work) throws Exception {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        System.out.printf("%9.2f ms  %s%n", (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / 1e6, what);
    }
}
