package meridian.harness.fault;

import java.util.OptionalLong;
import java.util.function.BiFunction;
import meridian.reference.check.Evidence.Outage;

/** A time in which one node was stopped on purpose or catching up from that, and so may be behind. */
record Absence(String node, Outage time) {
    /** A fault from outside lasts as one of the harness's own does, until the node has caught up. If it never does, nothing is added. */
    Absence withCatchingUp(BiFunction<String, Long, OptionalLong> caughtUpNanos) {
        long undoneNanos = time.toNanos();
        return new Absence(
                node,
                new Outage(
                        time.fromNanos(), caughtUpNanos.apply(node, undoneNanos).orElse(undoneNanos)));
    }
}
