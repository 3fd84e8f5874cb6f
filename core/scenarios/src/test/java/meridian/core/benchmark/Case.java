package meridian.core.benchmark;

import java.util.Map;
import java.util.TreeMap;

/**
 * A variation on workloads/peak.toml.
 *
 * @param hotBookShare of the traffic goes to one book, and the rest is spread by Zipf's law
 * @param shared whether to use only what exchange-core has too, with the same meaning
 * @param crossingShare of limit prices lie beyond the mid
 */
record Case(
        int accounts,
        int books,
        int restingOrders,
        int messages,
        double hotBookShare,
        boolean shared,
        double crossingShare) {
    static final Map<String, Case> NAMED = new TreeMap<>(Map.of(
            "peak",
            new Case(20_000, 400, 1_000_000, 12_000_000, 0, false, 0),
            "cached",
            new Case(20, 4, 1_000, 6_000_000, 0, false, 0),
            "twentieth",
            new Case(1_000, 400, 50_000, 12_000_000, 0, false, 0),
            "five-million",
            new Case(20_000, 400, 5_000_000, 12_000_000, 0, false, 0),
            "one-book",
            new Case(20_000, 400, 1_000_000, 12_000_000, 0.9, false, 0),
            "exchange-core",
            new Case(20_000, 400, 1_000_000, 12_000_000, 0, true, 0)));

    int sessions() {
        return 3 * accounts;
    }
}
