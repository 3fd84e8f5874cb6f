package meridian.operator.office;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.client.OperatorRequests;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.query.QueryClient;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.RejectReason;

/** Sends many changes in their order, and keeps count of what has come of them. */
public final class Load {
    /** Front ends never hold an operator back, so this is the most that a trader's order can find ahead of it. */
    private static final int MOST_AT_ONCE = 500;

    private static final Duration RATE_LIMIT_REST = Duration.ofMillis(20);

    /** @param number as a spreadsheet shows it */
    public record Row(long number, Change change) {}

    private final int sessionId;
    private final SortedMap<Long, String> refusals = new TreeMap<>();
    private int done;
    private int repeated;

    public Load(int sessionId) {
        this.sessionId = sessionId;
    }

    public int done() {
        return done;
    }

    public int repeated() {
        return repeated;
    }

    /** By the row's number. */
    public SortedMap<Long, String> refusals() {
        return refusals;
    }

    /** Refuses the withdrawals that the back office has made already, and returns the other rows. */
    public List<Row> withoutHeld(QueryClient client, List<Row> rows) {
        for (Row row : rows) {
            if (row.change() instanceof Booking booking) {
                Withdrawals.objectionTo(client, booking).ifPresent(why -> refusals.put(row.number(), why));
            }
        }
        return rows.stream().filter(row -> !refusals.containsKey(row.number())).toList();
    }

    /** If it throws, the counts still hold for the rows that have had an outcome. */
    public void send(OperatorRequests operator, List<Row> rows) {
        Deque<Row> waiting = new ArrayDeque<>(rows);
        int atOnce = 1;
        while (!waiting.isEmpty()) {
            List<Row> sent = Stream.generate(waiting::poll)
                    .limit(Math.min(atOnce, waiting.size()))
                    .toList();
            List<Row> again = settle(
                    sent, sent.stream().map(row -> row.change().send(operator)).toList());
            for (int index = again.size() - 1; index >= 0; index--) {
                waiting.addFirst(again.get(index));
            }
            if (again.isEmpty()) {
                atOnce = Math.min(MOST_AT_ONCE, 2 * atOnce);
            } else {
                atOnce = Math.max(1, sent.size() - again.size());
                Await.pause(RATE_LIMIT_REST);
            }
        }
    }

    /** Returns those that have met the session's rate limit, and any later ones that may have failed for lack of them. */
    private List<Row> settle(List<Row> sent, List<CompletableFuture<Response.Done>> outcomes) {
        List<Row> again = new ArrayList<>();
        for (int index = 0; index < sent.size(); index++) {
            Row row = sent.get(index);
            try {
                Venue.outcome(outcomes.get(index));
                done++;
            } catch (RejectedException e) {
                RejectReason reason = e.rejection().reason();
                if (reason == row.change().repeat()) {
                    repeated++;
                } else if (reason == RejectReason.RateLimit || !again.isEmpty()) {
                    again.add(row);
                } else {
                    refuse(row, e.rejection());
                }
            }
        }
        return again;
    }

    private void refuse(Row row, Response.Rejected rejection) {
        RejectReason reason = rejection.reason();
        String why = Explanations.common(reason, sessionId)
                .map(common -> common + " [" + reason + "]")
                .orElseGet(() -> row.change().explain(rejection, number -> ""));
        if (reason == RejectReason.NotPermitted && done + repeated + refusals.size() == 0) {
            throw new OperatorException("row " + row.number() + ": " + why);
        }
        refusals.put(row.number(), why);
    }
}
