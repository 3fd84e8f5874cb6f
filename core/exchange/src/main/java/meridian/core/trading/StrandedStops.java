package meridian.core.trading;

import meridian.core.state.Instrument;
import meridian.core.state.State;
import meridian.core.state.StopQueues;
import meridian.core.state.Stops;
import meridian.core.state.Version;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.InstrumentStatus;

/** Cancels the waiting orders that will never be released, because their book is delisted or the venue is rolling back. */
final class StrandedStops implements FollowUp {
    private final State state;
    private final Stops stops;
    private final StopQueues queues;
    private final Version version;
    private final Cancels cancels;

    StrandedStops(State state, Cancels cancels) {
        this.state = state;
        this.stops = state.stops;
        this.queues = state.stopQueues;
        this.version = state.version;
        this.cancels = cancels;
    }

    @Override
    public int nextDue(int fromBook) {
        int book = queues.nextWithWaiting(fromBook);
        if (book == 0 || version.isRollingBack()) {
            return book;
        }
        for (int delisted; book != 0; book = queues.nextWithWaiting(delisted)) {
            delisted = state.instruments.next(InstrumentStatus.Delisted, book);
            if (delisted == 0 || delisted == book) {
                return delisted;
            }
        }
        return 0;
    }

    @Override
    public int doNext(Instrument book) {
        boolean delisted = book.status() == InstrumentStatus.Delisted;
        cancels.cancel(stops.nextOrder(book.id()), delisted ? CancelReason.Delisted : CancelReason.RulesChanged);
        return FollowUps.WORK_OF_A_CANCEL;
    }
}
