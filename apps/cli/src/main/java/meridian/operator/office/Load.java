package meridian.operator.office;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import meridian.client.OperatorRequests;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.query.QueryClient;
import meridian.client.query.SessionTerms;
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

    private final SessionTerms session;
    private final SortedMap<Long, String> refusals = new TreeMap<>();
    private int done;
    private int repeated;

    public Load(SessionTerms session) {
        this.session = session;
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

    /** Refuses the transfers that have been made under a reference which the venue would not recognise, and returns the other rows. */
    public List<Row> withoutRepeats(QueryClient client, List<Row> rows) {
        Set<String> inFile = new HashSet<>();
        for (Row row : rows) {
            if (row.change() instanceof Booking booking) {
                inFile.add(booking.reference());
            }
        }
        for (Row row : rows) {
            if (row.change() instanceof Booking booking) {
                Withdrawals.objectionTo(client, booking)
                        .or(() -> SpreadsheetCopies.objectionTo(client, booking, inFile::contains))
                        .ifPresent(why -> refusals.put(row.number(), why));
            }
        }
        return rows.stream().filter(row -> !refusals.containsKey(row.number())).toList();
    }

    /**
     * A row that met the rate limit could be overtaken by the next, so several go together only if the allowance is sure to last. If it
     * throws, the counts still hold for the rows that have had an outcome.
     */
    public void send(OperatorRequests operator, List<Row> rows) {
        int bytes = rows.stream().mapToInt(row -> row.change().bytes()).max().orElse(0);
        Allowance allowance = new Allowance(session.ordersPerSecond(), session.burst(), bytes);
        int next = 0;
        while (next < rows.size()) {
            if (next > 0 && allowance.requestsLeft() == 0) {
                Await.pause(RATE_LIMIT_REST);
            }
            // It begins slowly, so that a session which lacks the role sends one row.
            long atOnce = Math.max(1, Math.min(Math.min(next, MOST_AT_ONCE), allowance.requestsLeft()));
            List<Row> sent = rows.subList(next, (int) Math.min(rows.size(), next + atOnce));
            int settled = settle(
                    sent, sent.stream().map(row -> row.change().send(operator)).toList(), allowance);
            if (settled < sent.size()) {
                Await.pause(RATE_LIMIT_REST);
            }
            next += settled;
        }
    }

    /** Returns how many came before the first that met the rate limit. */
    private int settle(List<Row> sent, List<CompletableFuture<Response.Done>> outcomes, Allowance allowance) {
        int limited = sent.size();
        for (int index = 0; index < sent.size(); index++) {
            Row row = sent.get(index);
            try {
                allowance.charge(Venue.outcome(outcomes.get(index)).timeNanos());
                done++;
            } catch (RejectedException e) {
                RejectReason reason = e.rejection().reason();
                if (reason == RejectReason.RateLimit) {
                    limited = Math.min(limited, index);
                    continue;
                }
                allowance.charge(e.rejection().timeNanos());
                if (reason == row.change().repeat()) {
                    repeated++;
                } else {
                    refuse(row, e.rejection());
                }
            }
        }
        if (limited < sent.size() && sent.size() > 1) {
            throw new OperatorException("the session's rate limit has been lowered, so row "
                    + sent.get(limited).number() + " was not carried out, although rows up to "
                    + sent.get(sent.size() - 1).number() + " may have been");
        }
        return limited;
    }

    private void refuse(Row row, Response.Rejected rejection) {
        RejectReason reason = rejection.reason();
        String why = Explanations.common(reason, session.sessionId())
                .map(common -> common + " [" + reason + "]")
                .orElseGet(() -> row.change().explain(rejection, number -> ""));
        if (reason == RejectReason.NotPermitted && done + repeated + refusals.size() == 0) {
            throw new OperatorException("row " + row.number() + ": " + why);
        }
        refusals.put(row.number(), why);
    }
}
