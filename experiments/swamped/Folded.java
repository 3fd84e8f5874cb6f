package meridian.frontend.orders;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Clients without windows. Each argument is {@code capacity:rate:seconds of outage}, with rates per millisecond. */
final class Folded {
    public static void main(String[] scenes) {
        Arrays.stream(scenes).parallel().map(Folded::play).forEachOrdered(System.out::println);
    }

    private static String play(String scene) {
        int[] numbers = Arrays.stream(scene.split(":", -1)).mapToInt(Integer::parseInt).toArray();
        SteppedVenue venue = new SteppedVenue();
        Crowd crowd = new Crowd(venue, 200);
        crowd.keepsWindows = false;
        venue.sequence.recordsPerMilli = numbers[0];
        crowd.trade(numbers[1], 500);
        venue.quorum = false;
        crowd.trade(numbers[1], 1_000 * numbers[2]);
        if (numbers[2] > 0) {
            IntStream.rangeClosed(1, 3).forEach(venue::restart);
            crowd.traders.forEach(LibraryClient::startWaitsAfresh);
        }
        venue.quorum = true;
        crowd.trade(numbers[1], 10_000);
        return scene + " " + crowd.worstWaitMillis() + " ms";
    }
}
