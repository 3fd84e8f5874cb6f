package meridian.core.benchmark;

import java.util.Map;
import java.util.TreeMap;

/**
 * A variation on workloads/peak.toml.
 *
 * @param hotBookShare of the traffic goes to one book, and the rest is spread by Zipf's law
 * @param shared whether to use only what exchange-core has too, with the same meaning
 */
record Case(int accounts, int books, int restingOrders, int messages, double hotBookShare, boolean shared) {
    static final Map<String, Case> NAMED = new TreeMap<>(Map.of(
            "peak",
            new Case(20_000, 400, 1_000_000, 12_000_000, 0, false),
            "cached",
            new Case(20, 4, 1_000, 6_000_000, 0, false),
            "five-million",
            new Case(20_000, 400, 5_000_000, 12_000_000, 0, false),
            "one-book",
            new Case(20_000, 400, 1_000_000, 12_000_000, 0.9, false),
            "exchange-core",
            new Case(20_000, 400, 1_000_000, 12_000_000, 0, true)));

    int sessions() {
        return 3 * accounts;
    }
}
