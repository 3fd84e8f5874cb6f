package meridian.sequencer.intake;

import meridian.sequencer.numbering.Entry;

/**
 * The least time from one entry to the next. Whatever its size, an entry wakes some thirty threads on its way to the clients, so under
 * a heavy load fewer of them leave more of the processors to the orders. Under a light one nothing waits. See {@code journal/351} and {@code 541}.
 */
final class EntryPace {
    static final long FITS_THE_LOAD = 0;

    /** A newcomer is admitted only once it is under 16 entries behind, so fewer than that must fit in a round trip to its site. */
    static final long BETWEEN_SITES_NANOS = 20_000_000;

    private static final long PERIOD_NANOS = 100_000_000;

    /** About 50,000 requests a second. */
    private static final long LIGHT_BYTES_PER_SECOND = 4_000_000;

    /** About 200,000. */
    private static final long HEAVY_BYTES_PER_SECOND = 16_000_000;

    private static final long LONGEST_NANOS = 2_000_000;

    /** About as long as a commit takes on one machine, where a second entry in flight would only queue for the disks. */
    static final long SPACING_NANOS = 800_000;

    private final long fixedNanos;
    private long fittedNanos;
    private long periodStartNanos;
    private long periodBytes;

    EntryPace(long intervalNanos) {
        fixedNanos = intervalNanos;
    }

    /**
     * Each further entry in flight waits a little longer than the last. So they spread over a round trip of any length, where with a
     * mere limit they would leave together, and later orders would wait for the first to come back. See {@code journal/541}.
     */
    static long spacingNanos(int entriesInFlight) {
        return entriesInFlight * SPACING_NANOS;
    }

    /** A new leader has a backlog to take, and the submitters' windows grow with each entry. */
    void restart(long nowNanos) {
        fittedNanos = 0;
        periodStartNanos = nowNanos;
        periodBytes = 0;
    }

    void onEntry(int bytes, long nowNanos) {
        periodBytes += bytes - Entry.HEADER_BYTES;
        long periodNanos = Math.abs(nowNanos - periodStartNanos);
        if (periodNanos >= PERIOD_NANOS) {
            double load = (periodBytes * 1e9 / periodNanos - LIGHT_BYTES_PER_SECOND)
                    / (HEAVY_BYTES_PER_SECOND - LIGHT_BYTES_PER_SECOND);
            restart(nowNanos);
            fittedNanos = (long) (LONGEST_NANOS * Math.max(0, Math.min(1, load)));
        }
    }

    long intervalNanos() {
        return fixedNanos == FITS_THE_LOAD ? fittedNanos : fixedNanos;
    }
}
