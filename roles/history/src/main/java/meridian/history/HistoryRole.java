package meridian.history;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.history.rows.RecordOutput;
import meridian.history.rows.StateRows;
import meridian.history.sql.Database;
import meridian.history.sql.Progress;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.DatabaseFile;
import meridian.platform.net.Network;
import meridian.replica.Mailbox;
import meridian.replica.peer.PeerClient;
import meridian.replica.poison.RecordGate;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;
import meridian.stream.block.Timelines;
import meridian.stream.net.Feeder;
import meridian.stream.net.Source;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The history role: runs a core of its own over the stream, no faster than its database takes the rows. No other node waits for it,
 * and it keeps nothing but the database, so after any trouble it starts again from where that ends. See docs/history.md.
 */
public final class HistoryRole implements Duty {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryRole.class);
    private static final int MOST_WAITING_ROWS = 1_000_000;
    private static final int RECORDS_PER_CYCLE = 4_096;
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long READY_LAG_SECONDS = 10;

    private final Node node;
    private final Feeder relays;

    /** Links of their own, since word of the head would wait behind the blocks that wait for a checkpoint near it. */
    private final Feeder heads;

    private final Mailbox mailbox;
    private final PeerClient peers;
    private final Checkpoints checkpoints = new Checkpoints();
    private final WitnessSurvey survey;
    private final CoreSource cores;
    private final DatabaseThread database;
    private final RecordCursor records = new RecordCursor();

    /** Poisoned records, which the core is to pass over. One that throws is tried as such, and the next checkpoint shows if it was. */
    private final Set<Long> rejected = new HashSet<>();

    private final VenueTime venueTime;
    private final long startedNanos;
    private volatile Timelines timelines = Timelines.NONE;
    private volatile Optional<String> trouble = Optional.empty();

    // At most one of these two is not null.
    private CompletableFuture<CertifiedReplay> starting;
    private CertifiedReplay replay;
    private long nextStartNanos;

    private HistoryRole(Node node, Network network, Database target, Optional<Duration> retention) {
        this.node = node;
        List<InetSocketAddress> addresses = node.site().nodes(NodeRole.RELAY).stream()
                .map(NodeConfig::peerAddress)
                .toList();
        relays = new Feeder(node.clock(), network, addresses, Source::isConfirmed);
        heads = new Feeder(node.clock(), network, addresses, Source::isConfirmed);
        mailbox = new Mailbox(network);
        peers = new PeerClient(network, node.clock());
        survey = new WitnessSurvey(node, peers, checkpoints);
        cores = new CoreSource(node, peers, mailbox, stamp -> stamp.isForeignTo(timelines));
        database = new DatabaseThread(node, target, retention, network::wakeUp);
        startedNanos = node.clock().nanoTime();
        venueTime = new VenueTime(heads, startedNanos);
        nextStartNanos = startedNanos;
    }

    /** @param file its {@link DatabaseFile} */
    public static void start(Node node, Path file) {
        Database target = Database.of(DatabaseFile.read(file));
        Optional<Duration> retention = DatabaseFile.retention(file);
        Network network = node.newNetwork();
        HistoryRole role = new HistoryRole(node, network, target, retention);
        node.admin().gauge("history_lag_seconds", "How old the last record in the database is", role::lagSeconds);
        node.admin().readiness("history", role::whyNotReady);
        node.run("history", network, role);
    }

    @Override
    public int doWork(long nowNanos) {
        int work = mailbox.poll();
        peers.expire(nowNanos);
        followTimelines(nowNanos);
        venueTime.poll(nowNanos);
        survey.poll(nowNanos, heads.head(nowNanos), timelines);
        try {
            work += replay == null ? start(nowNanos) : follow(nowNanos);
        } catch (RuntimeException e) {
            giveUpCore(e instanceof CompletionException ? e.getCause() : e, nowNanos);
        }
        relays.follow(replay == null ? 1 : replay.sequence() + 1, replay != null, nowNanos);
        return work;
    }

    @Override
    public long idleNanos() {
        return TimeUnit.MILLISECONDS.toNanos(50);
    }

    @Override
    public void close() {
        relays.close();
        heads.close();
        database.close();
    }

    private void followTimelines(long nowNanos) {
        Timelines venue = heads.currentTimelines(nowNanos);
        if (venue == null || venue.currentId() == timelines.currentId() || starting != null) {
            return;
        }
        long reached = replay == null ? 0 : Math.max(replay.sequence(), database.sequence());
        if (venue.idAt(reached) != timelines.idAt(reached)) {
            replay = null;
        }
        timelines = venue;
        venueTime.onNewTimeline();
        checkpoints.keepOnlyThoseOf(venue);
    }

    private int start(long nowNanos) {
        long oldestRecord = relays.firstAvailable(1, nowNanos);
        boolean knowsTheStream =
                oldestRecord != Long.MAX_VALUE && !timelines.isEmpty() && relays.currentTimelines(nowNanos) != null;
        if (starting == null && knowsTheStream && nowNanos - nextStartNanos >= 0) {
            System.gc(); // The last core's state may lie outside the heap, where nothing else would free it.
            starting = database.progress()
                    .thenComposeAsync(
                            progress ->
                                    progress.isPresent() ? resume(progress.get(), oldestRecord) : begin(oldestRecord),
                            mailbox);
        } else if (starting != null && starting.isDone()) {
            replay = starting.join();
            starting = null;
            trouble = Optional.empty();
            LOG.info("following from {}, for a database that ends at {}", replay.sequence(), database.sequence());
            return 1;
        }
        return 0;
    }

    private CompletableFuture<CertifiedReplay> resume(Progress progress, long oldestRecord) {
        long shared = progress.sharedThrough(timelines);
        if (shared < progress.sequence()) {
            database.markAbandoned(progress, shared);
            throw progress.abandoned(shared);
        }
        RecordOutput output = new RecordOutput();
        return cores.toContinue(progress, oldestRecord, output)
                .thenApply(core -> replayOf(core, output, progress.sequence()));
    }

    private CompletableFuture<CertifiedReplay> begin(long oldestRecord) {
        RecordOutput output = new RecordOutput();
        return cores.toBegin(oldestRecord, timelines.all().get(0).firstSequence(), output)
                .thenApplyAsync(
                        core -> {
                            database.append(StateRows.opening(core)); // A snapshot is certified before it is offered.
                            return replayOf(core, output, core.sequence());
                        },
                        mailbox);
    }

    private CertifiedReplay replayOf(Core core, RecordOutput output, long after) {
        RecordGate gate = new RecordGate(core, new TreeSet<>(rejected), rejected, sequence -> timelines.idAt(sequence));
        return new CertifiedReplay(
                core, output, after, gate, checkpoints, CertifiedReplay.Limits.USUAL, database::append);
    }

    private int follow(long nowNanos) {
        database.checkAppended();
        checkpoints.dropThrough(database.sequence());
        int applied = 0;
        while (applied < RECORDS_PER_CYCLE && database.waitingRows() < MOST_WAITING_ROWS) {
            int taken = replay.take(RECORDS_PER_CYCLE, (next, room, handler) -> {
                Block block = relays.blockAt(next, nowNanos);
                return block == null ? 0 : records.open(block, next).deliver(handler, room);
            });
            if (taken == 0) {
                break;
            }
            applied += taken;
        }
        if (replay.mustBeRepeated()) {
            LOG.info(
                    "the records up to {} are certified, and will be replayed again for their rows", replay.sequence());
            replay = null;
        } else if (applied == 0) {
            requireNextRecord(nowNanos);
        }
        return applied;
    }

    private void requireNextRecord(long nowNanos) {
        long oldestRecord = heads.firstAvailable(1, nowNanos);
        if (oldestRecord != Long.MAX_VALUE && oldestRecord > replay.sequence() + 1) {
            CoreSource.requireRecordsAfter(database.sequence(), oldestRecord);
            throw new HistoryException("the stream has left its snapshot behind, so it takes a later one");
        }
    }

    private void giveUpCore(Throwable cause, long nowNanos) {
        replay = null;
        starting = null;
        nextStartNanos = nowNanos + RETRY_NANOS;
        if (cause instanceof CertifiedReplay.RecordFailure failure) {
            rejected.add(failure.sequence);
        } else {
            rejected.clear();
        }
        Optional<String> reason = Optional.of(Objects.toString(cause.getMessage(), cause.toString()));
        if (!reason.equals(trouble)) {
            node.admin().event("history_interrupted", 0, reason.get());
            if (!(cause instanceof HistoryException) || cause.getCause() != null) {
                LOG.error("the replay has failed", cause);
            }
        }
        trouble = reason;
    }

    private long lagSeconds() {
        long nowNanos = node.clock().nanoTime();
        OptionalLong venueNanos = venueTime.at(nowNanos);
        long lagNanos = venueNanos.isEmpty() || database.timeNanos() == 0
                ? nowNanos - startedNanos
                : venueNanos.getAsLong() - database.timeNanos();
        return Math.max(0, TimeUnit.NANOSECONDS.toSeconds(lagNanos));
    }

    private Optional<String> whyNotReady() {
        if (database.timeNanos() == 0) {
            return trouble.or(() -> Optional.of("it has written nothing yet"));
        }
        if (venueTime.at(node.clock().nanoTime()).isEmpty()) {
            return trouble.or(() -> Optional.of("it has not seen the venue's newest record"));
        }
        return trouble.or(() -> Optional.of(lagSeconds())
                .filter(lag -> lag > READY_LAG_SECONDS)
                .map(lag -> "the database is " + lag + " s behind"));
    }
}
