package meridian.operator.upgrade;

import java.time.Duration;
import java.util.Optional;
import meridian.client.OperatorClient;
import meridian.client.RejectedException;
import meridian.operator.cluster.Await;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.version.ClusterVersions;

/** Takes a venue back to its final cluster version, once it has cancelled the orders which that version lacks. */
public final class WindDown {
    private WindDown() {}

    /** Returns the number of the record from which the version is active. */
    public static long to(int version, OperatorClient operator) {
        if (version == ClusterVersions.FIRST) { // No later version lacks any kind of order.
            Venue.outcome(operator.prepareRollback());
        }
        return Await.found(
                "the rollback",
                Duration.ofMinutes(5),
                "the venue still has state that version " + version + " lacks",
                () -> setVersionUnlessInUse(version, operator));
    }

    private static Optional<Long> setVersionUnlessInUse(int version, OperatorClient operator) {
        try {
            return Optional.of(Venue.outcome(operator.setVersion(version)).sequence());
        } catch (RejectedException e) {
            if (e.rejection().reason() != RejectReason.VersionInUse) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
