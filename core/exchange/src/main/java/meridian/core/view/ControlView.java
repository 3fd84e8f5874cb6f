package meridian.core.view;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.core.state.Account;
import meridian.core.state.Fences;
import meridian.core.state.Instruments;
import meridian.core.state.Nodes;
import meridian.core.state.RejectedRecords;
import meridian.core.state.RequestEnds;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Storage;
import meridian.core.state.Timelines;
import meridian.core.state.Venue;
import meridian.core.state.Version;
import meridian.protocol.StreamHistory;
import meridian.protocol.TimelineName;

/** What the sequence has said about the cluster so far. It follows the state. */
public final class ControlView {
    private final State state;
    private final Venue venue;
    private final Version version;
    private final Nodes nodes;
    private final Fences fences;
    private final Timelines timelines;
    private final RejectedRecords rejectedRecords;
    private final Storage storage;
    private final Instruments instruments;

    ControlView(State state) {
        this.state = state;
        this.venue = state.venue;
        this.version = state.version;
        this.nodes = state.nodes;
        this.fences = state.fences;
        this.timelines = state.timelines;
        this.rejectedRecords = state.rejectedRecords;
        this.storage = state.storage;
        this.instruments = state.instruments;
    }

    /** The lowest 100 accounts that can trade, and whose protection or timer a rollback would end. Only one to version 3 does. */
    public List<Integer> guardedAccounts() {
        if (version.active() != 4 || version.finalised() != 3) {
            return List.of();
        }
        IntStream.Builder guarded = IntStream.builder();
        Session session = new Session(state.sessions);
        Account account = new Account(state.accounts);
        state.protections.forEach(guarded);
        state.timers.forEach(id -> guarded.add(session.moveTo(id).account()));
        return guarded.build()
                .filter(id -> !account.moveTo(id).isBlocked())
                .sorted()
                .distinct()
                .limit(100)
                .boxed()
                .toList();
    }

    /** Whether activating that version, which counts more memory for the same state, would keep traders from placing orders. */
    public boolean isTooFullForVersionFive() {
        return version.active() == 4 && !state.footprint.fitsVersionFive();
    }

    /** Whether there has been a Genesis. */
    public boolean started() {
        return venue.checked().started();
    }

    /** The ID of the present timeline, or 0 before the first. */
    public long timelineId() {
        return timelines.currentId();
    }

    /** Every timeline of this history, oldest first. */
    public List<TimelineView> timelines() {
        return IntStream.rangeClosed(1, timelines.current())
                .mapToObj(number -> new TimelineView(
                        number,
                        timelines.id(number),
                        timelines.cause(number),
                        timelines.firstSequence(number),
                        timelines.startedNanos(number)))
                .toList();
    }

    /** Unlike the time of its first record, this includes any outage that venue time had missed. */
    public long startedByTheClocksNanos(TimelineView timeline) {
        return timelines.startedByTheClocksNanos(timeline.number());
    }

    public boolean followsALoss(TimelineView timeline) {
        return timelines.followsALoss(timeline.number());
    }

    public List<RequestEnds.End> requestEnds(int sessionId) {
        return state.requestEnds.of(sessionId);
    }

    /** The numbers of the records that were rejected unapplied, ascending. */
    public long[] rejectedRecords() {
        return rejectedRecords.all();
    }

    public VersionView version() {
        return new VersionView(
                version.active(),
                version.finalised(),
                version.changedAt(),
                version.refusedRecords(),
                version.lastRefusedRecord());
    }

    public StreamHistory responseHistory(int sessionId) {
        boolean exists = state.logins.exists(sessionId);
        return new StreamHistory(
                TimelineName.of(timelineId()),
                exists ? state.logins.firstSent(sessionId) : 0,
                exists ? state.logins.firstInDoubt(sessionId) : StreamHistory.NO_DOUBT,
                state.responseEnds.of(sessionId));
    }

    /** Subscriptions are not sequenced, so any part of a feed may have been sent. */
    public StreamHistory feedHistory(int instrumentId) {
        long firstInDoubt = IntStream.rangeClosed(1, timelines.current())
                .filter(timelines::followsALoss)
                .mapToLong(number -> state.feedEnds.before(number, instrumentId) + 1)
                .findFirst()
                .orElse(StreamHistory.NO_DOUBT);
        return new StreamHistory(TimelineName.of(timelineId()), 0, firstInDoubt, state.feedEnds.of(instrumentId));
    }

    /** The version that new listings take. */
    public int rules() {
        return venue.checked().rules();
    }

    /** The newest version that any book or a new listing has. A binary that lacks it cannot load the state. */
    public int rulesInUse() {
        int[] newest = {rules()};
        instruments.forEach(id ->
                newest[0] = Math.max(newest[0], instruments.listed(id).rules().version()));
        return newest[0];
    }

    /** Node IDs, ascending. */
    public int[] witnesses() {
        return nodes.witnesses();
    }

    public long witnessesChangedAt() {
        return venue.checked().witnessesChangedAt();
    }

    /** For the caller that has just applied a record, which has checked the row. */
    public boolean witnessesJustChanged() {
        return venue.witnessesChangedAt() == venue.lastSequence();
    }

    /** For the same caller. */
    public boolean isAtMarker() {
        return venue.lastMarker() == venue.lastSequence();
    }

    public long lastMarker() {
        return venue.checked().lastMarker();
    }

    public long lastMarkerTimeNanos() {
        return venue.checked().lastMarkerTimeNanos();
    }

    /** The number of the last accepted Activate, or 0. */
    public long lastSwitchSequence() {
        return venue.checked().lastSwitchSequence();
    }

    public int lastSwitchRules() {
        return venue.checked().lastSwitchRules();
    }

    /** Is null for a node that has never said that it is alive. */
    public NodeView node(int id) {
        if (!nodes.hasAnnounced(id)) {
            return null;
        }
        return new NodeView(
                id,
                nodes.incarnation(id),
                nodes.lastAliveNanos(id),
                nodes.oldestRules(id),
                nodes.newestRules(id),
                nodes.isLive(id, venue.checked().lastTimeNanos()));
    }

    /** The latest few, oldest first. */
    public List<FenceView> fences() {
        long count = venue.checked().fenceCount();
        List<FenceView> latest = new ArrayList<>();
        for (long number = Math.max(1, count - Fences.KEPT + 1); number <= count; number++) {
            int fence = fences.find(number);
            latest.add(new FenceView(
                    fences.node(fence),
                    fences.firstDivergentSequence(fence),
                    fences.sequence(fence),
                    fences.timeNanos(fence)));
        }
        return latest;
    }

    /** As of the record that is being applied, or else the last. */
    public StorageView storage() {
        return new StorageView(
                storage.runningNanos(venue.nowNanos()) / 1_000_000_000,
                storage.retentionSeconds(),
                storage.diskLevel());
    }
}
