package meridian.stream.stream;

/**
 * A replica's view of the sequence through the relays of its machine. It moves to another relay when one stalls, and
 * only ever yields records that a majority of sequencers vouch for.
 */
public interface Stream {}
