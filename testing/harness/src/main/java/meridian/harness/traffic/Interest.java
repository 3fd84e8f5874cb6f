package meridian.harness.traffic;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.harness.workload.Phase;
import meridian.harness.workload.Workload;
import meridian.protocol.sbe.BookView;

/** What one of the workload's {@code order_subscribers} and {@code level_subscribers} follows. */
public record Interest(int instrumentId, BookView view) {
    private static final int BUSIEST_BOOK = 1;

    /** The order subscribers come first. The others choose with the skew of the first measured phase. */
    public static List<Interest> all(Workload workload) {
        Phase phase = workload.phases().stream()
                .filter(Phase::measured)
                .findFirst()
                .orElse(workload.phases().get(0));
        WeightedChoice books = new WeightedChoice(WeightedChoice.zipf(workload.instruments(), phase.instrumentZipf()));
        SplittableRandom random = new SplittableRandom(new Share(0, 1).seed(workload.seed(), 5));
        return IntStream.range(0, workload.audience())
                .mapToObj(number -> number < workload.orderSubscribers()
                        ? new Interest(BUSIEST_BOOK, BookView.Orders)
                        : new Interest(books.draw(random) + 1, BookView.Conflated))
                .toList();
    }
}
