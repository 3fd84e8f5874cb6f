package meridian.sequencer.numbering;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import meridian.stream.block.Timelines;

/** What {@link Numbering} must remember of a session for life. */
public record SessionNumbers(int sessionId, long epoch, boolean loggedIn, long lastClientOrderId) {
    /** No node has the ID 0, so such a login takes no requests. Its process has ended, and the client will log in again. */
    private static final long HELD_BY_NOBODY = 1;

    /**
     * The state from which a promoted site begins that timeline. It holds only what the stream says, so it is the same on every sequencer,
     * wherever each began to follow.
     */
    public static NumberingState promoted(NumberingState last, long timelineId) {
        Table table = new Table(last.sessions());
        List<SessionNumbers> sessions = IntStream.range(0, table.rows())
                .mapToObj(row -> new SessionNumbers(
                        (int) table.key(row), table.first(row) >> 1, (table.first(row) & 1) != 0, table.second(row)))
                .sorted(Comparator.comparingInt(SessionNumbers::sessionId))
                .toList();
        return stateOf(
                        sessions,
                        last.sequence(),
                        last.digest(),
                        last.timeNanos(),
                        last.retainFrom(),
                        last.timelines().then(timelineId, last.sequence() + 1, last.timeNanos()))
                .withSubmitters(SeenBatches.originsIn(new Table(last.submitters())));
    }

    /** The state after a record, when every submitter has ended. The stream holds nothing up to there. */
    public static NumberingState stateOf(List<SessionNumbers> sessions, long sequence, long digest, long timeNanos) {
        return stateOf(sessions, sequence, digest, timeNanos, sequence + 1, Timelines.NONE);
    }

    /** The same for a history that has timelines, and a stream. */
    public static NumberingState stateOf(
            List<SessionNumbers> sessions,
            long sequence,
            long digest,
            long timeNanos,
            long retainFrom,
            Timelines timelines) {
        Table table = new Table(new long[0]);
        for (SessionNumbers session : sessions) {
            table.set(
                    table.add(session.sessionId),
                    session.epoch << 1 | (session.loggedIn ? 1 : 0),
                    session.lastClientOrderId,
                    HELD_BY_NOBODY);
        }
        return new NumberingState(
                sequence,
                digest,
                timeNanos,
                retainFrom,
                digest,
                table.hash(),
                table.copyOfCells(),
                new long[0],
                timelines,
                0);
    }
}
