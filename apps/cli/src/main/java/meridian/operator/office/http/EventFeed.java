package meridian.operator.office.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import meridian.client.query.QueryClient;
import meridian.client.query.ReferenceData;
import meridian.history.HistoryException;
import meridian.history.read.Events;
import meridian.history.read.Events.Cursor;
import meridian.history.read.Execution;
import meridian.history.read.Fills;
import meridian.history.read.HistoryReader;
import meridian.history.sql.Sql;
import meridian.operator.cluster.Await;
import meridian.operator.office.Refusal;
import meridian.protocol.TimelineName;

/** The stream of events, a page at a time, from the history's database. */
record EventFeed(Optional<HistoryConnections> history, long clusterId) {
    static final String PATH = "/v1/events";

    private static final int USUAL_LIMIT = 1_000;
    private static final int HIGHEST_LIMIT = 10_000;
    private static final int LONGEST_WAIT_SECONDS = 30;
    private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

    /** How long an empty page waits for the history to catch up with the venue. */
    private static final Duration MOST_LAG = Duration.ofSeconds(2);

    Reply read(Call call) {
        Cursor cursor = call.fields().has("after")
                ? Cursor.parse(call.text("after"))
                        .orElseThrow(() -> Refusal.invalid("give 'after' just as an answer's 'next' had it"))
                : Cursor.START;
        int limit = call.whole("limit", 1, HIGHEST_LIMIT, USUAL_LIMIT);
        long deadlineNanos = System.nanoTime()
                + Duration.ofSeconds(call.whole("wait", 0, LONGEST_WAIT_SECONDS, 0))
                        .toNanos();
        long timeline = call.errand().query(QueryClient::reference).timelines().present();
        Supplier<Events.Answer> look = () -> ask(timeline, reader -> new Events(reader).after(cursor, limit));
        Events.Answer answer = lookUntil(deadlineNanos, look, EventFeed::hasNews);
        if (!hasNews(answer)) {
            long present = call.errand().query(QueryClient::venue).sequence();
            Predicate<Events.Answer> isCurrent = later -> hasNews(later)
                    || (later instanceof Events.Found found && found.next().sequence() >= present);
            answer = lookUntil(System.nanoTime() + MOST_LAG.toNanos(), look, isCurrent);
            if (!isCurrent.test(answer)) {
                throw new Refusal(
                        503,
                        "HistoryBehind",
                        "the history has yet to reach record " + present + ", so there may be events that it lacks");
            }
        }
        if (answer instanceof Events.Broken broken) {
            Reply reply = Reply.of(new Refusal(410, "HistoryChanged", broken.why()));
            reply.body()
                    .put("voidAfter", broken.sound().sequence())
                    .put("next", broken.sound().toString());
            return reply;
        }
        Events.Found found = (Events.Found) answer;
        if (hasNews(found)) {
            // The caller's password must still have been good after the last of these.
            long last = found.events().get(found.events().size() - 1).sequence();
            call.errand()
                    .query(client ->
                            client.atLeast(last).sessionKind(call.errand().sessionId()));
        }
        return page(found);
    }

    private static boolean hasNews(Events.Answer answer) {
        return answer instanceof Events.Broken
                || (answer instanceof Events.Found found && !found.events().isEmpty());
    }

    private static Events.Answer lookUntil(
            long deadlineNanos, Supplier<Events.Answer> look, Predicate<Events.Answer> isEnough) {
        Events.Answer answer = look.get();
        while (!isEnough.test(answer) && System.nanoTime() - deadlineNanos < 0) {
            Await.pause(LOOK_AGAIN);
            answer = look.get();
        }
        return answer;
    }

    /** Empty if the venue has made none that can be busted under those numbers. */
    Optional<Execution> execution(Call call, long sequence, long id) {
        ReferenceData venue = call.errand().query(QueryClient::reference);
        return ask(venue.timelines().present(), reader -> {
            if (reader.progress().sequence() < Math.min(sequence, venue.sequence())) {
                throw Refusal.unavailable("the history has yet to reach that record");
            }
            return Execution.find(reader, sequence, id);
        });
    }

    private interface Question<T> {
        T askOf(HistoryReader reader) throws SQLException;
    }

    private <T> T ask(long timeline, Question<T> question) {
        try {
            return history.orElseThrow(() -> new Refusal(501, "NoHistory", "this server has no history.toml"))
                    .ask(sql -> question.askOf(readerOn(sql, timeline)));
        } catch (SQLException | HistoryException e) {
            throw Refusal.unavailable("the history cannot be read: " + e.getMessage());
        }
    }

    /** A database on another timeline may hold records that the venue has given up, and cannot judge a later cursor. */
    private HistoryReader readerOn(Sql sql, long timeline) throws SQLException {
        HistoryReader reader = new HistoryReader(sql, clusterId);
        if (TimelineName.of(reader.progress().timelines().currentId()) != timeline) {
            throw Refusal.unavailable("the history has yet to reach the venue's present timeline");
        }
        return reader;
    }

    private static Reply page(Events.Found found) {
        ObjectNode body = Reply.object();
        ArrayNode events = body.putArray("events");
        long sequence = 0;
        int index = 0;
        for (Events.Event event : found.events()) {
            index = event.sequence() == sequence ? index + 1 : 0;
            sequence = event.sequence();
            describe(
                    event,
                    events.addObject()
                            .put("sequence", sequence)
                            .put("index", index)
                            .put(
                                    "time",
                                    Instant.EPOCH.plusNanos(event.timeNanos()).toString()));
        }
        return Reply.ok(body.put("next", found.next().toString()));
    }

    private static void describe(Events.Event event, ObjectNode json) {
        if (event instanceof Events.Fill side) {
            Fills.Fill fill = side.fill();
            json.put("type", "fill")
                    .put("account", side.accountId())
                    .put("execution", Long.toString(fill.place().executionId()))
                    .put("session", fill.sessionId())
                    .put("orderRef", Long.toString(fill.orderRef()))
                    .put("instrument", fill.instrument())
                    .put("side", fill.side())
                    .put("liquidity", fill.liquidity())
                    .put("price", fill.price().toPlainString())
                    .put("quantity", fill.quantity().toPlainString())
                    .put("asset", fill.quoteAsset())
                    .put("proceeds", fill.proceeds().toPlainString())
                    .put("funding", fill.funding().toPlainString())
                    .put("fee", fill.fee().toPlainString());
        } else if (event instanceof Events.Liquidation liquidation) {
            json.put("type", "liquidation")
                    .put("account", liquidation.accountId())
                    .put("instrument", liquidation.instrument())
                    .put("quantity", liquidation.quantity().toPlainString())
                    .put("penalty", liquidation.penalty().toPlainString())
                    .put("insurancePaid", liquidation.insurancePaid().toPlainString());
        } else if (event instanceof Events.Transfer transfer) {
            json.put("type", "transfer")
                    .put("kind", transfer.kind())
                    .put("from", transfer.fromAccountId())
                    .put("to", transfer.toAccountId())
                    .put("asset", transfer.asset())
                    .put("amount", transfer.amount().toPlainString());
            if (transfer.reference() != null) {
                json.put("reference", transfer.reference());
            }
        }
    }
}
