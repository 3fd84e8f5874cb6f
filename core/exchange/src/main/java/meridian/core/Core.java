package meridian.core;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import meridian.core.admin.Administration;
import meridian.core.rules.RuleVersions;
import meridian.core.snapshot.FrozenState;
import meridian.core.snapshot.NamedTables;
import meridian.core.snapshot.SavedColumns;
import meridian.core.snapshot.Snapshot;
import meridian.core.state.State;
import meridian.core.store.CopyMemory;
import meridian.core.store.Damage;
import meridian.core.store.Scrub;
import meridian.core.store.SpareSlabs;
import meridian.core.trading.Liquidations;
import meridian.core.trading.Margin;
import meridian.core.trading.Trading;
import meridian.core.view.ExchangeView;
import meridian.core.view.TagMemoryView;
import meridian.core.wire.Input;
import meridian.core.wire.Output;
import meridian.core.wire.Publisher;
import meridian.core.wire.Transcript;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.version.ClusterVersions;
import meridian.protocol.version.KnownVersions;
import org.agrona.DirectBuffer;

/**
 * The exchange: a function from the sequence to its outputs, as docs/rules.md defines it. It belongs to one thread.
 *
 * <p>No record can make it throw, except one that needs rules or a cluster version which this binary lacks. After that or a
 * {@link DamagedStateException} it is good only for evidence.
 */
public final class Core extends ExchangeView implements RecordHandler {
    /** The leader ticks as often, so nothing takes notice of a shorter gap between records. */
    private static final long SHORTEST_OUTAGE_NANOS = 100_000_000;

    private final State state;
    private final Transcript transcript = new Transcript();
    private final Publisher publisher;
    private final Input input;
    private final Trading trading;
    private final Administration admin;
    private final Requests requests;
    private final NodeRecords nodeRecords;
    private final TimelineChange timelineChange;
    private final NavigableSet<Long> toReject = new TreeSet<>();
    private long nextToReject;
    private MisplacedSwitch misplacedSwitch;

    public Core(OutputHandler handler) {
        this(KnownVersions.ALL, handler);
    }

    /** Behaves as a binary with those versions would, which lets a test run two releases side by side. */
    public Core(ClusterVersions known, OutputHandler handler) {
        this(new State(known), 0, handler);
    }

    private Core(State state, long chainValue, OutputHandler handler) {
        this(state, new Margin(state), new Publisher(state.version.known(), chainValue, handler));
    }

    private Core(State state, Margin margin, Publisher publisher) {
        super(state, margin);
        Output output = new Output(state, transcript);
        this.state = state;
        this.publisher = publisher;
        this.input = new Input(state.version);
        this.trading = Trading.of(state, margin, output);
        this.admin = Administration.of(state, margin, trading, output);
        this.requests = new Requests(input, state, trading, admin, output.responses());
        this.nodeRecords = new NodeRecords(input, state, admin, trading);
        this.timelineChange = new TimelineChange(input, state, trading, admin);
    }

