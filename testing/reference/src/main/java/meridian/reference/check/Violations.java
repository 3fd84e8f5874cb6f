package meridian.reference.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** Collects findings from any thread. One bug can break a million messages, so only a few of each kind are kept: the earliest in the sequence. */
final class Violations {
    private static final int EXAMPLES = 5;
    private static final long NO_RECORD = Long.MAX_VALUE;

    enum Kind {
        SEQUENCE,
        GARBLED,
        REQUEST_LOST,
        REQUEST_ALTERED,
        REQUEST_INVENTED,
        INVALID_ACCEPTED,
        LATE_OUTCOME,
        WRONG_RESUME,
        WRONG_RESPONSE,
        MISSING_RESPONSE,
        FEED_ORDER,
        WRONG_FEED,
        MISSING_FEED,
        BOOK,
        REPORT_ORDER,
        WRONG_REPORT,
        MISSING_REPORT,
        EXECUTION,
        MONEY,
        HASH,
        SWITCH
    }

    private record Example(long sequence, String words) {}

    private final Map<Kind, List<Example>> examples = new EnumMap<>(Kind.class);
    private final long[] counts = new long[Kind.values().length];

    /** A message among the arguments is spelled out. */
    void add(Kind kind, String format, Object... arguments) {
        addAt(NO_RECORD, kind, format, arguments);
    }

    /** For a violation that can be laid at one record of the sequence. */
    synchronized void addAt(long sequence, Kind kind, String format, Object... arguments) {
        counts[kind.ordinal()]++;
        List<Example> some = examples.computeIfAbsent(kind, unused -> new ArrayList<>());
        if (some.size() == EXAMPLES && sequence < some.get(EXAMPLES - 1).sequence()) {
            some.remove(EXAMPLES - 1);
        }
        if (some.size() < EXAMPLES) {
            Object[] readable = Arrays.stream(arguments)
                    .map(argument -> argument instanceof DirectBuffer message ? Messages.describe(message) : argument)
                    .toArray();
            some.add(new Example(sequence, kind + ": " + format.formatted(readable)));
            some.sort(Comparator.comparingLong(Example::sequence));
        }
    }

    synchronized OptionalLong firstWrongRecord() {
        return examples.values().stream()
                .mapToLong(some -> some.get(0).sequence())
                .filter(sequence -> sequence != NO_RECORD)
                .min();
    }

    synchronized Map<String, Long> counts() {
        Map<String, Long> byKind = new TreeMap<>();
        examples.keySet().forEach(kind -> byKind.put(kind.name(), counts[kind.ordinal()]));
        return byKind;
    }

    synchronized List<String> inWords() {
        List<String> lines = new ArrayList<>();
        examples.forEach((kind, some) -> {
            some.forEach(example -> lines.add(example.words()));
            if (counts[kind.ordinal()] > some.size()) {
                lines.add(kind + ": and " + (counts[kind.ordinal()] - some.size()) + " more");
            }
        });
        return lines;
    }
}
