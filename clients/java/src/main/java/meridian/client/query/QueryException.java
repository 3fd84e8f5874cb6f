package meridian.client.query;

import java.util.Optional;
import meridian.protocol.sbe.RefusalReason;

/** A query was refused, or no risk replica could be asked. */
public final class QueryException extends RuntimeException {
    private final RefusalReason refusal;

    QueryException(RefusalReason refusal) {
        this("the query was refused: " + refusal, refusal);
    }

    QueryException(String message) {
        this(message, null);
    }

    private QueryException(String message, RefusalReason refusal) {
        super(message);
        this.refusal = refusal;
    }

    static QueryException forLost(long sequence) {
        return new QueryException(
                "the venue has lost the history that had record " + sequence + ". Ask again, and reconcile",
                RefusalReason.HistoryLost);
    }

    public Optional<RefusalReason> refusal() {
        return Optional.ofNullable(refusal);
    }
}