    public static int newestRules() {
        return RuleVersions.newest();
    }

    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        apply(sequence, timeNanos, kind, writerId, payload, offset, length);
        publish(ChainListener.NOBODY);
    }

    /**
     * The first half of {@link #onRecord}. The state and the views are then up to date, but the outputs and the chain have yet to be published.
     * It checks fewer seals, so its output must be certified before anybody hears it. */
    public void decide(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        state.store.trust();
        try {
            apply(sequence, timeNanos, kind, writerId, payload, offset, length);
        } finally {
            state.store.stopTrusting();
        }
    }

    private void apply(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        state.venue.beginRecord(sequence, timeNanos);
        long gapNanos = timeNanos - state.venue.lastTimeNanos();
        if (gapNanos > SHORTEST_OUTAGE_NANOS) {
            onTimePassed(gapNanos, timeNanos);
        }
        input.load(kind, writerId, payload, offset, length);
        input.begin(transcript, sequence, timeNanos);
        if (sequence == nextToReject) {
            passOver(kind, writerId);
            trading.isolated().afterRecord();
        } else {
            dispatch(kind, writerId);
            if (state.attached.areAnyUnclaimed() && (kind == RecordKind.REQUEST || kind == RecordKind.LOGIN)) {
                trading.attachments().afterRecordOf(writerId);
            }
            if (state.looseEnds.take()) {
                trading.followUps().afterRecord();
                trading.protection().afterRecord();
                trading.isolated().afterRecord();
            }
        }
        if (misplacedSwitch != null) {
            misplacedSwitch.afterRecord();
        }
        trading.cover().afterRecord();
        state.footprint.countHoldings();
        state.venue.finishRecord();
        state.touched.afterRecord();
        transcript.endRecord(stateHash());
    }

    private void onTimePassed(long gapNanos, long timeNanos) {
        state.nodes.onTimePassed(gapNanos);
        state.storage.onTimePassed(gapNanos);
        state.riskWatch.onTimePassed(gapNanos);
        state.auctions.onTimePassed(gapNanos);
        recentStarts().onTimePassed(gapNanos, timeNanos);
    }

    private void dispatch(RecordKind kind, int writerId) {
        switch (kind) {
            case REQUEST -> requests.onRequest(writerId);
            case LOGIN -> nodeRecords.onLogin(writerId);
            case LOGOUT -> nodeRecords.onLogout(writerId);
            case SERVICE -> onService(writerId);
            case TICK -> onTick();
        }
    }

    private void onTick() {
        if (input.length() == 0) {
            timelineChange.onTimeCaughtUp();
        }
        trading.onTick();
    }

    /**
     * When this later record comes, only its time passes, and a request gets its outcome. One on which the sequencers have acted does
     * as much as keeps the core in step with them, and leaves all orders alone.
     */
    public void reject(long sequence) {
        toReject.add(sequence);
        nextToReject = Objects.requireNonNullElse(toReject.higher(sequence()), 0L);
    }

    private void passOver(RecordKind kind, int writerId) {
        state.rejectedRecords.add(nextToReject);
        nextToReject = Objects.requireNonNullElse(toReject.higher(nextToReject), 0L);
        if (kind == RecordKind.REQUEST) {
            requests.rejectUnread(writerId);
        } else if (bindsTheSequencers(kind, writerId) && canReject(kind, writerId, state.version.active())) {
            dispatch(kind, writerId);
        } else if (kind == RecordKind.SERVICE) {
            nodeRecords.onRejectedService(writerId);
        } else if (kind == RecordKind.TICK) {
            trading.liquidations().onRejected(Liquidations.ROLL_CALL);
        }
    }

    public static boolean canReject(RecordKind kind, int writerId, int clusterVersion) {
        return clusterVersion >= 5 || !bindsTheSequencers(kind, writerId);
    }

    private static boolean bindsTheSequencers(RecordKind kind, int writerId) {
        return switch (kind) {
            case REQUEST, TICK -> false;
            case SERVICE -> writerId == TimelineChange.SEQUENCERS;
            case LOGIN, LOGOUT -> true;
        };
    }

    private void onService(int writerId) {
        if (writerId == TimelineChange.SEQUENCERS) {
            timelineChange.onSequencersRecord();
        } else {
            nodeRecords.onService(writerId);
        }
    }

    /** The second half of {@link #onRecord}, for all the records that have been decided and not handed over. */
    public void publish(ChainListener listener) {
        publisher.publish(transcript, listener);
    }

    /** Moves those records to a transcript that is new or has been published, so that another thread can publish them. */
    public void handOver(Transcript empty) {
        transcript.moveTo(empty);
    }

    /** For any one thread at a time, even while the core decides. Transcripts must come in the order in which they were handed over. */
    public Publisher publisher() {
        return publisher;
    }

    /** The size of all the input and output of this copy so far, with 16 bytes or more added for each message. */
    public long transcribedBytes() {
        return transcript.encodedBytes();
    }

    /** Returns a faster way in for many records at a time. The handler must pass each on to this core. */
    public ReadAhead readingAhead(RecordHandler handler) {
        return new ReadAhead(state, handler);
    }

    /** Whether it would like to {@link #orderSlabs}, so that growing need not wait for fresh memory. */
    public boolean wantsSpareSlabs() {
        return state.store.spares.areLow();
    }

    /** It is optional, and changes no result. */
    public SpareSlabs.Delivery orderSlabs() {
        return state.store.spares.order();
    }

    public void receive(SpareSlabs.Delivery delivery) {
        state.store.spares.receive(delivery);
    }

    /** Whether a book has follow-up work. A rollback's is left to ticks, since version 3 would refuse a {@code Proceed} that came late. */
    public boolean wantsToProceed() {
        return !state.version.isRollingBack() && trading.followUps().isAnyDue();
    }

    /** The number of the last record applied, or 0. */
    public long sequence() {
        return state.venue.lastSequence();
    }

    public long timeNanos() {
        return state.venue.lastTimeNanos();
    }

    /** Covers logical content only, so it is the same however the state was reached or laid out. */
    public long stateHash() {
        return state.store.hash();
    }

    /** Covers every record that has been published, with its outputs and the state hash after it. */
    public long chain() {
        return publisher.chain();
    }

    /** Checks the next few records for damage, and starts again after {@link #records()} of them. */
    public void scrub(int records) {
        state.store.scrub(records);
    }

    /** The same in parts, of which another thread can do the long one. */
    public Scrub newScrub() {
        return new Scrub(state.store);
    }

    public long records() {
        return state.store.rows();
    }

    /** The memory that the state lies in. Freed rows are used again, so it only grows, and differs between copies. */
    public long stateBytes() {
        return state.store.spares.takenBytes();
    }

    /** The most memory that the state can have taken, by the rules' reckoning. It is the same in every copy. */
    public long footprintBytes() {
        return state.footprint.bytes();
    }

    /** The most that the footprint may come to, given the smallest heap that a replica has announced. */
    public long roomBytes() {
        return state.footprint.room();
    }

    /** The heap with which the venue, as it is now, could be filled to its capacity for orders. */
    public long heapNeededBytes() {
        return state.footprint.heapNeededBytes();
    }

    public TagMemoryView tagMemory() {
        return TagMemoryView.of(state);
    }

    /** How many accounts and positions this copy has looked at to work out margins, the cover and the largest holders. */
    public long visits() {
        return state.visits + state.positions.holders.visits();
    }

    /** What this copy has seen since it was made or loaded. */
    public RecentStarts recentStarts() {
        return nodeRecords.recentStarts;
    }

    /** Checks every record and recomputes the state hash. It takes as long as a snapshot. */
    public void verify() {
        state.store.verify();
    }

    /** Equal states give equal bytes. If this throws, what was written is no snapshot and will not load. */
    public void writeSnapshot(OutputStream out) throws IOException {
        state.store.scrub(Math.toIntExact(records())); // A damaged row may since have been freed.
        Snapshot.write(state.store, savedColumns(), chain(), out);
    }

    /** Takes a few milliseconds, however large the state. Trading is a little slower until the result is written or closed. */
    public FrozenState freeze() {
        return freeze(new CopyMemory());
    }

    public FrozenState freeze(CopyMemory memory) {
        return new FrozenState(state.store, savedColumns(), chain(), memory);
    }

    private SavedColumns savedColumns() {
        return state.version.savedColumns(state.version.active());
    }

    /**
     * Reads exactly the bytes that were written.
     *
     * @throws IOException if they are cut short, damaged, of an unknown format or do not add up to their hash
     */
    public static Core readSnapshot(InputStream in, OutputHandler handler) throws IOException {
        return readSnapshot(KnownVersions.ALL, in, handler);
    }

    /** The same for a binary with those versions. */
    public static Core readSnapshot(ClusterVersions known, InputStream in, OutputHandler handler) throws IOException {
        State state = new State(known);
        return restored(state, Snapshot.read(state.store, known, in), handler);
    }

    /** For a migration: the source has every table and column of the first cluster version. */
    public static Core of(NamedTables.Source tables, long chainValue, OutputHandler handler) {
        State state = new State();
        NamedTables.read(state.store, new SavedColumns(state.version.known(), ClusterVersions.FIRST), tables);
        return restored(state, chainValue, handler);
    }

    /** Hands over what a snapshot would hold, secrets included. */
    public void writeTables(NamedTables.Sink tables) {
        NamedTables.write(state.store, savedColumns(), tables);
    }

    private static Core restored(State state, long chainValue, OutputHandler handler) {
        Core core = new Core(state, chainValue, handler);
        core.trading.cover().examineAll();
        state.listeners.linkAll();
        core.recentStarts().findHolders();
        core.recentStarts().onTimePassed(Long.MAX_VALUE, core.timeNanos());
        return core;
    }

    /** One line for each record, as {@code table key: field=value ...}, in an order that depends only on content. */
    public void dump(Consumer<String> lines) {
        state.store.dump(lines);
    }

    /** Switches every book now, unasked by the sequence. It is for rehearsing rules on a copy, which then diverges. */
    public void forceRules(int version) {
        admin.ruleSwitch().switchAllTo(RuleVersions.get(version));
    }

    /** Fault injection: changes some field behind the hash's back, and says which. */
    public String corrupt(long seed) {
        return Damage.anywhere(state.store, seed);
    }

    /** Fault injection in one table: balance, position, order, session, account, instrument and so on. */
    public String corrupt(String table, long seed) {
        return Damage.within(state.store, table, seed);
    }

    /** Fault injection in one field, named as in a {@link #dump}: for instance "balance 7/1" and "holds". */
    public String corrupt(String record, String field) {
        return Damage.at(state.store, record, field);
    }

    /** Fault injection: the next switch happens one record late (1) or early (-1). See {@link #needsForesight}. */
    public void misplaceNextSwitch(int by) {
        misplacedSwitch = new MisplacedSwitch(admin.ruleSwitch(), new Input(state.version), by);
    }

    /** While this holds, the caller must pass record N + 1 to {@link #foresee} before it applies record N. */
    public boolean needsForesight() {
        return misplacedSwitch != null && misplacedSwitch.needsForesight();
    }

    public void foresee(RecordKind kind, int writerId, DirectBuffer payload, int offset, int length) {
        if (needsForesight()) {
            misplacedSwitch.foresee(kind, writerId, payload, offset, length);
        }
    }
}
