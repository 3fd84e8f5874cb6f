import java.lang.management.ManagementFactory;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.Maker;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;

/** Prints the processor time of placing orders, and of the ticks that clear them away once all have expired or their timers have run out. */
public final class VoidTicks {
    private static final int BOOKS = 1_000;

    private VoidTicks() {}

    public static void main(String[] arguments) {
        for (int orders : new int[] {100_000, 1_000, 1_000_000}) {
            run("plain", orders, 100_000, 1);
            run("expiry", orders, 100_000, 1);
            run("timers", orders, 100_000, 1);
            run("timers", orders, 1_000, 60);
        }
    }

    private static void run(String kind, int orders, int accounts, int sessionsEach) {
        Crowd crowd = new Crowd(BOOKS);
        SplittableRandom random = new SplittableRandom(1);
        int[] sessions = new int[accounts * sessionsEach];
        for (int index = 0; index < sessions.length; index++) {
            sessions[index] = crowd.open(1 + index % accounts, 1_000_000);
        }
        long startNanos = cpuNanos();
        for (int placed = 0; placed < orders; placed++) {
            crowd.send.order(1 + random.nextInt(BOOKS), Side.Buy, 90 + random.nextInt(10), 1);
            if (kind.equals("expiry")) {
                new ExtendedOrderEncoder()
                        .wrapAndApplyHeader(crowd.send.message(), 0, new MessageHeaderEncoder())
                        .expiresAt(crowd.send.nowNanos() + random.nextLong(1_000_000, 900_000_000));
            }
            crowd.send.request(sessions[random.nextInt(sessions.length)]);
        }
        long placingNanos = (cpuNanos() - startNanos) / orders;
        for (int index = 0; kind.equals("timers") && index < sessions.length; index++) {
            new Maker(crowd.send, sessions[index], 0).cancelsAfter(500);
        }
        int open = crowd.core.openOrders();
        crowd.send.advance(1_000_000_000);
        LongSummaryStatistics ticks = new LongSummaryStatistics();
        do {
            startNanos = cpuNanos();
            crowd.send.tick();
            ticks.accept(cpuNanos() - startNanos);
        } while (!kind.equals("plain") && crowd.core.openOrders() > 0);
        System.out.printf(
                "%s, %,d orders of %,d x %d sessions: %,d ns to place; %d ticks, mean %.1f ms, longest %.1f ms%n",
                kind, open, accounts, sessionsEach, placingNanos, ticks.getCount(), ticks.getAverage() / 1e6, ticks.getMax() / 1e6);
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
