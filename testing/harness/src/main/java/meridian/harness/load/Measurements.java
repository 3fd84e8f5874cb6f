package meridian.harness.load;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;

/**
 * What load processes measured, by name, in a form that can be sent and added up.
 *
 * @param histograms of microseconds, compressed; one for each process that has it
 * @param worstWaitsMicros the longest wait that ended in each {@link #WAIT_SLOT_NANOS} from the first phase's start
 * @param lastOutcomesMicros for the requests that were due in each such slot, when the last of them had its outcome
 */
public record Measurements(
        Map<String, Long> counts,
        Map<String, List<byte[]>> histograms,
        List<Long> worstWaitsMicros,
        List<Long> lastOutcomesMicros,
        List<Delay> delays) {
    public static final long WAIT_SLOT_NANOS = 100_000_000;

    public static final String SESSIONS_CONNECTED = "sessions_connected";
    public static final String AUDIENCE_CONNECTED = "audience_connected";
    public static final String UNANSWERED = "unanswered";
    public static final String CLOSES_SHED = "closes_shed";
    public static final String RESTING_ORDERS = "resting_orders";
    public static final String SEND_LATENESS = "send_lateness";
    public static final String MARKETDATA_LAG = "marketdata_lag";
    public static final String DROPCOPY_LAG = "dropcopy_lag";
    /** The prefix of counts whose names describe something that should never have happened. */
    public static final String PROBLEM = "problem.";

    private static final String CONNECTIONS_LOST = "connections_lost.";
    private static final long HIGHEST_MICROS = 1L << 32;
    private static final int SIGNIFICANT_DIGITS = 2;

    public Measurements() {
        this(new TreeMap<>(), new TreeMap<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }

    public static Histogram newHistogram() {
        return new Histogram(HIGHEST_MICROS, SIGNIFICANT_DIGITS);
    }

    static void record(Histogram histogram, long nanos) {
        histogram.recordValue(micros(nanos));
    }

    /** Clocks on different machines can put an effect before its cause. */
    static long micros(long nanos) {
        return Math.max(0, Math.min(nanos / 1_000, HIGHEST_MICROS));
    }

    /** The name of the same figure without what began in the {@link FaultWindows}. */
    public static String betweenFaults(String name) {
        return "between_faults." + name;
    }

    public static String latencyIn(int phase, int second) {
        return "latency." + phase + "." + second;
    }

    public static String quietHalfLatencyIn(int phase) {
        return "quiet_half_latency." + phase;
    }

    /** Traders' connections lost in the {@link #WAIT_SLOT_NANOS} that holds this time from the first phase's start. */
    static String connectionsLostAt(long nanos) {
        return CONNECTIONS_LOST + Math.floorDiv(nanos, WAIT_SLOT_NANOS);
    }

    public static String dueIn(int phase) {
        return "due." + phase;
    }

    public static String answeredIn(int phase) {
        return "answered." + phase;
    }

    public static String shedIn(int phase) {
        return "shed." + phase;
    }

    public long count(String name) {
        return counts.getOrDefault(name, 0L);
    }

    /** The counts whose names start with the prefix, without it. */
    public Map<String, Long> countsUnder(String prefix) {
        return counts.entrySet().stream()
                .filter(count -> count.getKey().startsWith(prefix))
                .collect(Collectors.toMap(
                        count -> count.getKey().substring(prefix.length()),
                        Map.Entry::getValue,
                        Long::sum,
                        TreeMap::new));
    }

    public long sumUnder(String prefix) {
        return countsUnder(prefix).values().stream().mapToLong(Long::longValue).sum();
    }

    public Histogram histogram(String name) {
        Histogram sum = newHistogram();
        for (byte[] encoded : histograms.getOrDefault(name, List.of())) {
            try {
                sum.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
            } catch (DataFormatException e) {
                throw new IllegalStateException("a load process sent a damaged histogram", e);
            }
        }
        return sum;
    }

    /** The longest of the waits that ended between two times, counted from the first phase's start. */
    public long worstWaitMicros(long fromNanos, long toNanos) {
        int first = (int) Math.max(0, fromNanos / WAIT_SLOT_NANOS);
        long slots = Math.max(0, toNanos / WAIT_SLOT_NANOS + 1 - first);
        return worstWaitsMicros.stream()
                .skip(first)
                .limit(slots)
                .max(Long::compare)
                .orElse(0L);
    }

    /** How long after this time every request that was due by then, or in the rest of its slot, had had its outcome. */
    public long clearedAfterMicros(long nanos) {
        return lastOutcomesMicros.stream()
                .limit(Math.max(0, nanos / WAIT_SLOT_NANOS + 1))
                .mapToLong(micros -> micros - nanos / 1_000)
                .reduce(0, Math::max);
    }

    /** Traders' connections that ended between two such times, other than by their own choice. */
    public long connectionsLost(long fromNanos, long toNanos) {
        return LongStream.rangeClosed(
                        Math.floorDiv(fromNanos, WAIT_SLOT_NANOS), Math.floorDiv(toNanos, WAIT_SLOT_NANOS))
                .map(slot -> count(CONNECTIONS_LOST + slot))
                .sum();
    }

    public void add(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    public void add(String name, AbstractHistogram histogram) {
        ByteBuffer encoded = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(encoded);
        histograms.computeIfAbsent(name, absent -> new ArrayList<>()).add(Arrays.copyOf(encoded.array(), length));
    }

    public void add(Measurements other) {
        other.counts.forEach(this::add);
        delays.addAll(other.delays);
        other.histograms.forEach((name, parts) ->
                histograms.computeIfAbsent(name, absent -> new ArrayList<>()).addAll(parts));
        raise(worstWaitsMicros, other.worstWaitsMicros);
        raise(lastOutcomesMicros, other.lastOutcomesMicros);
    }

    private static void raise(List<Long> slots, List<Long> others) {
        for (int slot = 0; slot < others.size(); slot++) {
            if (slot == slots.size()) {
                slots.add(0L);
            }
            slots.set(slot, Math.max(slots.get(slot), others.get(slot)));
        }
    }
}
