package meridian.sequencer.rejoin;

/**
 * What a member found when it compared its log with the relays. All is 0 if it has not, or if it runs release 0.3.0.
 *
 * @param logSequence the last record that its log would give
 * @param relayId the relay, replica or backup that is furthest beyond that log, if any is
 * @param relaySequence its last record, or 0 if there is none
 */
public record StreamEnds(long logSequence, int relayId, long relaySequence) {
    public static final StreamEnds UNKNOWN = new StreamEnds(0, 0, 0);
}
