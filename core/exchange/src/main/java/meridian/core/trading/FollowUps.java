package meridian.core.trading;

import meridian.core.state.FollowUpTurns;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.State;
import meridian.core.state.Venue;

/** Does the books' follow-up work in bounded pieces, and in turn, so that other requests come between them. */
public final class FollowUps {
    /** However many witnesses ask, rounds come no closer than this. That bounds their share of the core, and of all that reads its output. */
    private static final long PROCEED_INTERVAL_NANOS = 2_000_000;

    static final int WORK_OF_A_CANCEL = 1;
    static final int WORK_OF_A_MEETING = 10;

    private static final int WORK_PER_STEP = 1_000;
    private static final int WORK_PER_ROUND = 5_000;

    private final Venue venue;
    private final Instruments instruments;
    private final FollowUpTurns turns;
    private final FollowUp[] kinds;

    /** @param kinds the most urgent first */
    FollowUps(State state, FollowUp... kinds) {
        this.venue = state.venue;
        this.instruments = state.instruments;
        this.turns = state.followUpTurns;
        this.kinds = kinds.clone();
    }

    public boolean isAnyDue() {
        return nextBusy(1) != 0;
    }

    public void onProceed() {
        if (venue.nowNanos() - turns.lastProceedingNanos() >= PROCEED_INTERVAL_NANOS && isAnyDue()) {
            turns.setLastProceedingNanos(venue.nowNanos());
            round();
        }
    }

    void round() {
        for (int work = 0, book; work < WORK_PER_ROUND && (book = nextInTurn()) != 0; ) {
            turns.setLastTurn(book);
            work += step(instruments.listed(book));
        }
    }

    /** Returns its work. */
    int step(Instrument book) {
        int work = 0;
        for (FollowUp kind; work < WORK_PER_STEP && (kind = firstDue(book)) != null; ) {
            work += kind.doNext(book);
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
