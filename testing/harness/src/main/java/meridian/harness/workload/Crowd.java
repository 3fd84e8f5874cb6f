package meridian.harness.workload;

import static meridian.harness.workload.WorkloadException.require;

/** Orders that gather on the last book during a phase, and then all act at one moment. */
public record Crowd(Kind kind, long orders) {
    public enum Kind {
        /** They have one trigger, 1% below the mid at which the phase begins. A later phase must take the price there. */
        STOPS,
        /** They cross in an auction that lasts as long as the phase. */
        AUCTION
    }

    public Crowd {
        require(kind != null && orders > 0, "a crowd needs a kind, and orders above 0");
    }
}
