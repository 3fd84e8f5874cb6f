package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.sbe.ListInstrumentDecoder;

/** The part of each instrument that only its index prices need. Its rows are the instruments' IDs. */
public final class Pricing extends DenseTable {
    private static final Layout LAYOUT = new Layout("pricing", 16);
    private static final Column INDEX_STEP_BPS = LAYOUT.signed("indexStepBps", Short.SIZE);
    private static final Column FUNDING_INTERVAL = LAYOUT.signed("fundingIntervalSeconds", Integer.SIZE);
    private static final Column IMPACT_NOTIONAL = LAYOUT.number("impactNotional");
    private static final Column SUSPECT_PRICES = LAYOUT.number("suspectPrices");
    private static final Column FEED_NUMBER = LAYOUT.number("feedNumberAtIndex");
    private static final Column SET_AT = LAYOUT.number("indexSetNanos");
    private static final Column NEWEST_OBSERVATION = LAYOUT.number("newestObservationNanos");
    private static final Column SUSPECT_OBSERVED = LAYOUT.number("suspectObservedNanos");
    private static final Column ACCRUED = LAYOUT.number("accrued");
    private static final Column REMAINDER = LAYOUT.number("fundingRemainder");
    private static final Column NEXT_FUNDING = LAYOUT.number("nextFundingNanos");

    Pricing(Store store) {
        super(store, LAYOUT);
    }

    void list(ListInstrumentDecoder listing, long nowNanos) {
        int id = insert(listing.instrumentId());
        setTerms(id, listing);
        set(id, SET_AT, nowNanos);
    }

    void amend(int id, ListInstrumentDecoder listing, long nowNanos) {
        boolean newInterval = listing.fundingIntervalSeconds() != fundingIntervalSeconds(check(id));
        setTerms(id, listing);
        if (newInterval) {
            scheduleFunding(id, nowNanos);
        }
    }

    private void setTerms(int id, ListInstrumentDecoder listing) {
        set(id, INDEX_STEP_BPS, listing.indexStepBps());
        set(id, FUNDING_INTERVAL, listing.fundingIntervalSeconds());
        set(id, IMPACT_NOTIONAL, listing.impactNotional());
    }

    public int indexStepBps(int id) {
        return getInt(id, INDEX_STEP_BPS);
    }

    public int fundingIntervalSeconds(int id) {
        return getInt(id, FUNDING_INTERVAL);
    }

    public long impactNotional(int id) {
        return get(id, IMPACT_NOTIONAL);
    }

    public long suspectPrices(int id) {
        return get(id, SUSPECT_PRICES);
    }

    public void countSuspectPrice(int id) {
        add(id, SUSPECT_PRICES, 1);
    }

    /** How far the instrument's feed had come when its index was last set. */
    public long feedNumberAtIndex(int id) {
        return get(id, FEED_NUMBER);
    }

    public void setFeedNumberAtIndex(int id, long number) {
        set(id, FEED_NUMBER, number);
    }

    /** When the newest price was seen, even if it is only suspect. */
    public long newestObservationNanos(int id) {
        return get(id, NEWEST_OBSERVATION);
    }

    public void noteObservation(int id, long observedNanos) {
        set(id, NEWEST_OBSERVATION, Math.max(get(id, NEWEST_OBSERVATION), observedNanos));
    }

    public long suspectObservedNanos(int id) {
        return get(id, SUSPECT_OBSERVED);
    }

    public void setSuspectObservedNanos(int id, long nanos) {
        set(id, SUSPECT_OBSERVED, nanos);
    }

    /** Notes that the index is set now, and returns the milliseconds since it last was, or since the listing. */
    public long noteIndexSet(int id, long nowNanos) {
        long elapsedMillis = nowNanos / 1_000_000 - get(id, SET_AT) / 1_000_000;
        set(id, SET_AT, nowNanos);
        return elapsedMillis;
    }

    /** Adds a rate times the milliseconds for which it held, and returns this interval's total. */
    public long accrue(int id, long ppmMillis) {
        return add(id, ACCRUED, ppmMillis);
    }

    /** What was too little to move the funding index last time. */
    public long remainder(int id) {
        return get(id, REMAINDER);
    }

    public long nextFundingNanos(int id) {
        return get(id, NEXT_FUNDING);
    }

    public void startInterval(int id, long nowNanos, long remainder) {
        scheduleFunding(id, nowNanos);
        set(id, ACCRUED, 0);
        set(id, REMAINDER, remainder);
    }

    private void scheduleFunding(int id, long nowNanos) {
        long intervalNanos = fundingIntervalSeconds(id) * 1_000_000_000L;
        set(id, NEXT_FUNDING, (nowNanos / intervalNanos + 1) * intervalNanos);
    }
}
