package meridian.reference.check;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import meridian.reference.check.Expected.Stream;
import meridian.reference.check.Violations.Kind;
import meridian.reference.model.Exchange;
import org.agrona.DirectBuffer;

/** What the judges of all sessions and feeds share while they read the recordings in parallel. */
final class Trial {
    final Evidence evidence;
    final Expected expected;
    final Exchange model;
    final Violations violations;
    final RuleSightings rules = new RuleSightings();
    final LongAdder sent = new LongAdder();
    final LongAdder unanswered = new LongAdder();
    final LongAdder shed = new LongAdder();
    final LongAdder rejected = new LongAdder();
    final LongAdder liquidations = new LongAdder();

    private final Map<Stream, Map<Integer, BitSet>> recordedNumbers = new EnumMap<>(Stream.class);
    private final Map<Integer, Long> feedsFollowedAfter = new ConcurrentHashMap<>();

    Trial(Evidence evidence, Expected expected, Exchange model, Violations violations) {
        this.evidence = evidence;
        this.expected = expected;
        this.model = model;
        this.violations = violations;
    }

    /** Whether the stream's message of this number has this digest. If not, that is a violation of the given kind. */
    boolean matches(Spill.Cursor stamps, long number, int digest, Kind kind, String whose, DirectBuffer message) {
        if (number < 1 || number > stamps.size()) {
            violations.add(kind, "%s has %d messages, yet number %d was %s", whose, stamps.size(), number, message);
            return false;
        }
        long stamp = stamps.get(number);
        if (Stamp.detail(stamp) != digest) {
            violations.addAt(
                    Stamp.sequence(stamp),
                    kind,
                    "number %d of %s, from record %d, is not %s",
                    number,
                    whose,
                    Stamp.sequence(stamp),
                    message);
        }
        return Stamp.detail(stamp) == digest;
    }

    synchronized void recorded(Stream stream, int key, BitSet numbers) {
        recordedNumbers.computeIfAbsent(stream, unused -> new HashMap<>()).merge(key, numbers, (all, more) -> {
            all.or(more);
            return all;
        });
    }

    void followed(int instrumentId, long afterSequence) {
        feedsFollowedAfter.merge(instrumentId, afterSequence, Math::min);
    }

    /** Once every recording has been read: finds what should be in one of them and is in none. */
    void findOmissions() {
        findOmissions(Stream.REQUESTS, Long.MAX_VALUE, Kind.REQUEST_INVENTED, "nobody sent request");
        findOmissions(Stream.RESPONSES, evidence.drainedThrough(), Kind.MISSING_RESPONSE, "nobody received response");
        findOmissions(Stream.REPORTS, evidence.drainedThrough(), Kind.MISSING_REPORT, "nobody received report");
        for (int instrumentId : expected.keys(Stream.FEED)) {
            if (!feedsFollowedAfter.containsKey(instrumentId)) {
                violations.add(Kind.MISSING_FEED, "nobody subscribed to instrument %d", instrumentId);
            }
        }
    }

    boolean wasListening(Executions.Party party, int key, long sequence) {
        if (sequence > evidence.drainedThrough()) {
            return false;
        }
        return party == Executions.Party.MARKET
                ? sequence > feedsFollowedAfter.getOrDefault(key, Long.MAX_VALUE)
                : sequence > evidence.recordedAfter()
                        && !evidence.unrecordedSessions().contains(key);
    }

    private void findOmissions(Stream stream, long throughSequence, Kind kind, String complaint) {
        expected.keys(stream).parallelStream().forEach(sessionId -> {
            if (evidence.unrecordedSessions().contains(sessionId)) {
                return;
            }
            Spill.Cursor stamps = expected.cursor(stream, sessionId);
            BitSet numbers = recordedNumbers.getOrDefault(stream, Map.of()).getOrDefault(sessionId, new BitSet());
            int first = Math.toIntExact(Stamp.countThrough(stamps, evidence.recordedAfter()) + 1);
            for (int number = numbers.nextClearBit(first);
                    number <= stamps.size();
                    number = numbers.nextClearBit(number + 1)) {
                long stamp = stamps.get(number);
                if (Stamp.sequence(stamp) <= throughSequence && Stamp.detail(stamp) != Stamp.NO_REPORT) {
                    violations.addAt(
                            Stamp.sequence(stamp),
                            kind,
                            "%s %d of session %d, from record %d",
                            complaint,
                            number,
                            sessionId,
                            Stamp.sequence(stamp));
                    break;
                }
            }
        });
    }
}
