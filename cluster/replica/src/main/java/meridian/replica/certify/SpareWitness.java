package meridian.replica.certify;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.agrona.collections.Int2ObjectHashMap;

/**
 * Keeps the witness that the loss of another would make necessary close behind, by telling the desks how far they may take the
 * sequence. No outcome waits for that witness, so nothing else would. See {@code journal/1680}.
 */
public final class SpareWitness {
    /** No limit, which is also what a replica of release 0.6.0 says. */
    public static final long NO_LIMIT = 0;

    static final long SAMPLE_NANOS = MILLISECONDS.toNanos(25);

    private final Int2ObjectHashMap<WitnessPace> paces = new Int2ObjectHashMap<>();
    private final Samples venue = new Samples();
    private long sampledNanos;
    private long limit = NO_LIMIT;
    private int awaited;

    public SpareWitness(long nowNanos) {
        sampledNanos = nowNanos;
    }

    public void onAttestation(int nodeId, long sequence) {
        WitnessPace pace = paces.get(nodeId);
        if (pace != null) {
            pace.onClaim(sequence);
        }
    }

    /** Samples are counted, and not time, so that a pause of this replica is not taken for a witness's. */
    public void poll(long nowNanos, int[] witnesses, long certified) {
        if (nowNanos - sampledNanos < SAMPLE_NANOS) {
            return;
        }
        sampledNanos = nowNanos;
        venue.add(certified);
        for (int witness : witnesses) {
            paces.computeIfAbsent(witness, id -> new WitnessPace()).sample(venue);
        }
        chooseAmong(witnesses);
    }

    /** The spare is the foremost after a majority, among those that have not been given up. */
    private void chooseAmong(int[] witnesses) {
        long foremost = WitnessPace.GIVEN_UP;
        int spare = 0;
        for (int witness : witnesses) {
            long candidate = paces.get(witness).reach();
            int abreast = 0;
            for (int other : witnesses) {
                abreast += paces.get(other).reach() >= candidate ? 1 : 0;
            }
            if (abreast > Certifier.majorityOf(witnesses) && candidate > foremost) {
                foremost = candidate;
                spare = witness;
            }
        }
        limit = spare == 0 ? NO_LIMIT : paces.get(spare).limit();
        awaited = limit == NO_LIMIT ? 0 : spare;
    }

    /** The record beyond which desks admit only what is urgent, or {@link #NO_LIMIT}. */
    public long limit() {
        return limit;
    }

    /** The ID of the witness that sets the limit, or 0. */
    public int awaited() {
        return awaited;
    }
}
