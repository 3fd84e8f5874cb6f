package meridian.reference.check;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.sbe.ClearingBalanceChangedDecoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.FixOrderReportDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The stamps of every request in the sequence, and of everything that the model says in answer. Requests, responses,
 * reports and feeds may each come on a thread of their own.
 */
final class Expected {
    enum Stream {
        RESPONSES,
        FEED,
        REPORTS,
        REQUESTS,
        /** Each request's deadline. */
        DEADLINES,
        /** The book's fingerprint after each feed message. */
        BOOKS,
        /** The sum of the hashes of the feed's messages, up to each. This and the next two are kept only for a {@link FeedDigest}. */
        ORDER_SUMS,
        /** The hash of the conflated view after each feed message. */
        BEST_LEVELS,
        FEED_TIMES
    }

    final Executions executions;
    final RuleSightings rules = new RuleSightings();
    /** The first record that begins a timeline after the founding one. */
    long firstRestart = Long.MAX_VALUE;

    private final Spill spill;
    private final Violations violations;
    private final Map<Stream, Int2ObjectHashMap<Spill.Column>> columns = new EnumMap<>(Stream.class);
    private final long[] fingerprints = new long[Short.MAX_VALUE];
    private final Stamp requestStamp = new Stamp();
    private final Stamp responseStamp = new Stamp();
    private final Stamp reportStamp = new Stamp();
    private final Stamp feedStamp = new Stamp();

    private final boolean feedDigests;
    private final Int2ObjectHashMap<ConflatedView> conflated = new Int2ObjectHashMap<>();

    Expected(Spill spill, Violations violations, boolean feedDigests) {
        this.feedDigests = feedDigests;
        this.violations = violations;
        this.spill = spill;
        executions = new Executions(spill.new Column());
        for (Stream stream : Stream.values()) {
            columns.put(stream, new Int2ObjectHashMap<>());
        }
    }

    void onRequest(long sequence, int sessionId, DirectBuffer request) {
        append(Stream.DEADLINES, sessionId, Messages.deadline(request));
        long id = append(Stream.REQUESTS, sessionId, Stamp.of(sequence, requestStamp.digestOfRequest(request)));
        if (Messages.clientOrderId(request) != id) {
            violations.add(
                    Violations.Kind.SEQUENCE,
                    "record %d should be request %d of session %d, and is %s",
                    sequence,
                    id,
                    sessionId,
                    request);
        }
    }

    void onResponse(long sequence, int sessionId, DirectBuffer response) {
        append(Stream.RESPONSES, sessionId, Stamp.of(sequence, responseStamp.digest(response)));
    }

    void onReport(long sequence, int sessionId, DirectBuffer report) {
        int template = Messages.template(report);
        boolean isReport = template == ClearingFillDecoder.TEMPLATE_ID
                || template == ClearingBalanceChangedDecoder.TEMPLATE_ID
                || template == FixOrderReportDecoder.TEMPLATE_ID;
        int digest = isReport ? reportStamp.digestOfReport(report) : Stamp.NO_REPORT;
        append(Stream.REPORTS, sessionId, Stamp.of(sequence, digest));
    }

    void onFeed(long sequence, int instrumentId, DirectBuffer message) {
        append(Stream.FEED, instrumentId, Stamp.of(sequence, feedStamp.digest(message)));
        fingerprints[instrumentId] += RebuiltBook.fingerprintChange(message);
        append(Stream.BOOKS, instrumentId, fingerprints[instrumentId]);
        rules.onFeed(message);
        if (feedDigests) {
            accumulate(Stream.ORDER_SUMS, instrumentId, feedStamp.hash(message));
            ConflatedView view = conflated.computeIfAbsent(instrumentId, unused -> new ConflatedView());
            append(Stream.BEST_LEVELS, instrumentId, feedStamp.hashOfLevels(view.after(message)));
            append(Stream.FEED_TIMES, instrumentId, message.getLong(Messages.TIME));
        }
    }

    Spill.Cursor cursor(Stream stream, int key) {
        Spill.Column column = columns.get(stream).get(key);
        return (column == null ? spill.new Column() : column).cursor();
    }

    List<Integer> keys(Stream stream) {
        return columns.get(stream).keySet().stream().sorted().toList();
    }

    private void accumulate(Stream stream, int key, long change) {
        Spill.Column column = columns.get(stream).get(key);
        append(stream, key, (column == null ? 0 : column.last()) + change);
    }

    private long append(Stream stream, int key, long value) {
        Spill.Column column = columns.get(stream).computeIfAbsent(key, unused -> spill.new Column());
        column.append(value);
        return column.size();
    }
}
