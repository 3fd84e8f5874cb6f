package meridian.operator.office.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import meridian.client.query.QueryClient;
import meridian.client.query.ReferenceData;
import meridian.history.HistoryException;
import meridian.history.read.Events;
import meridian.history.read.Events.Cursor;
import meridian.history.read.Execution;
import meridian.history.read.Fills;
import meridian.history.read.HistoryReader;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.operator.cluster.Await;
import meridian.operator.office.Refusal;
import meridian.protocol.TimelineName;

/** The stream of events, a page at a time, from the history's database. */
record EventFeed(Optional<Database> database, long clusterId) {
    private static final int USUAL_LIMIT = 1_000;
    private static final int HIGHEST_LIMIT = 10_000;
    private static final int LONGEST_WAIT_SECONDS = 30;
    private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

    Reply read(Call call) {
        Cursor cursor = call.fields().has("after")
                ? Cursor.parse(call.text("after"))
                        .orElseThrow(() -> Refusal.invalid("give 'after' just as an answer's 'next' had it"))
                : Cursor.START;
        int limit = call.whole("limit", 1, HIGHEST_LIMIT, USUAL_LIMIT);
        long deadlineNanos = System.nanoTime()
                + Duration.ofSeconds(call.whole("wait", 0, LONGEST_WAIT_SECONDS, 0))
                        .toNanos();
        // The query also checks the caller's password again.
        long timeline = call.errand().query(QueryClient::reference).timelines().present();
        try (Sql sql = connect()) {
            while (true) {
                Events.Answer answer = look(sql, timeline, cursor, limit);
                if (answer instanceof Events.Broken broken) {
                    Reply reply = Reply.of(new Refusal(410, "HistoryChanged", broken.why()));
                    reply.body()
                            .put("voidAfter", broken.sound().sequence())
                            .put("next", broken.sound().toString());
                    return reply;
                }
                boolean isLate = System.nanoTime() - deadlineNanos >= 0;
                if (answer instanceof Events.Found found
                        && (isLate || !found.events().isEmpty())) {
                    return page(found);
                }
                if (isLate) {
                    throw Refusal.unavailable("the history has yet to reach the cursor");
                }
                Await.pause(LOOK_AGAIN);
            }
        } catch (SQLException | HistoryException e) {
            throw Refusal.unavailable("the history cannot be read: " + e.getMessage());
        }
    }

    /** Empty if the venue has made none that can be busted under those numbers. */
    Optional<Execution> execution(Call call, long sequence, long id) {
        ReferenceData venue = call.errand().query(QueryClient::reference);
        try (Sql sql = connect()) {
            HistoryReader history = readerOn(sql, venue.timelines().present());
            if (history.progress().sequence() < Math.min(sequence, venue.sequence())) {
                throw Refusal.unavailable("the history has yet to reach that record");
            }
            return Execution.find(history, sequence, id);
        } catch (SQLException | HistoryException e) {
            throw Refusal.unavailable("the history cannot be read: " + e.getMessage());
        }
    }

    private Sql connect() throws SQLException {
        return database.orElseThrow(() -> new Refusal(501, "NoHistory", "this server has no history.toml"))
                .connectToServe();
    }

    /** A database on another timeline may hold records that the venue has given up, and cannot judge a later cursor. */
    private HistoryReader readerOn(Sql sql, long timeline) throws SQLException {
        HistoryReader history = new HistoryReader(sql, clusterId);
        if (TimelineName.of(history.progress().timelines().currentId()) != timeline) {
            throw Refusal.unavailable("the history has yet to reach the venue's present timeline");
        }
        return history;
    }

    private Events.Answer look(Sql sql, long timeline, Cursor cursor, int limit) throws SQLException {
        Events.Answer answer = new Events(readerOn(sql, timeline)).after(cursor, limit);
        sql.commit();
        return answer;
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
