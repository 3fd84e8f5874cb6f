package meridian.operator.cli.venue;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.RejectReason;

/** A change that cannot undo another operator's has a field which cluster versions before 5 refuse. */
final class GuardedChange {
    private GuardedChange() {}

    /** Waits for the first, and sends the second if the venue lacks that field. */
    static CompletableFuture<Response.Done> or(
            CompletableFuture<Response.Done> guarded, Supplier<CompletableFuture<Response.Done>> unguarded) {
        try {
            Venue.outcome(guarded);
            return guarded;
        } catch (RejectedException e) {
            return e.rejection().reason() == RejectReason.FeatureNotActive ? unguarded.get() : guarded;
        }
    }
}
