package meridian.operator.office;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import meridian.client.OperatorRequests;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.RejectReason;

/** @param clearingSessionId 0 for none */
public record NewAccount(int accountId, int clearingSessionId, int maxOpenOrders, int maxIcebergs) implements Change {
    public static final int HIGHEST_ID = 999_999;
    public static final int USUAL_OPEN_ORDERS = 1_000;
    public static final int USUAL_ICEBERGS = 100;

    public NewAccount withId(int otherId) {
        return new NewAccount(otherId, clearingSessionId, maxOpenOrders, maxIcebergs);
    }

    @Override
    public CompletableFuture<Response.Done> send(OperatorRequests operator) {
        return operator.openAccount(accountId, clearingSessionId, maxOpenOrders, maxIcebergs);
    }

    @Override
    public int bytes() {
        return OpenAccountEncoder.BLOCK_LENGTH;
    }

    @Override
    public RejectReason repeat() {
        return RejectReason.AlreadyExists;
    }

    @Override
    public String explain(Response.Rejected rejection, LongFunction<String> otherTransfer) {
        return switch (rejection.reason()) {
            case InvalidField ->
                "an account has an ID from 1 to 999999, room for 1 to 1000000 open orders, and up to 20000 icebergs [InvalidField]";
            case UnknownSession -> "there is no clearing session " + clearingSessionId + " [UnknownSession]";
            default -> RejectionText.IN_UNITS.of(rejection);
        };
    }
}
