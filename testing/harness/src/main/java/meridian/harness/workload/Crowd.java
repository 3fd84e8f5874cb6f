package meridian.harness.workload;

import static meridian.harness.workload.WorkloadException.require;

/** Orders that gather on one book during a phase, and then all act at one moment. That is the last book, unless it is to be the busiest. */
public record Crowd(Kind kind, long orders, Double triggerPct, boolean busiest) {
    public enum Kind {
        /** They have one trigger, {@code triggerPct} below the phase's first mid. A later phase must take the price there. */
        STOPS,
        /** They cross in an auction that lasts as long as the phase. */
        AUCTION
    }

    public Crowd {
        require(kind != null && orders > 0, "a crowd needs a kind, and orders above 0");
        triggerPct = triggerPct == null ? 1 : triggerPct;
        require(triggerPct > 0 && triggerPct < 100, "trigger_pct must be between 0 and 100");
    }

    public int instrumentId(int instruments) {
        return busiest ? 1 : instruments;
    }
}
