package meridian.protocol.version;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one cluster version adds to the one before it. Its number is also that of the schema.
 *
 * @param newMessages template IDs
 * @param earlierLengths by template ID, the length that a block had before this version appended fields to it
 * @param newState each a table, or a column as {@code table.column}
 */
public record ClusterVersion(
        int number,
        int newestRules,
        Set<Integer> newMessages,
        Map<Integer, Integer> earlierLengths,
        Set<String> newState) {

    /** @param newestRules books can be on any version of the rules up to this one */
    public ClusterVersion(int number, int newestRules) {
        this(number, newestRules, Set.of(), Map.of(), Set.of());
    }

    public ClusterVersion withMessage(int templateId) {
        return new ClusterVersion(number, newestRules, plus(newMessages, templateId), earlierLengths, newState);
    }

    /** @param blockOffset that of the first new field */
    public ClusterVersion withFields(int templateId, int blockOffset) {
        Map<Integer, Integer> lengths = new HashMap<>(earlierLengths);
        lengths.put(templateId, blockOffset);
        return new ClusterVersion(number, newestRules, newMessages, Map.copyOf(lengths), newState);
    }

    public ClusterVersion withState(String tableOrColumn) {
        return new ClusterVersion(number, newestRules, newMessages, earlierLengths, plus(newState, tableOrColumn));
    }

    private static <T> Set<T> plus(Set<T> set, T added) {
        return Stream.concat(set.stream(), Stream.of(added)).collect(Collectors.toUnmodifiableSet());
    }
}
