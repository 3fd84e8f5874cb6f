package meridian.sequencer.consensus;

import java.util.Map;

/**
 * What one member knows of the best way to go on, while nobody leads. Its status has it as {@code recovery}.
 *
 * @param term with the index, where its log ends
 * @param logSequence the last record that its log gives
 * @param relay the relay that holds most beyond that, up to {@code relaySequence}, or an empty text
 * @param seenSequence the last record beyond both that a replica or a backup has seen, or 0
 * @param behindDamage by relay, the last record that it holds only behind damage
 * @param obstacle why no history may be chosen yet, or an empty text
 */
public record Evidence(
        long term,
        long index,
        long logSequence,
        String relay,
        long relaySequence,
        long seenSequence,
        Map<String, Long> behindDamage,
        String obstacle) {
    /** Its log has not been compared with the relays yet. */
    public static final Evidence PENDING = new Evidence(0, -1, -1, "", 0, 0, Map.of(), "");
}
