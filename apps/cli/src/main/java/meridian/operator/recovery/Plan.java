package meridian.operator.recovery;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32;

/**
 * How the venue would go on.
 *
 * @param actor the sequencer that takes the records, or the site that takes over
 * @param source the node that holds the last record
 * @param silent the sequencers and relays that do not answer
 * @param damaged the relays that hold later records only behind damage
 * @param seenSequence the last record that anybody is known to have had
 */
public record Plan(
        Way way,
        String actor,
        long lastSequence,
        String source,
        List<String> silent,
        List<String> damaged,
        long seenSequence) {
    public enum Way {
        FROM_THE_BEST_LOG,
        FROM_A_RELAY,
        AT_ANOTHER_SITE
    }

    /** An operator confirms this, and so nothing that differs from what was shown. */
    public String code() {
        CRC32 sum = new CRC32();
        sum.update(toString().getBytes(StandardCharsets.UTF_8));
        return "%08x".formatted(sum.getValue());
    }

    public List<String> inWords() {
        return List.of(
                "Last record  " + lastSequence + ", from " + source,
                "Silent       " + (silent.isEmpty() ? "Nobody" : String.join(", ", silent)),
                "Lost         " + loss(),
                "Steps        " + steps());
    }

    private String loss() {
        String known = seenSequence > lastSequence
                ? "Records " + (lastSequence + 1) + " to " + seenSequence
                        + ", of which clients may have heard. A backup may have them"
                : "Nothing that any node which answers has seen";
        return known
                + (damaged.isEmpty() ? "" : ". Some lie behind damage at " + String.join(", ", damaged))
                + (silent.isEmpty()
                        ? ""
                        : ". Whatever only the silent nodes hold is lost, so start them first if you can");
    }

    private String steps() {
        return switch (way) {
            case FROM_THE_BEST_LOG -> "Let each waiting sequencer go on with the log of " + actor;
            case FROM_A_RELAY ->
                "Give " + actor + " the records of " + source + ", and let each waiting sequencer go on";
            case AT_ANOTHER_SITE ->
                "Promote " + actor
                        + ". First make sure that the other site can take no order, even if it is only cut off";
        };
    }
}
