package meridian.harness.workload;

import static meridian.harness.workload.WorkloadException.require;

import java.util.Locale;

/** @param forS null if the process is never restarted, resumed or reconnected */
public record Fault(double atS, Action action, Target target, Double forS) {

    public enum Action {
        KILL,
        PAUSE,
        ISOLATE,
        WIPE,
        STALE_DISK,
        CORRUPT_STATE,
        TRANSFER,
        UPGRADE,
        ROLLBACK,
        ROLL,
        DOWN_FROM_START,
        ROLL_BACK_BINARIES,
        ACTIVATE_VERSION,
        ROLL_BACK_VERSION,
        FINALISE_VERSION;

        boolean losesData() {
            return this == WIPE || this == STALE_DISK || this == CORRUPT_STATE;
        }
    }

    public enum Target {
        LEADER,
        FOLLOWER,
        /** A front end that holds traders' connections. It has no state to corrupt, so that goes to a replica behind it. */
        GATEWAY,
        GATEWAY_REPLICA,
        RISK,
        MATCHING,
        MARKETDATA,
        DROPCOPY,
        RELAY,
        FEEDS,
        QUERIES,
        CLEARING,
        /** Every node in the leader's zone. */
        ZONE,
        ALL;

        public boolean isOneNode() {
            return this != ZONE && this != ALL;
        }

        public boolean isSequencer() {
            return this == LEADER || this == FOLLOWER;
        }

        /** Whether it has a state that others could find to be wrong. */
        public boolean canBeCorrupted() {
            return switch (this) {
                case ZONE, ALL, RELAY, FEEDS, QUERIES, CLEARING -> false;
                default -> true;
            };
        }
    }

    public Fault {
        require(action != null && target != null, "a fault needs an action and a target");
        require(atS >= 0 && (forS == null || forS >= 0), "at_s and for_s cannot be negative");
        String refusal = label(action) + " cannot have the target " + label(target);
        switch (action) {
            case WIPE, STALE_DISK -> require(target != Target.ALL, refusal + ": only a minority may lose its data");
            case CORRUPT_STATE -> require(target.canBeCorrupted(), refusal);
            case UPGRADE, ROLLBACK, ACTIVATE_VERSION, ROLL_BACK_VERSION, FINALISE_VERSION ->
                require(target == Target.MATCHING, refusal + "; use matching");
            case ROLL, ROLL_BACK_BINARIES -> require(target == Target.ALL, refusal + "; use all");
            case TRANSFER -> require(target.isSequencer(), refusal + "; use leader");
            case DOWN_FROM_START -> require(target.isOneNode() && target != Target.LEADER, refusal);
            case KILL, PAUSE, ISOLATE -> {}
        }
    }

    public boolean losesSequencerData() {
        return action.losesData() && (target.isSequencer() || target == Target.ZONE);
    }

    /** The spelling in workloads and reports. */
    public static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    @Override
    public String toString() {
        return label(action) + " " + label(target) + " at " + atS + " s" + (forS == null ? "" : " for " + forS + " s");
    }
}
