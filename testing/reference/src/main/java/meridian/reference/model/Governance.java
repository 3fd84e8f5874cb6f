package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import meridian.protocol.sbe.ActivateDecoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.DiskReportDecoder;
import meridian.protocol.sbe.FinaliseVersionDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.GenesisDecoder;
import meridian.protocol.sbe.MoveWitnessesDecoder;
import meridian.protocol.sbe.NodeAliveDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetVersionDecoder;
import meridian.protocol.sbe.SetWitnessDecoder;

/** The venue's own nodes, its witnesses and its rule versions (sections 9 and 10). */
final class Governance {
    static final int FIRST_VERSION = 3;

    private static final int NEWEST_VERSION = 7;
    private static final int NEWEST_RULES = 2;
    private static final int MAX_WITNESSES = 5;
    private static final long LIVE_NANOS = 5 * Numbers.SECOND;

    private final Venue venue;
    private final Outputs outputs;
    private final Cancelling cancelling;
    private final TreeMap<Integer, Announcement> nodes = new TreeMap<>();
    private final Rollback rollback;

    private record Announcement(
            int nodeId, long runningNanos, int oldestRules, int newestRules, int heapMegabytes, int newestVersion) {}

    Governance(Venue venue, Outputs outputs, Cancelling cancelling, Rollback rollback) {
        this.rollback = rollback;
        this.venue = venue;
        this.outputs = outputs;
        this.cancelling = cancelling;
    }

    void genesis(GenesisDecoder genesis) {
        if (venue.rules != 0 || genesis.rules() == 0) {
            return;
        }
        moveTo(Math.max(genesis.clusterVersion(), FIRST_VERSION));
        venue.finalVersion = venue.version;
        venue.rules = known(genesis.rules());
        venue.sessions.put(1, new Session(1, SessionKind.Operator, null, false, 0, 1, 0));
        venue.memory.apply(next -> next.highestSessionId = 1);
        venue.sessions.get(1).setCredential(genesis::credential);
        replaceWitnesses(genesis::witnesses);
    }

    /** With those IDs that are in range, if there are any. */
    void replaceWitnesses(IntUnaryOperator inPlace) {
        List<Integer> named = IntStream.range(0, MAX_WITNESSES)
                .map(inPlace)
                .filter(id -> between(id, 1, Numbers.MAX_SMALL_ID))
                .boxed()
                .toList();
        if (!named.isEmpty()) {
            venue.witnesses.clear();
            venue.witnesses.addAll(named);
        }
    }

    void moveWitnesses(MoveWitnessesDecoder move) {
        if (venue.version < 6) {
            return;
        }
        Set<Integer> live = new HashSet<>();
        Set<Integer> silent = new HashSet<>();
        for (int place = 0; place < MAX_WITNESSES; place++) {
            int id = move.witnesses(place);
            Announcement last = nodes.get(id);
            if (last != null && venue.runningNanos - last.runningNanos <= LIVE_NANOS) {
                live.add(id);
            } else if (between(id, 1, Numbers.MAX_SMALL_ID)) {
                silent.add(id);
            }
        }
        venue.count(live.size() > silent.size() ? Case.WITNESSES_MOVED : Case.WITNESSES_STAYED);
        if (live.size() > silent.size()) {
            replaceWitnesses(move::witnesses);
        }
    }

    void onGapBetweenRecords(long nanos) {
        venue.runningNanos += nanos > Numbers.SECOND ? 0 : nanos;
    }

    void nodeAlive(int nodeId, NodeAliveDecoder alive) {
        nodes.put(
                nodeId,
                new Announcement(
                        nodeId,
                        venue.runningNanos,
                        alive.oldestRules(),
                        alive.newestRules(),
                        alive.heapMegabytes(),
                        alive.newestVersion()));
        venue.memory.onHeaps(nodes.values().stream()
                .filter(node ->
                        venue.witnesses.contains(node.nodeId) || venue.runningNanos - node.runningNanos <= LIVE_NANOS)
                .mapToInt(Announcement::heapMegabytes));
    }

    void diskReport(int nodeId, DiskReportDecoder report) {
        venue.disks.onReport(nodeId, report, venue.runningNanos);
    }

