package meridian.client.query;

import java.util.Optional;
import meridian.protocol.sbe.RefusalReason;

/** A query was refused, or no risk replica could be asked. */
public final class QueryException extends RuntimeException {
    private final RefusalReason refusal;

    QueryException(RefusalReason refusal) {
        super("the query was refused: " + refusal);
        this.refusal = refusal;
    }

    QueryException(String message) {
        super(message);
        this.refusal = null;
    }

    public Optional<RefusalReason> refusal() {
        return Optional.ofNullable(refusal);
    }
}
