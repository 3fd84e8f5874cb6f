package meridian.reference.check;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.Channel;
import meridian.protocol.sbe.ClearingFillDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** The stamps of every request in the sequence, and of everything that the model says in answer. */
final class Expected {
    enum Stream {
        RESPONSES,
        FEED,
        REPORTS,
        REQUESTS,
        /** Each request's deadline. */
        DEADLINES,
        /** The book's fingerprint after each feed message. */
        BOOKS
    }

    final Executions executions;
    final RuleSightings rules = new RuleSightings();

    private final Spill spill;
    private final Violations violations;
    private final Map<Stream, Int2ObjectHashMap<Spill.Column>> columns = new EnumMap<>(Stream.class);
    private final long[] fingerprints = new long[Short.MAX_VALUE];
    private final Stamp stamp = new Stamp();

    Expected(Spill spill, Violations violations) {
        this.violations = violations;
        this.spill = spill;
        executions = new Executions(spill.new Column());
        for (Stream stream : Stream.values()) {
            columns.put(stream, new Int2ObjectHashMap<>());
        }
    }

    void onRequest(long sequence, int sessionId, DirectBuffer request) {
        append(Stream.DEADLINES, sessionId, Messages.deadline(request));
        long id = append(Stream.REQUESTS, sessionId, Stamp.of(sequence, stamp.digestOfRequest(request)));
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

    void onOutput(Channel channel, int key, DirectBuffer message) {
        long sequence = Messages.sequence(message);
        executions.expect(key, message);
        switch (channel) {
            case RESPONSE -> append(Stream.RESPONSES, key, Stamp.of(sequence, stamp.digest(message)));
            case CLEARING -> {
                boolean fill = Messages.template(message) == ClearingFillDecoder.TEMPLATE_ID;
                append(Stream.REPORTS, key, Stamp.of(sequence, fill ? stamp.digestOfReport(message) : Stamp.NO_REPORT));
            }
            case FEED -> {
                append(Stream.FEED, key, Stamp.of(sequence, stamp.digest(message)));
                fingerprints[key] += RebuiltBook.fingerprintChange(message);
                append(Stream.BOOKS, key, fingerprints[key]);
                rules.onFeed(message);
            }
        }
    }

    Spill.Cursor cursor(Stream stream, int key) {
        Spill.Column column = columns.get(stream).get(key);
        return (column == null ? spill.new Column() : column).cursor();
    }

    List<Integer> keys(Stream stream) {
        return columns.get(stream).keySet().stream().sorted().toList();
    }

    private long append(Stream stream, int key, long value) {
        Spill.Column column = columns.get(stream).computeIfAbsent(key, unused -> spill.new Column());
        column.append(value);
        return column.size();
    }
}