    void setWitness(SetWitnessDecoder request) {
        int nodeId = request.nodeId();
        require(
                between(nodeId, 1, Numbers.MAX_SMALL_ID) && Numbers.isKnown(request.witness()),
                RejectReason.InvalidField);
        require(
                request.expectedCount() == 0 || request.expectedCount() == venue.witnesses.size(),
                RejectReason.InvalidField);
        Set<Integer> after = new HashSet<>(venue.witnesses);
        if (request.witness() == Flag.Yes) {
            after.add(nodeId);
        } else {
            after.remove(nodeId);
        }
        require(between(after.size(), 1, MAX_WITNESSES), RejectReason.InvalidField);
        venue.witnesses.clear();
        venue.witnesses.addAll(after);
    }

    void activate(ActivateDecoder request) {
        require(request.rules() >= 1, RejectReason.InvalidField);
        byte[] bits = new byte[ActivateDecoder.booksLength()];
        request.getBooks(bits, 0, bits.length);
        List<Instrument> books =
                BitSet.valueOf(bits).stream().mapToObj(venue::instrument).toList();
        checkWitnessesAndLiveNodes(
                last -> between(request.rules(), last.oldestRules, last.newestRules), RejectReason.ReplicaLacksRules);
        require(request.rules() <= NEWEST_RULES, RejectReason.FeatureNotActive);

        int version = known(request.rules());
        if (books.isEmpty()) {
            venue.rules = version;
            books = venue.instruments.values();
        }
        for (Instrument book : books) {
            if (book.rules != version) {
                switchBook(book, version);
            }
        }
    }

    void setVersion(SetVersionDecoder request) {
        int wanted = request.clusterVersion();
        require(between(wanted, venue.finalVersion, venue.finalVersion + 1), RejectReason.VersionOutOfReach);
        if (wanted > venue.version) {
            checkWitnessesAndLiveNodes(last -> last.newestVersion >= wanted, RejectReason.NodeLacksVersion);
        } else if (wanted < venue.version) {
            rollback.finish(wanted);
        }
        moveTo(wanted);
        venue.rollingBack = false;
    }

    void finaliseVersion(FinaliseVersionDecoder request) {
        require(request.clusterVersion() == venue.version, RejectReason.VersionOutOfReach);
        if (venue.finalVersion == 5 && venue.version == 6) {
            venue.tags.pages.raiseEveryHorizon();
        }
        venue.finalVersion = venue.version;
        venue.rollingBack = false;
    }

    private void beginVersionSeven() {
        venue.instruments
                .values()
                .forEach(book -> book.hasTooFewFeeds = book.perpetual && book.feeds.sessionIds.size() < 3);
        venue.everyAccount.forEach(
                account -> account.pools().stream().skip(1).forEach(pool -> pool.own.onActivation()));
        venue.sessions.values().forEach(session -> session.ordersByRef.values().forEach(Order::judgeWhetherWhole));
    }

    private void moveTo(int clusterVersion) {
        if (clusterVersion > NEWEST_VERSION) {
            throw new IllegalStateException("record " + venue.sequence + " needs cluster version " + clusterVersion
                    + ", which the model lacks");
        }
        if (clusterVersion != venue.version && clusterVersion != 7 && venue.version != 7) {
            venue.versionChangedAt = venue.sequence;
            venue.lines.forget();
        }
        venue.anyVersionChangeAt = clusterVersion != venue.version ? venue.sequence : venue.anyVersionChangeAt;
        boolean beginsSeven = clusterVersion == 7 && venue.version < 7;
        venue.version = clusterVersion;
        if (beginsSeven) {
            beginVersionSeven();
        }
        venue.memory.onVersion(clusterVersion);
    }

    private void checkWitnessesAndLiveNodes(Predicate<Announcement> suffices, RejectReason otherwise) {
        Set<Integer> asked = new TreeSet<>(venue.witnesses);
        nodes.values().stream()
                .filter(node -> venue.runningNanos - node.runningNanos <= LIVE_NANOS)
                .forEach(node -> asked.add(node.nodeId));
        for (int nodeId : asked) {
            Announcement last = nodes.get(nodeId);
            if (last == null || !suffices.test(last)) {
                throw new Rejection(otherwise, nodeId);
            }
        }
        require(!venue.witnesses.isEmpty(), otherwise);
    }

    private void switchBook(Instrument book, int version) {
        book.rules = version;
        if (version == 1) {
            cancelling.cancelEach(
                    venue.icebergs.stream()
                            .filter(order -> order.instrument == book)
                            .sorted(Comparator.comparingLong(order -> order.id))
                            .toList(),
                    CancelReason.RulesChanged);
        }
        outputs.instrumentUpdate(book);
    }

    private int known(int version) {
        if (version > NEWEST_RULES) {
            throw new IllegalStateException(
                    "record " + venue.sequence + " needs rules " + version + ", which the model lacks");
        }
        return version;
    }
}
