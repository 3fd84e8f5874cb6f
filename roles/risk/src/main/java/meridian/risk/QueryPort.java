package meridian.risk;

import java.util.Map;
import meridian.delivery.Question;
import meridian.delivery.topics.Query;
import meridian.delivery.topics.WholeQuery;
import meridian.platform.NodeRole;
import meridian.replica.ReplicaContext;
import meridian.replica.serve.FrontEnds;
import meridian.replica.serve.PacedLooks;
import meridian.replica.serve.Queries;

/** Serves the front ends for queries. No kind of query waits for another. */
final class QueryPort {
    private final PacedLooks accounts;
    private final PacedLooks listings;
    private final PacedLooks operators;
    private final FrontEnds frontEnds;
    private final Queries queries;

    QueryPort(ReplicaContext replica) {
        accounts = new PacedLooks(replica);
        listings = new PacedLooks(replica);
        operators = new PacedLooks(replica);
        frontEnds = new FrontEnds(
                replica,
                NodeRole.RISK,
                null,
                Map.of(Query.TOPIC, this::onQuestion, WholeQuery.TOPIC, this::onQuestion));
        queries = new Queries(frontEnds, accounts, listings, operators);
    }

    int poll(long nowNanos) {
        return frontEnds.outlets().poll(nowNanos)
                + accounts.poll(nowNanos)
                + listings.poll(nowNanos)
                + operators.poll(nowNanos);
    }

    long idleNanos(long otherwise) {
        return accounts.idleNanos(listings.idleNanos(operators.idleNanos(otherwise)));
    }

    void close() {
        frontEnds.outlets().close();
    }

    private void onQuestion(Question question) {
        queries.onQuestion(question);
    }
}
