package meridian.operator.upgrade;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import meridian.client.OperatorClient;
import meridian.client.RejectedException;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.version.ClusterVersions;

/**
 * Takes a venue from cluster version 4 back to 3, once it has cancelled the orders which that lacks. Version 3 has no message in which to
 * tell a maker that its safeguards have ended, so none may be left to trade on without them.
 */
public final class WindDown {
    /** A replica lists the guarded accounts once a second. */
    private static final Duration GUARDED_LIST_AGE = Duration.ofMillis(1_500);

    private final Venue venue;
    private final NodeStatus replica;

    public WindDown(Venue venue, NodeStatus replica) {
        this.venue = venue;
        this.replica = replica;
    }

    /** It allows for every safeguard that had been confirmed when it was called. */
    public void refuseGuardedAccounts() {
        if (replica.number("cluster_version_max") < 5) {
            return; // Its release cannot say.
        }
        LockSupport.parkNanos(GUARDED_LIST_AGE.toNanos());
        long sequence = venue.presentSequence();
        Await.until(
                replica.name() + " to reach " + sequence,
                Duration.ofSeconds(30),
                () -> Await.unless(
                        venue.cluster().statuses(List.of(replica.node())).get(0).sequence() >= sequence,
                        "it is behind"));
        int[] guarded = venue.cluster()
                .view(replica.node(), "guarded-accounts", int[].class)
                .orElseThrow(() -> new OperatorException(replica.name() + " did not answer, so version 4 stays"));
        if (guarded.length > 0) {
            throw new OperatorException(
                    "version 3 would end the protections and cancel timers of the accounts " + Arrays.toString(guarded)
                            + " without telling them. Have them turn those off, or block the accounts until they know");
        }
    }

    /** Returns the number of the record from which version 3 is active. */
    public long perform() {
        venue.request(OperatorClient::prepareRollback);
        try {
            refuseGuardedAccounts(); // Only now can nobody join them.
        } catch (OperatorException refusal) {
            venue.request(operator -> operator.setVersion(ClusterVersions.FIRST + 1));
            throw refusal;
        }
        try (OperatorClient operator = venue.operator()) {
            return Await.found(
                    "the rollback",
                    Duration.ofMinutes(5),
                    "the venue still has state that version 3 lacks",
                    () -> switchUnlessInUse(ClusterVersions.FIRST_ONCE_CHECKED, operator));
        }
    }

    private static Optional<Long> switchUnlessInUse(int version, OperatorClient operator) {
        try {
            return Optional.of(Venue.outcome(operator.setVersion(version)).sequence());
        } catch (RejectedException e) {
            RejectReason reason = e.rejection().reason();
            if (reason == RejectReason.VersionOutOfReach && version != ClusterVersions.FIRST) {
                return switchUnlessInUse(ClusterVersions.FIRST, operator); // The front end is of release 0.5.0.
            } else if (reason != RejectReason.VersionInUse) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
