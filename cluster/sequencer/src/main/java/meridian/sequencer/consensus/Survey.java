package meridian.sequencer.consensus;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.Clock;
import meridian.sequencer.peer.Peer;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.rejoin.Report;
import meridian.stream.block.Timelines;
import org.agrona.collections.IntHashSet;

/**
 * Keeps asking every peer how it stands. The answers serve the rejoin guard, venue time, the audit of fingerprints and
 * the choice of a new leader. The consensus thread asks; any thread may read.
 */
final class Survey {
    private static final long PATIENCE_NANOS = 5_000_000_000L;
    private static final long LOOK_NANOS = 5_000_000;

    private final Peers peers;
    private final Clock clock;
    private final Map<Integer, Heard> newest = new ConcurrentHashMap<>();

    /** When each peer was last heard, if its last question was answered. After a failure it may be in another life. */
    private final Map<Integer, Long> inTouchNanos = new ConcurrentHashMap<>();

    private final IntHashSet awaited = new IntHashSet();

    /**
     * @param timelines those of the peer's disk when it last greeted
     * @param index the one whose fingerprint was asked for
     */
    record Heard(Report report, Timelines timelines, long index, long askedNanos, long answeredNanos) {}

    Survey(Peers peers, Clock clock) {
        this.peers = peers;
        this.clock = clock;
    }

    void ask(long index, long nowNanos) {
        for (Peer peer : peers.all()) {
            inTouchNanos.computeIfPresent(peer.id(), (id, nanos) -> peer.link() == null ? null : peer.heardNanos());
            if (peer.link() != null && awaited.add(peer.id())) {
                peer.call(Report.question(index)).whenComplete((answer, failure) -> {
                    awaited.remove(peer.id());
                    Report report =
                            failure == null ? Report.decode(answer.frame()).orElse(null) : null;
                    if (report != null && report.id() == peer.id()) {
                        peers.roll().learn(report.lives());
                        newest.put(
                                peer.id(),
                                new Heard(report, peer.history().timelines(), index, nowNanos, clock.nanoTime()));
                        inTouchNanos.put(peer.id(), clock.nanoTime());
                    } else {
                        inTouchNanos.remove(peer.id());
                    }
                });
            }
        }
    }

    /** Each peer's newest answer, if the question was put at or after the given time. */
    List<Heard> since(long askedNanos) {
        return newest.values().stream()
                .filter(heard -> heard.askedNanos() - askedNanos >= 0 && isOfPresentDisk(heard))
                .toList();
    }

    /** Doubt about a disk of another history ends with the first greeting after it has been emptied, and so must all that it has said. */
    private boolean isOfPresentDisk(Heard heard) {
        return peers.find(heard.report().id())
                .orElseThrow()
                .history()
                .timelines()
                .continues(heard.timelines());
    }

    List<Report> reportsSince(long askedNanos) {
        return since(askedNanos).stream().map(Heard::report).toList();
    }

    /** Blocks until these peers have answered a new question, or have had their time. Not for the consensus thread. */
    List<Report> awaitAnswers(List<Integer> ids) {
        long startNanos = clock.nanoTime();
        List<Report> heard = reportsSince(startNanos);
        while (!heard.stream().map(Report::id).toList().containsAll(ids)
                && clock.nanoTime() - startNanos < PATIENCE_NANOS) {
            LockSupport.parkNanos(LOOK_NANOS);
            heard = reportsSince(startNanos);
        }
        return heard;
    }

    /** The newest answers of the peers that have sent anything since that time, however long a question has been out. */
    List<Report> inTouchSince(long nanos) {
        return newest.values().stream()
                .map(Heard::report)
                .filter(report -> inTouchNanos.getOrDefault(report.id(), nanos - 1) - nanos >= 0)
                .toList();
    }
}
