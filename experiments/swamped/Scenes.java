package meridian.frontend.orders;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import meridian.client.Response;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.RejectReason;

/**
 * Plays overloads and faults on the stepped venue, and says where the slowest request spent its time. Each argument is a scene, as
 * {@code faults:capacity:rate before:rate after:milliseconds of fault:milliseconds before}. Rates are per millisecond.
 */
final class Scenes {
    private final String faults;
    private final SteppedVenue venue;
    private final Crowd crowd;
    private final StringBuilder trace = new StringBuilder();

    private long faultNanos;
    private long worstMillis;
    private long answeredNanos;
    private long worstId;
    private int worstRank;
    private int records;

    private Scenes(String faults) {
        this.faults = faults;
        venue = faults.contains("zone") ? SteppedVenue.inZones("a", "a", "b", "b", "c", "c") : new SteppedVenue();
        crowd = new Crowd(venue, faults.contains("few") ? 60 : 1_500);
    }

    public static void main(String[] scenes) {
        Arrays.stream(scenes)
                .parallel()
                .map(scene -> "%-36s".formatted(scene) + new Scenes(scene.split(":", -1)[0]).play(numbers(scene)))
                .forEachOrdered(System.out::println);
    }

    private static int[] numbers(String scene) {
        return Arrays.stream(scene.split(":", -1)).skip(1).mapToInt(Integer::parseInt).toArray();
    }

    private void setCapacity(int perMilli) {
        if (faults.contains("core")) {
            venue.replicas().forEach(replica -> replica.recordsPerCycle = perMilli);
        } else if (faults.contains("narrow")) {
            venue.frontEnds().forEach(frontEnd -> frontEnd.downlink.bytesPerMilli = 935L * perMilli / 20);
        } else {
            venue.sequence.recordsPerMilli = perMilli;
        }
    }

    private String play(int[] scene) {
        setCapacity(scene[0]);
        faultNanos = venue.epochNanos() + scene[4] * 1_000_000L;
        trade(scene[1], scene[4]);
        venue.quorum = !faults.contains("zone") && !faults.contains("elect");
        venue.frontEnd(1).frozen = faults.contains("zone") || faults.contains("frozen");
        venue.frontEnd(2).frozen = faults.contains("zone");
        venue.replicas().forEach(replica -> replica.lagNanos = faults.contains("lag") ? 200_000_000 : 0);
        venue.frontEnds().forEach(frontEnd -> frontEnd.downlink.delayMillis = faults.contains("link") ? 200 : 0);
        crowd.order = faults.contains("closes") ? Messages.close(0) : crowd.order;
        venue.sequence.leaderFallsSilent = faults.contains("silent");
        setCapacity(faults.contains("spare") ? 0 : scene[0] / (faults.contains("cold") ? 4 : 1));
        trade(scene[2], scene[3]);
        setCapacity(scene[0]);
        venue.quorum = true;
        if (faults.contains("half")) {
            setCapacity(scene[0] / 2);
        }
        if (faults.contains("replays")) {
            venue.replicas().forEach(replica -> replica.replaysWait = true);
            trade(scene[2], 1_100);
            venue.replicas().forEach(replica -> replica.replaysWait = false);
        }
        trade(faults.contains("burst") ? scene[1] : scene[2], 3_500);
        return report();
    }

    private void trade(int rate, int millis) {
        for (int elapsed = 1; elapsed <= millis; elapsed++) {
            crowd.trade(rate, 1);
            noteWorst();
            if (elapsed % 100 == 0 && Boolean.getBoolean("trace")) {
                noteDesks();
            }
        }
    }

    private void noteWorst() {
        LibraryClient worst = crowd.traders.stream()
                .max(Comparator.comparingLong(trader -> trader.longestWaitMillis))
                .orElseThrow();
        if (worst.longestWaitMillis > worstMillis) {
            worstMillis = worst.longestWaitMillis;
            answeredNanos = venue.epochNanos();
            worstRank = crowd.traders.indexOf(worst);
            worstId = worst.session.nextClientOrderId() - worst.session.unanswered() - 1;
        }
    }

    private void noteDesks() {
        trace.append("%n%5d: %3d a ms, %6d owed, worst %4d"
                .formatted(
                        sinceFault(venue.epochNanos()),
                        (venue.sequence.entries.size() - records) / 100,
                        crowd.traders.stream().mapToInt(trader -> trader.session.unanswered()).sum(),
                        crowd.worstWaitMillis()));
        records = venue.sequence.entries.size();
        for (SteppedFrontEnd frontEnd : venue.frontEnds()) {
            Admission desk = frontEnd.sessions().intake().admission();
            if (!frontEnd.frozen) {
                trace.append(" | %d %d/%d%s"
                        .formatted(desk.waitingSessions(), desk.window().inFlight(), desk.size(), desk.isOverloaded() ? "!" : ""));
            }
        }
    }

    private String report() {
        List<PlainSequence.Entry> own = venue.sequence.entries.stream()
                .filter(entry -> entry.writerId() == 100 + worstRank)
                .toList();
        long sequencedNanos = own.stream()
                .filter(entry -> entry.kind() == RecordKind.REQUEST && Envelope.requestId(entry.payload(), 0) == worstId)
                .findFirst()
                .orElseThrow()
                .timeNanos();
        long loginNanos = own.stream()
                .filter(entry -> entry.kind() == RecordKind.LOGIN)
                .mapToLong(PlainSequence.Entry::timeNanos)
                .max()
                .orElseThrow();
        long accepted = crowd.traders.stream()
                .flatMap(trader -> trader.responses.stream())
                .filter(Response.OrderAccepted.class::isInstance)
                .count();
        long rejected = crowd.traders.stream()
                .mapToLong(trader -> trader.count(RejectReason.Overloaded) + trader.count(RejectReason.DeadlinePassed))
                .sum();
        long quiet = crowd.traders.stream().skip(crowd.traders.size() / 2).mapToLong(trader -> trader.refusals).sum();
        return "worst %4d acc %6d ref %6d (quiet %5d) rej %5d; rank %4d due %5d login %5d seq %5d ans %5d%s"
                .formatted(
                        crowd.worstWaitMillis(), accepted, crowd.refusals(), quiet, rejected, worstRank,
                        sinceFault(answeredNanos) - worstMillis, sinceFault(loginNanos), sinceFault(sequencedNanos),
                        sinceFault(answeredNanos), trace);
    }

    private long sinceFault(long epochNanos) {
        return (epochNanos - faultNanos) / 1_000_000;
    }
}
