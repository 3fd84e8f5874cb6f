package meridian.frontend.orders;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Traders who keep to their windows. They are as busy as Zipf's law says, and two requests in five cancel a session's last order. */
final class Crowd {
    private static final int FIRST_ID = 100;

    final List<LibraryClient> traders;

    boolean keepsWindows = true;

    /** The ranks of those who keep none even so. */
    IntPredicate ignoresWindow = rank -> false;

    DirectBuffer order = Messages.order(0);

    private final SteppedVenue venue;
    private final double[] shares;
    private final long[] lastOrders;
    private final Random random = new Random(1);

    /** Lets time pass until they have logged in, and the desks' start no longer counts as a stall. */
    Crowd(SteppedVenue venue, int sessions) {
        this.venue = venue;
        venue.setSocketBytes(1 << 20);
        IntStream.range(FIRST_ID, FIRST_ID + sessions).forEach(venue::openSession);
        venue.runMillis(5_000);
        traders = IntStream.range(FIRST_ID, FIRST_ID + sessions)
                .mapToObj(id -> LibraryClient.connecting(venue, id))
                .toList();
        venue.runMillis(500);
        shares = new double[sessions];
        lastOrders = new long[sessions];
        for (int rank = 0; rank < sessions; rank++) {
            shares[rank] = (rank == 0 ? 0 : shares[rank - 1]) + Math.pow(rank + 1, -0.9);
        }
    }

    void trade(int requestsPerMilli, int millis) {
        for (int elapsed = 0; elapsed < millis; elapsed++) {
            for (int request = 0; request < requestsPerMilli; request++) {
                sendOne();
            }
            venue.runMillis(1);
        }
    }

    private void sendOne() {
        int found = Arrays.binarySearch(shares, random.nextDouble() * shares[shares.length - 1]);
        int rank = found < 0 ? -found - 1 : found;
        if (lastOrders[rank] != 0 && random.nextInt(3) < 2) {
            traders.get(rank).send(Messages.cancel(0, lastOrders[rank]));
            lastOrders[rank] = 0;
        } else {
            LibraryClient trader = traders.get(rank);
            lastOrders[rank] = keepsWindows && !ignoresWindow.test(rank) ? trader.offer(order) : trader.send(order);
        }
    }

    long worstWaitMillis() {
        return LibraryClient.worstWaitMillis(traders);
    }

    long refusals() {
        return traders.stream().mapToLong(trader -> trader.refusals).sum();
    }
}
