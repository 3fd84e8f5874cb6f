package meridian.reference.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import meridian.protocol.Channel;
import meridian.protocol.ClearingStream;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ActivateDecoder;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.LiquidatedDecoder;
import meridian.reference.generate.Feature;
import meridian.reference.generate.SequenceGenerator;
import meridian.reference.model.Exchange;
import meridian.reference.record.EventKind;
import meridian.reference.record.Recorder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The sequence and the clients' records of a faultless run, laid open so that a test can plant a bug in them. */
final class Run {
    static final int SUBSCRIBER = 1;

    private static final long ROUND_TRIP_NANOS = 1_000_000;

    final List<Sequenced> sequence = new ArrayList<>();
    final List<Seen> events = new ArrayList<>();
    final List<Evidence.HashReport> hashes = new ArrayList<>(
            List.of(new Evidence.HashReport("matching-1", 9, "ab"), new Evidence.HashReport("risk-1", 9, "ab")));
    final List<Evidence.Outage> outages = new ArrayList<>();
    final Set<Integer> unrecordedSessions = new HashSet<>();
    final Exchange exchange = new Exchange(this::onOutput);
    Consumer<Recorder> moreToRecord = recorder -> {};
    long recordedAfter;
    long drainedThrough;

    private final SequenceGenerator generator;
    private final Set<Short> switchedTo = new HashSet<>();

    static final class Sequenced {
        long number;
        long timeNanos;
        RecordKind kind;
        int writerId;
        UnsafeBuffer payload;
    }

    static final class Seen {
        EventKind kind;
        int party;
        long sequence;
        long timeNanos;
        long first;
        long second;
        UnsafeBuffer message;

        int template() {
            return Messages.template(message);
        }
    }

    Run(long seed) {
        this(seed, Set.of());
    }

    Run(long seed, Set<Feature> features) {
        generator = new SequenceGenerator(seed, false, features, this::onRecord);
    }

    Run upTo(int records) {
        generator.generateUpTo(records);
        drainedThrough = sequence.size();
        return this;
    }

    /** Goes on until the fund has paid a shortfall, and a book has gone over to each version of the rules. */
    Run untilEventful() {
        while (switchedTo.size() < 2 || all(Run::onlyTellsOfShortfall).isEmpty()) {
            upTo(sequence.size() + 1_000);
        }
        return this;
    }

    /** Sequences one more request, after which the generator cannot go on. Returns its sending. */
    Seen append(int sessionId, DirectBuffer request) {
        int sending = events.size();
        long timeNanos = sequence.get(sequence.size() - 1).timeNanos;
        onRecord(sequence.size() + 1, timeNanos, RecordKind.REQUEST, sessionId, request, 0, request.capacity());
        drainedThrough = sequence.size();
        return events.get(sending);
    }

    static boolean onlyTellsOfShortfall(Seen event) {
        LiquidatedDecoder notice = new LiquidatedDecoder();
        return event.template() == LiquidatedDecoder.TEMPLATE_ID
                && Messages.read(notice, event.message).quantity() == 0
                && notice.insurancePaid() > 0;
    }

    List<Seen> all(Predicate<Seen> test) {
        return events.stream().filter(test).toList();
    }

    Seen last(Predicate<Seen> test) {
        List<Seen> matches = all(test);
        return matches.get(matches.size() - 1);
    }

    /** The middle one of the messages of this template. */
    Seen some(int template) {
        List<Seen> matches = all(event -> event.template() == template);
        return matches.get(matches.size() / 2);
    }

    Sequenced recordOf(Seen event) {
        return sequence.get((int) event.sequence - 1);
    }

    Seen insert(int index, EventKind kind, int party, DirectBuffer message) {
        Seen event = new Seen();
        event.kind = kind;
        event.party = party;
        event.sequence = sequence.size();
        event.timeNanos = sequence.get(sequence.size() - 1).timeNanos;
        event.message = copy(message, 0, message.capacity());
        events.add(index, event);
        return event;
    }

    Seen insert(int index, EventKind kind, int party) {
        return insert(index, kind, party, new UnsafeBuffer(new byte[0]));
    }

    Seen repeat(Seen event) {
        Seen again = insert(events.indexOf(event) + 1, event.kind, event.party, event.message);
        again.first = event.first;
        again.timeNanos = event.timeNanos;
        return again;
    }

