package meridian.core.trading;

import meridian.core.state.FollowUpTurns;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.State;
import meridian.core.state.StopQueues;
import meridian.core.state.Venue;

/** Does the books' follow-up work in bounded pieces, and in turn, so that other requests come between them. */
public final class FollowUps {
    static final int WORK_OF_A_CANCEL = 1;
    static final int WORK_OF_A_MEETING = 10;

    private static final int WORK_PER_STEP = 1_000;
    private static final int WORK_PER_ROUND = 5_000;

    /** About twice what the work takes, output included. That bounds its share of the core and of all that reads its output, however many witnesses ask. */
    private static final long NANOS_PER_WORK = 400;

    private static final long AHEAD_FOR_A_ROUND_NANOS = 2_000_000;
    private static final long AHEAD_FOR_A_FIRST_STEP_NANOS = 10_000_000;

    private final Venue venue;
    private final StopQueues stopQueues;
    private final Instruments instruments;
    private final FollowUpTurns turns;
    private final Attachments attachments;
    private final FollowUp[] kinds;

    /** @param kinds the most urgent first */
    FollowUps(State state, Attachments attachments, FollowUp... kinds) {
        this.attachments = attachments;
        this.venue = state.venue;
        this.instruments = state.instruments;
        this.stopQueues = state.stopQueues;
        this.turns = state.followUpTurns;
        this.kinds = kinds.clone();
    }

    public boolean isAnyDue() {
        return nextBusy(1) != 0;
    }

    public void onProceed() {
        if (turns.pacedNanos() - venue.nowNanos() < AHEAD_FOR_A_ROUND_NANOS) {
            round();
        }
        leaveTheRest();
    }

    /** For the end of each record, so that a few stops are released before anybody can act on the price that triggered them. */
    public void afterRecord() {
        attachments.review();
        int book = stopQueues.takeNewlyTriggered();
        if (book != 0 && turns.pacedNanos() - venue.nowNanos() < AHEAD_FOR_A_FIRST_STEP_NANOS) {
            step(instruments.listed(book));
            leaveTheRest();
        }
    }

    /** For a record that has had its round or its step. */
    void leaveTheRest() {
        attachments.review();
        stopQueues.takeNewlyTriggered();
    }

    void round() {
        for (int work = 0, book; work < WORK_PER_ROUND && (book = nextInTurn()) != 0; ) {
            turns.setLastTurn(book);
            work += step(instruments.listed(book));
        }
    }

    /** Returns its work. */
    private int step(Instrument book) {
        int work = 0;
        for (FollowUp kind; work < WORK_PER_STEP && (kind = firstDue(book)) != null; ) {
            work += kind.doNext(book);
            work += attachments.review();
        }
        if (work > 0) {
            turns.setPacedNanos(Math.max(turns.pacedNanos(), venue.nowNanos()) + work * NANOS_PER_WORK);
        }
        return work;
    }

    private FollowUp firstDue(Instrument book) {
        for (FollowUp kind : kinds) {
            if (kind.isDue(book)) {
                return kind;
            }
        }
        return null;
    }

    private int nextInTurn() {
        int book = nextBusy(turns.lastTurn() + 1);
        return book != 0 ? book : nextBusy(1);
    }

    private int nextBusy(int fromBook) {
        int lowest = 0;
        for (FollowUp kind : kinds) {
            int book = kind.nextDue(fromBook);
            lowest = book != 0 && (lowest == 0 || book < lowest) ? book : lowest;
        }
        return lowest;
    }
}
