package meridian.reference.model;

/** The perpetuals whose marks were last set, in order, so that an account can tell which of its {@link Positions} to work out again. */
final class PriceLog {
    /** More than an account can have positions. */
    private static final int KEPT = 1_024;

    private final int[] instrumentIds = new int[KEPT];
    private long size;

    /** Follows every change to a mark or a funding index. */
    void add(Instrument instrument) {
        instrumentIds[(int) (size++ % KEPT)] = instrument.id;
    }

    long size() {
        return size;
    }

    int instrumentId(long index) {
        return instrumentIds[(int) (index % KEPT)];
    }
}
