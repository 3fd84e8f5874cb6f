package meridian.core.store;
import java.util.*;
/** A cache of 512 KB, which says who misses, and what is fetched for nothing. */
public final class Cold {
    static final int SETS = 1024, WAYS = 8;
    static final long[] lines = new long[SETS * WAYS], used = new long[SETS * WAYS];
    static final boolean[] ahead = new boolean[SETS * WAYS];
    static final TreeMap<Long, String> regions = new TreeMap<>();
    static final Map<String, long[]> tables = new TreeMap<>();
    static final Map<String, Long> sites = new HashMap<>();
    public static boolean on;
    static boolean fetching;
    static long clock, bursts, misses; static boolean burstMissed;
    static void name(long region, Object slabs) {
        regions.put(region, slabs.getClass().getSimpleName() + "@" + StackWalker.getInstance().walk(s -> s.map(f -> f.getClassName().replaceAll(".*\\.", "")).filter(c -> !c.matches("Cold|.*Slabs|Rows|.*Table|Blocks|Buckets")).limit(2).toList()) + regions.size());
    }
    static long[] table(long line) { return tables.computeIfAbsent(regions.floorEntry(line << 6).getValue(), k -> new long[4]); }
    static void end() { fetching = false; if (burstMissed && ++bursts % 4 == 0) sites.merge("BURST " + StackWalker.getInstance().walk(s -> s.map(f -> f.getClassName().replaceAll(".*\\.", "") + "." + f.getMethodName()).filter(c -> !c.matches("(Cold|.*Slabs|Rows|Table|WantedLines)\\..*|Prefetch.step")).limit(4).toList()), 4L, Long::sum); burstMissed = false; }
    static void use(long at) {
        if (!on) return;
        long line = at >>> 6;
        int set = (int) (line * 0x9E3779B97F4A7C15L >>> 54) * WAYS, oldest = set;
        if (fetching) table(line)[3]++;
        for (int way = set; way < set + WAYS; way++) {
            if (lines[way] == line) { used[way] = ++clock; ahead[way] &= fetching; return; }
            if (used[way] < used[oldest]) oldest = way;
        }
        if (ahead[oldest]) table(lines[oldest])[2]++;
        lines[oldest] = line; used[oldest] = ++clock; ahead[oldest] = fetching; burstMissed |= fetching;
        table(line)[fetching ? 0 : 1]++;
        if (!fetching && ++misses % 8 == 0) sites.merge(regions.floorEntry(at).getValue().replaceAll("\\d", "") + " " + StackWalker.getInstance().walk(s -> s.map(f -> f.getClassName().replaceAll(".*\\.", "") + "." + f.getMethodName()).filter(c -> !c.matches("(Cold|.*Slabs|Rows|Table|Cursor|Words|Column)\\..*")).limit(4).toList()), 8L, Long::sum);
    }
    public static void report(double n) {
        long[] all = new long[4];
        tables.forEach((k, v) -> { for (int i = 0; i < 4; i++) all[i] += v[i]; if (v[0] + v[1] > n / 100) System.out.printf("%s fetched %.2f missed %.2f unused %.2f loads %.2f%n", k, v[0] / n, v[1] / n, v[2] / n, v[3] / n); });
        System.out.printf("ALL fetched %.2f missed %.2f unused %.2f loads %.2f bursts %.3f%n", all[0] / n, all[1] / n, all[2] / n, all[3] / n, bursts / n);
        sites.entrySet().stream().sorted((a, b) -> Long.compare(b.getValue(), a.getValue())).limit(40).forEach(e -> System.out.printf("%.3f %s%n", e.getValue() / n, e.getKey()));
    }
}
