package meridian.core.benchmark;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import meridian.core.Core;

/** Shows what a core holds as trading goes on. The arguments are a {@link Case}, and millions of messages. */
public final class StateGrowth {
    private static final int MILLION = 1_000_000;

    private StateGrowth() {}

    public static void main(String[] arguments) {
        Traffic traffic = new Traffic(Case.NAMED.get(arguments[0]), UnaryOperator.identity());
        for (int millions = 0; millions <= Integer.parseInt(arguments[1]); millions++) {
            if (Integer.bitCount(millions) <= 1) {
                System.out.printf(
                        "%d million: %d MB, %s%n",
                        millions, traffic.core.stateBytes() >> 20, recordsByTable(traffic.core));
            }
            traffic.trade(MILLION);
        }
    }

    private static Map<String, Integer> recordsByTable(Core core) {
        Map<String, Integer> records = new TreeMap<>();
        core.dump(line -> records.merge(line.substring(0, line.indexOf(' ')), 1, Integer::sum));
        return records;
    }
}
