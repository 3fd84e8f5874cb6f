package meridian.core.state;

import meridian.core.rules.RuleVersions;
import meridian.core.rules.Rules;
import meridian.core.store.Column;
import meridian.core.store.Cursor;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** The one record of venue-wide state, and the number and time of the record being applied. */
public final class Venue extends Cursor {
    private static final int ROW = 1;
    private static final int WIDTH = 16;
    private static final Layout LAYOUT = new Layout("venue", WIDTH);
    private static final Column SEQUENCE = LAYOUT.number("sequence");
    private static final Column TIME = LAYOUT.number("timeNanos");
    private static final Column RULES = LAYOUT.unsigned("rules", Byte.SIZE);
    private static final Column EXECUTIONS = LAYOUT.number("executions");
    private static final Column INSURANCE_FUND = LAYOUT.number("insuranceFund");
    private static final Column WITNESSES_CHANGED_AT = LAYOUT.number("witnessesChangedAt");
    private static final Column LAST_MARKER = LAYOUT.number("lastMarker");
    private static final Column LAST_MARKER_TIME = LAYOUT.number("lastMarkerTimeNanos");
    private static final Column LAST_SWITCH = LAYOUT.number("lastSwitchSequence");
    private static final Column LAST_SWITCH_RULES = LAYOUT.unsigned("lastSwitchRules", Byte.SIZE);
    private static final Column FENCES = LAYOUT.unsigned("fences", 48);
    private static final Column WITHDRAWALS_FROZEN = LAYOUT.unsigned("withdrawalsFrozen", Layout.FLAG_BITS);
    private static final Column UNMATCHED = LAYOUT.number("unmatched");
    private static final Column CAPACITY = LAYOUT.unsigned("capacity", Integer.SIZE);
    private static final Column SWEPT_UNTIL = LAYOUT.number("sweptUntilNanos");
    private static final Column ACCESS_UNCONFIRMED = LAYOUT.unsigned("accessUnconfirmed", Layout.FLAG_BITS);
    private static final Column CLOCKS_IN_DOUBT = LAYOUT.unsigned("clocksInDoubt", Layout.FLAG_BITS);
    private static final Column DRIFT_LAP = LAYOUT.derived("driftLap", Long.SIZE);
    private static final Column DRIFT_LEAD = LAYOUT.derived("driftLead", Long.SIZE);

    private long sequence;
    private long nowNanos;

    private static final class OneRow extends DenseTable {
        private Venue venue;

        OneRow(Store store) {
            super(store, LAYOUT);
        }

        @Override
        protected void derive(int row) {
            venue.onRestored();
        }
    }

    Venue(Store store) {
        this(store.add(new OneRow(store)));
    }

    private Venue(OneRow table) {
        super(table, WIDTH);
        table.venue = this;
        moveTo(table.insert(ROW), WIDTH);
    }

    private void onRestored() {
        sequence = get(SEQUENCE);
        nowNanos = get(TIME);
        if (started()) {
            RuleVersions.get(rules());
        }
    }

    /** The stored number and time move only in {@link #finishRecord}, so a refused record leaves no trace. */
    public void beginRecord(long next, long timeNanos) {
        long last = checked().lastSequence();
        if (next != last + 1) {
            throw new IllegalArgumentException("record " + next + " cannot follow " + last);
        }
        sequence = next;
        nowNanos = timeNanos;
    }

    public void finishRecord() {
        hashIn(weighedAdd(SEQUENCE, sequence - lastSequence()) + weighedAdd(TIME, nowNanos - lastTimeNanos()));
    }

    public Venue checked() {
        recheck();
        return this;
    }

    public long sequence() {
        return sequence;
    }

    public long nowNanos() {
        return nowNanos;
    }

    public long lastSequence() {
        return get(SEQUENCE);
    }

    public long lastTimeNanos() {
        return get(TIME);
    }

    public boolean started() {
        return is(RULES);
    }

    public int rules() {
        return getInt(RULES);
    }

    public void setRules(Rules rules) {
        set(RULES, rules.version());
    }

    public long executions() {
        return get(EXECUTIONS);
    }

    public long nextExecutionId() {
        return add(EXECUTIONS, 1);
    }

    public long insuranceFund() {
        return get(INSURANCE_FUND);
    }

    public void addInsurance(long amount) {
        add(INSURANCE_FUND, amount);
    }

    /**
     * What has been taken from balances for funding, or to settle a delisted position, and not yet paid to the other
     * side, which is settled at another time. What rounding leaves over stays here for good.
     */
    public long unmatched() {
        return get(UNMATCHED);
    }

    public void addUnmatched(long amount) {
        add(UNMATCHED, amount);
    }

    /** The most orders that may be open. */
    public boolean areWithdrawalsFrozen() {
        return is(WITHDRAWALS_FROZEN);
    }

    public void setWithdrawalsFrozen(boolean frozen) {
        set(WITHDRAWALS_FROZEN, frozen);
    }

    /** Whether records have been lost, and nobody has said since that the revocations among them were repeated. */
    public boolean isAccessUnconfirmed() {
        return is(ACCESS_UNCONFIRMED);
    }

    public void setAccessUnconfirmed(boolean unconfirmed) {
        set(ACCESS_UNCONFIRMED, unconfirmed);
    }

    /** Whether venue time may have missed an outage, and no majority of clocks has set it since. */
    public boolean areClocksInDoubt() {
        return is(CLOCKS_IN_DOUBT);
    }

    public void setClocksInDoubt(boolean inDoubt) {
        set(CLOCKS_IN_DOUBT, inDoubt);
    }

    public int capacity() {
        return getInt(CAPACITY);
    }

    public void setCapacity(int orders) {
        set(CAPACITY, orders);
    }

    public long witnessesChangedAt() {
        return get(WITNESSES_CHANGED_AT);
    }

    public void noteWitnessChange() {
        set(WITNESSES_CHANGED_AT, sequence);
    }

    public long lastMarker() {
        return get(LAST_MARKER);
    }

    public long lastMarkerTimeNanos() {
        return get(LAST_MARKER_TIME);
    }

    public void noteMarker() {
        set(LAST_MARKER, sequence);
        set(LAST_MARKER_TIME, nowNanos);
    }

    public long lastSwitchSequence() {
        return get(LAST_SWITCH);
    }

    public int lastSwitchRules() {
        return getInt(LAST_SWITCH_RULES);
    }

    public void noteSwitch(Rules rules) {
        set(LAST_SWITCH, sequence);
        set(LAST_SWITCH_RULES, rules.version());
    }

    public long fenceCount() {
        return get(FENCES);
    }

    public long nextFenceNumber() {
        set(FENCES, fenceCount() + 1);
        return fenceCount();
    }

    /** When the core would be done with all meetings so far, were it as slow as {@link SweepQuotas} allows for. */
    long sweptUntilNanos() {
        return get(SWEPT_UNTIL);
    }

    void setSweptUntilNanos(long nanos) {
        set(SWEPT_UNTIL, nanos);
    }

    long driftLap() {
        return get(DRIFT_LAP);
    }

    long driftLead() {
        return get(DRIFT_LEAD);
    }

    void setDrift(long lap, long lead) {
        set(DRIFT_LAP, lap);
        set(DRIFT_LEAD, lead);
    }
}
