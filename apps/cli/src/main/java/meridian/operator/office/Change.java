package meridian.operator.office;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import meridian.client.OperatorRequests;
import meridian.client.Response;
import meridian.protocol.sbe.RejectReason;

/** A request that the venue carries out only once, so that it is safe to send it again. */
public interface Change {
    CompletableFuture<Response.Done> send(OperatorRequests operator);

    /** The most that its request's block can have. A rate limit goes by that. */
    int bytes();

    /** The rejection which says that it has been carried out before. */
    RejectReason repeat();

    /** @param otherTransfer describes the transfer with a reference's number after a comma, or gives an empty text */
    String explain(Response.Rejected rejection, LongFunction<String> otherTransfer);
}
