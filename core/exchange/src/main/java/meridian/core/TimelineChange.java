package meridian.core;

import meridian.core.admin.Administration;
import meridian.core.admin.Holds;
import meridian.core.state.State;
import meridian.core.trading.Trading;
import meridian.core.wire.Input;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedDecoder;

/**
 * The record with which the sequencers begin a timeline. Nobody knows how long the venue stood still before it, or whether
 * clients have heard of later records that no longer exist.
 */
final class TimelineChange {
    /** The writer of the records that the sequencers make themselves. */
    static final int SEQUENCERS = 0;

    private final Input input;
    private final State state;
    private final Trading trading;
    private final Administration admin;
    private final TimelineStartedDecoder started;

    TimelineChange(Input input, State state, Trading trading, Administration admin) {
        this.admin = admin;
        this.input = input;
        this.state = state;
        this.trading = trading;
        started = input.bind(new TimelineStartedDecoder()::wrap);
    }

    void onSequencersRecord() {
        if (!input.isWhole(TimelineStartedDecoder.TEMPLATE_ID, TimelineStartedDecoder.witnessesEncodingOffset())) {
            state.version.noteRefused(state.venue.sequence());
        } else if (started.timelineId() != 0 && started.timelineId() != state.timelines.currentId()) {
            state.timelines.begin(started.timelineId(), started.causeRaw(), state.venue);
            onTimelineStarted();
            if (started.causeRaw() == TimelineCause.Promoted.value()
                    && input.holds(TimelineStartedDecoder.unmeasuredEncodingOffset())) {
                admin.control().onPromotion(started);
                admin.holds().closeBooks();
            }
        }
    }

    /** Venue time has been set by a majority of clocks, now or earlier. */
    void onTimeCaughtUp() {
        if (state.timelines.behindNanos() != 0) {
            state.timelines.noteCaughtUp(state.venue.nowNanos());
        }
        if (state.venue.areClocksInDoubt()) {
            admin.holds().onClocksAgree();
        }
    }

    /** Everything that ends with a timeline ends here. */
    private void onTimelineStarted() {
        admin.members().onTimelineStarted();
        state.instruments.forEach(
                id -> state.feedEnds.record(id, state.instruments.listed(id).lastFeedNumber()));
        trading.indexPrices().onTimelineStarted();
        admin.firms().onTimelineStarted();
        if (holdsBooks() && putsAccessInDoubt()) {
            admin.holds().onRecordsLost();
        }
        if (input.holds(TimelineStartedDecoder.BLOCK_LENGTH) && !state.rejectedRecords.includePresent(state.venue)) {
            allowForTheOutage();
        }
    }

    private boolean putsAccessInDoubt() {
        return started.causeRaw() == TimelineCause.Restored.value()
                || started.causeRaw() == TimelineCause.RecordsGivenUp.value()
                || (started.causeRaw() == TimelineCause.Promoted.value() && state.version.active() >= 7);
    }

    private boolean holdsBooks() {
        return state.version.finalised() >= Holds.VERSION;
    }

    private void allowForTheOutage() {
        if (started.unmeasured() == Flag.Yes && holdsBooks()) {
            admin.holds().onClocksInDoubt();
        } else if (started.unmeasured() == Flag.Yes) {
            state.timers.runOutBefore(state.venue.nowNanos());
        }
        if (state.version.finalised() < 5) {
            return;
        }
        if (started.unmeasured() == Flag.No) {
            state.timelines.noteMeasured();
        } else if (started.unmeasured() == Flag.Yes) {
            state.timelines.noteMissed(started.missedNanos());
        }
    }
}
