package meridian.reference.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** Collects findings from any thread. One bug can break a million messages, so only a few of each kind are kept. */
final class Violations {
    private static final int EXAMPLES = 5;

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

    private final Map<Kind, List<String>> examples = new EnumMap<>(Kind.class);
    private final long[] counts = new long[Kind.values().length];

    /** A message among the arguments is spelled out. */
    synchronized void add(Kind kind, String format, Object... arguments) {
        if (counts[kind.ordinal()]++ < EXAMPLES) {
            Object[] readable = Arrays.stream(arguments)
                    .map(argument -> argument instanceof DirectBuffer message ? Messages.describe(message) : argument)
                    .toArray();
            examples.computeIfAbsent(kind, unused -> new ArrayList<>()).add(kind + ": " + format.formatted(readable));
        }
    }

    synchronized Map<String, Long> counts() {
        Map<String, Long> byKind = new TreeMap<>();
        examples.keySet().forEach(kind -> byKind.put(kind.name(), counts[kind.ordinal()]));
        return byKind;
    }

    synchronized List<String> inWords() {
        List<String> lines = new ArrayList<>();
        examples.forEach((kind, some) -> {
            lines.addAll(some);
            if (counts[kind.ordinal()] > some.size()) {
                lines.add(kind + ": and " + (counts[kind.ordinal()] - some.size()) + " more");
            }
        });
        return lines;
    }
}
