import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.core.fixture.Crowd;
import meridian.core.snapshot.FrozenState;
import meridian.protocol.sbe.Side;

/** Times a snapshot's stop and the longest sweeps, in processor time. It needs the test classes of core/scenarios. */
public final class Sizes {
    public static void main(String[] arguments) throws Exception {
        Crowd venue = new Crowd(100);
        SplittableRandom random = new SplittableRandom(1);
        int[] sessions = IntStream.rangeClosed(1, 999_000).map(account -> venue.open(account, 1_000_000_000)).toArray();
        for (int order = 0; order < 1_990_000; order++) {
            venue.order(sessions[random.nextInt(sessions.length)], 1 + random.nextInt(100), Side.Buy, 1, 100 - random.nextInt(5));
        }
        System.out.println(venue.core.openOrders() + " orders in " + (venue.core.stateBytes() >> 20) + " MB");
        for (int round = 0; round < 4; round++) {
            int before = venue.core.openOrders();
            long start = cpu();
            for (int sweep = 0; sweep < 100; sweep++) {
                venue.send.advance(10_000_000);
                venue.order(sessions[random.nextInt(sessions.length)], 1 + sweep, Side.Sell, 1_000, 95);
            }
            System.out.print((cpu() - start) / (before - venue.core.openOrders()) + " ns a meeting; ");
            start = cpu();
            try (FrozenState frozen = venue.core.freeze()) {
                System.out.println("stop of " + (cpu() - start) / 1_000 + " us");
                if (round == 0) {
                    frozen.writeSnapshot(OutputStream.nullOutputStream());
                }
            }
        }
    }

    private static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