    /** Sessions are split over two recordings. */
    Verdict judge(Path directory) throws IOException {
        List<Path> files = List.of(directory.resolve("even"), directory.resolve("odd"));
        try (Recorder even = new Recorder(files.get(0));
                Recorder odd = new Recorder(files.get(1))) {
            events.forEach(event -> write(event, event.party % 2 == 0 ? even : odd));
            moreToRecord.accept(even);
        }
        try (Checker checker = new Checker(directory, true, 0)) {
            play(checker.votes());
            play(checker);
            return checker.judge(
                    new Evidence(files, recordedAfter, drainedThrough, unrecordedSessions, hashes, outages));
        }
    }

    private void play(RecordHandler handler) {
        for (Sequenced record : sequence) {
            handler.onRecord(
                    record.number,
                    record.timeNanos,
                    record.kind,
                    record.writerId,
                    record.payload,
                    0,
                    record.payload.capacity());
        }
    }

    void onRecord(
            long number, long timeNanos, RecordKind kind, int writerId, DirectBuffer payload, int offset, int length) {
        Sequenced record = new Sequenced();
        record.number = number;
        record.timeNanos = timeNanos;
        record.kind = kind;
        record.writerId = writerId;
        record.payload = copy(payload, offset, length);
        sequence.add(record);
        if (kind == RecordKind.REQUEST) {
            insert(events.size(), EventKind.REQUEST_SENT, writerId, record.payload);
        }
        exchange.onRecord(number, timeNanos, kind, writerId, payload, offset, length);
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer buffer, int offset, int length) {
        generator.onOutput(channel, key, number, buffer, offset, length);
        UnsafeBuffer message = copy(buffer, offset, length);
        if (channel == Channel.RESPONSE) {
            if (number == 1) {
                Seen login = insert(events.size(), EventKind.LOGIN_ACCEPTED, key);
                login.first = 1;
                login.second = 1;
            }
            Seen response = insert(events.size(), EventKind.RESPONSE_RECEIVED, key, message);
            response.timeNanos += ROUND_TRIP_NANOS;
            response.first = number;
        } else if (channel == Channel.FEED) {
            if (number == 1) {
                insert(events.size(), EventKind.FEED_SUBSCRIBED, SUBSCRIBER).first = key;
            }
            Seen event = insert(events.size(), EventKind.FEED_RECEIVED, SUBSCRIBER, message);
            event.first = key;
            if (event.template() == InstrumentUpdateDecoder.TEMPLATE_ID
                    && Messages.template(recordOf(event).payload) == ActivateDecoder.TEMPLATE_ID) {
                switchedTo.add(
                        Messages.read(new InstrumentUpdateDecoder(), message).rules());
            }
        } else if (ClearingStream.isReport(message, 0)) {
            insert(events.size(), EventKind.REPORT_RECEIVED, key, message).first = number;
        }
    }

    private static void write(Seen event, Recorder recorder) {
        int length = event.message.capacity();
        switch (event.kind) {
            case LOGIN_ACCEPTED -> recorder.loginAccepted(event.party, event.first, event.second, event.timeNanos);
            case REQUEST_SENT -> recorder.requestSent(event.party, event.message, 0, length, event.timeNanos);
            case INVALID_REQUEST_SENT ->
                recorder.invalidRequestSent(event.party, event.message, 0, length, event.timeNanos);
            case RESPONSE_RECEIVED -> recorder.responseReceived(event.party, event.message, 0, length, event.timeNanos);
            case NOTICE_RECEIVED -> recorder.noticeReceived(event.party, "already sequenced", event.timeNanos);
            case READING_PAUSED -> recorder.readingPaused(event.party, event.timeNanos);
            case READING_RESUMED -> recorder.readingResumed(event.party, event.timeNanos);
            case FEED_SUBSCRIBED -> recorder.feedSubscribed(event.party, (int) event.first);
            case FEED_RECEIVED -> recorder.feedReceived(event.party, event.message, 0, length);
            case REPORT_RECEIVED ->
                recorder.reportReceived(event.party, event.first, event.second != 0, event.message, 0, length);
        }
    }

    private static UnsafeBuffer copy(DirectBuffer source, int offset, int length) {
        byte[] bytes = new byte[length];
        source.getBytes(offset, bytes);
        return new UnsafeBuffer(bytes);
    }
}
