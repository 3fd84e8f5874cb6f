package meridian.frontend.orders;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.client.Response;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.RejectReason;

/**
 * Plays scenes of overload and outage on the stepped venue, and says where the slowest request spent its time. Each argument is a
 * scene, as {@code fault:capacity:rate before:rate after:milliseconds of fault:windows[:milliseconds before]}. Rates are per millisecond.
 */
final class Debts {
    private static final int STEP_MILLIS = 100;
    private static final int CREDIT_MILLIS = Integer.getInteger("credit", 0);

    private final SteppedVenue venue;
    private final Crowd crowd;
    /** A market maker who sends no more in the flood than before. Null in most scenes. */
    private final LibraryClient steady;

    private final StringBuilder trace = new StringBuilder();

    private long faultNanos;
    private long worstMillis;
    private long worstAnsweredNanos;
    private long worstId;
    private int worstRank;
    private int recordsBefore;

    private Debts(String fault) {
        venue = fault.startsWith("zone") ? SteppedVenue.inZones("a", "a", "b", "b", "c", "c") : new SteppedVenue();
        crowd = new Crowd(venue, 1_500);
        steady = fault.equals("steady") ? new LibraryClient(venue, SteppedVenue.ALICE) : null;
        if (steady != null) {
            venue.stepAlso(nowNanos -> IntStream.range(0, Integer.getInteger("steady", 2)).forEach(order -> steady.offerOrder()));
        }
        if (CREDIT_MILLIS > 0) {
            venue.stepAlso(this::grantCredit);
        }
    }

    /** Each desk shares out so long of its measured work by demand. A grant arrives at once and costs no record, which flatters it. */
    private void grantCredit(long nowNanos) {
        if (nowNanos / 1_000_000 % 50 != 0 || !venue.quorum) {
            return;
        }
        crowd.traders.stream().collect(Collectors.groupingBy(LibraryClient::frontEnd)).forEach((desk, traders) -> {
            double demand = 1 + traders.stream().mapToDouble(trader -> trader.demand).sum();
            int total = desk.sessions().intake().admission().window().answersIn(CREDIT_MILLIS * 1_000_000L);
            for (LibraryClient trader : traders) {
                trader.credit = desk.frozen ? trader.credit : 2 + (int) (total * trader.demand / demand);
                trader.demand *= 0.95;
            }
        });
    }

    public static void main(String[] scenes) {
        Arrays.stream(scenes)
                .parallel()
                .map(scene -> "%-32s".formatted(scene) + new Debts(scene.split(":", -1)[0]).play(scene.split(":", -1)))
                .forEachOrdered(System.out::println);
    }

    private String play(String[] scene) {
        int rate = Integer.parseInt(scene[3]);
        int millis = Integer.parseInt(scene[4]);
        venue.sequence.recordsPerMilli = Integer.parseInt(scene[1]);
        crowd.keepsWindows = scene[5].equals("y");
        crowd.trade(Integer.parseInt(scene[2]), scene.length > 6 ? Integer.parseInt(scene[6]) : 1_500);
        faultNanos = venue.epochNanos();
        recordsBefore = venue.sequence.entries.size();
        venue.quorum = scene[0].equals("flood") || steady != null || scene[0].equals("closes") || scene[0].equals("cold");
        if (scene[0].startsWith("zone")) {
            venue.frontEnds().subList(0, 2).forEach(frontEnd -> frontEnd.frozen = true);
        }
        if (scene[0].endsWith("lag")) {
            venue.replicas().forEach(replica -> replica.lagNanos = 200_000_000);
        }
        if (scene[0].endsWith("link")) {
            venue.frontEnds().forEach(frontEnd -> frontEnd.downlink.delayMillis = 200);
        }
        crowd.order = scene[0].startsWith("closes") ? Messages.close(0) : crowd.order;
        venue.sequence.recordsPerMilli /= scene[0].equals("cold") ? 4 : 1;
        trade(rate, millis);
        venue.sequence.recordsPerMilli = Integer.parseInt(scene[1]);
        if (scene[0].equals("power")) {
            List.of(1, 2, 3).forEach(venue::restart);
        }
        if (scene[0].equals("power") || scene[0].equals("outage")) {
            crowd.traders.forEach(LibraryClient::startWaitsAfresh);
            faultNanos = venue.epochNanos();
            trace.setLength(0);
        }
        venue.quorum = true;
        trade(rate, 5_000);
        return steady == null ? report() : reportFairness();
    }

    private String reportFairness() {
        List<LibraryClient> quiet = crowd.traders.subList(750, 1_500);
        return "worst %d ms; the maker: worst %d ms, %d refused; the quiet half: worst %d ms, %d refused"
                .formatted(crowd.worstWaitMillis(), steady.worstWaitMillis(), steady.refusals, LibraryClient.worstWaitMillis(quiet),
                        quiet.stream().mapToLong(trader -> trader.refusals).sum());
    }

    private void trade(int rate, int millis) {
        for (int elapsed = 1; elapsed <= millis; elapsed++) {
            crowd.trade(rate, 1);
            noteWorst();
            if (elapsed % STEP_MILLIS == 0) {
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
            worstAnsweredNanos = venue.epochNanos();
            worstRank = crowd.traders.indexOf(worst);
            worstId = worst.session.nextClientOrderId() - worst.session.unanswered() - 1;
        }
    }

    private void noteDesks() {
        trace.append("%n%6d ms: %4d records a ms, %7d owed;"
                .formatted(
                        sinceFault(venue.epochNanos()),
                        (venue.sequence.entries.size() - recordsBefore) / STEP_MILLIS,
                        crowd.traders.stream().mapToInt(trader -> trader.session.unanswered()).sum()));
        recordsBefore = venue.sequence.entries.size();
        for (SteppedFrontEnd frontEnd : venue.frontEnds()) {
            Admission desk = frontEnd.sessions().intake().admission();
            if (!frontEnd.frozen) {
                trace.append(" | %4d in, %4d wait, %5d/%5d%s"
                        .formatted(frontEnd.sessions().size(), desk.waitingSessions(), desk.window().inFlight(), desk.size(), desk.isOverloaded() ? "!" : " "));
            }
        }
    }

    private String report() {
        long sequencedNanos = venue.sequence.entries.stream()
                .filter(entry -> entry.kind() == RecordKind.REQUEST
                        && entry.writerId() == 100 + worstRank
                        && Envelope.requestId(entry.payload(), 0) == worstId)
                .findFirst()
                .orElseThrow()
                .timeNanos();
        long accepted = crowd.traders.stream()
                .flatMap(trader -> trader.responses.stream())
                .filter(Response.OrderAccepted.class::isInstance)
                .count();
        long rejected = crowd.traders.stream()
                .mapToLong(trader -> trader.count(RejectReason.Overloaded) + trader.count(RejectReason.DeadlinePassed))
                .sum();
        return "worst %5d ms, accepted %6d, refused %6d, rejected %6d; rank %4d, ready %5d, due %5d, sequenced %5d, answered %5d%s"
                .formatted(
                        crowd.worstWaitMillis(), accepted, crowd.refusals(), rejected, worstRank, sinceFault(crowd.traders.get(worstRank).readyNanos),
                        sinceFault(worstAnsweredNanos) - worstMillis, sinceFault(sequencedNanos), sinceFault(worstAnsweredNanos),
                        Boolean.getBoolean("trace") ? trace : "");
    }

    private long sinceFault(long epochNanos) {
        return (epochNanos - faultNanos) / 1_000_000;
    }
}
