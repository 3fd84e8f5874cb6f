package meridian.core.admin;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import meridian.core.rules.RuleVersions;
import meridian.core.rules.Rules;
import meridian.core.state.DiskReports;
import meridian.core.state.Footprint;
import meridian.core.state.Nodes;
import meridian.core.state.State;
import meridian.core.state.Storage;
import meridian.core.state.Venue;
import meridian.core.state.Version;
import meridian.core.wire.Input;
import meridian.protocol.sbe.DiskLevel;
import meridian.protocol.sbe.DiskReportDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.GenesisDecoder;
import meridian.protocol.sbe.MoveWitnessesDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetCapacityDecoder;
import meridian.protocol.sbe.SetRetentionDecoder;
import meridian.protocol.sbe.SetWitnessDecoder;
import meridian.protocol.sbe.SnapshotMarkerDecoder;
import meridian.protocol.sbe.TimelineStartedDecoder;
import meridian.protocol.version.ClusterVersions;

/** What the sequence says about the cluster itself. */
public final class Control {
    private static final int MAX_WITNESSES = GenesisDecoder.witnessesLength();
    private static final int FIRST_CAPACITY = 2_000_000;

    /** With the largest quantities, two more million at one price would take its total past 64 bits. */
    private static final int MAX_CAPACITY = 8_000_000;

    private final Venue venue;
    private final Version version;
    private final Nodes nodes;
    private final Storage storage;
    private final DiskReports diskReports;
    private final Footprint footprint;
    private final Members members;

    public Control(State state, Members members) {
        this.venue = state.venue;
        this.version = state.version;
        this.nodes = state.nodes;
        this.storage = state.storage;
        this.diskReports = state.diskReports;
        this.footprint = state.footprint;
        this.members = members;
    }

    public void onGenesis(GenesisDecoder genesis) {
        if (venue.started() || genesis.rules() < 1) {
            return;
        }
        Rules rules = RuleVersions.get(genesis.rules());
        version.begin(Math.max(ClusterVersions.FIRST, genesis.clusterVersion()));
        venue.setRules(rules);
        venue.setCapacity(FIRST_CAPACITY);
        if (genesis.retentionSeconds() > 0) {
            storage.setRetentionSeconds(genesis.retentionSeconds());
        }
        members.openFirstOperator(genesis);
        for (int index = 0; index < MAX_WITNESSES; index++) {
            if (Nodes.inRange(genesis.witnesses(index))) {
                nodes.setWitness(genesis.witnesses(index), true);
            }
        }
        venue.noteWitnessChange();
    }

    /** The old site's witnesses are gone, and could not certify their own replacement. */
    public void onPromotion(TimelineStartedDecoder started) {
        int[] named = nodesIn(started::witnesses);
        if (named.length > 0) {
            replaceWitnesses(named);
        }
    }

    /** The present witnesses may still work, so they make way only for a set that can. */
    public void onMoveWitnesses(MoveWitnessesDecoder move) {
        int[] named = nodesIn(move::witnesses);
        long live = IntStream.of(named)
                .filter(node -> nodes.isLive(node, venue.nowNanos()))
                .count();
        if (2 * live > named.length && !Arrays.equals(named, nodes.witnesses())) {
            replaceWitnesses(named);
        }
    }

    private static int[] nodesIn(IntUnaryOperator places) {
        return IntStream.range(0, MAX_WITNESSES)
                .map(places)
                .filter(Nodes::inRange)
                .distinct()
                .sorted()
                .toArray();
    }

    private void replaceWitnesses(int[] named) {
        IntStream.of(nodes.witnesses()).forEach(node -> nodes.setWitness(node, false));
        IntStream.of(named).forEach(node -> nodes.setWitness(node, true));
        venue.noteWitnessChange();
    }

    public RejectReason onSetWitness(SetWitnessDecoder request) {
        int node = request.nodeId();
        if (!Nodes.inRange(node) || !Input.isValid(request.witness(), Flag.SBE_UNKNOWN)) {
            return RejectReason.InvalidField;
        }
        if (request.expectedCount() != 0 && request.expectedCount() != nodes.witnesses().length) {
            return RejectReason.InvalidField;
        }
        boolean witness = request.witness() == Flag.Yes;
        int change = Boolean.compare(witness, nodes.isWitness(node));
        if (!Markets.within(nodes.witnesses().length + change, 1, MAX_WITNESSES)) {
            return RejectReason.InvalidField;
        }
        if (change != 0) {
            nodes.setWitness(node, witness);
            venue.noteWitnessChange();
        }
        return null;
    }

    public RejectReason onSetCapacity(SetCapacityDecoder request) {
        if (!Markets.within(request.maxOpenOrders(), 1, MAX_CAPACITY)) {
            return RejectReason.InvalidField;
        }
        if (request.maxOpenOrders() > venue.capacity() && !footprint.fitsCapacity(request.maxOpenOrders())) {
            return RejectReason.VenueFull;
        }
        venue.setCapacity(request.maxOpenOrders());
        return null;
    }

    public RejectReason onSetRetention(SetRetentionDecoder request) {
        if (request.seconds() < 1) {
            return RejectReason.InvalidField;
        }
        storage.setRetentionSeconds(request.seconds());
        return null;
    }

    public void onDiskReport(int node, DiskReportDecoder report) {
        if (Input.isValid(report.sequencer(), Flag.SBE_UNKNOWN)
                && Input.isValid(report.level(), DiskLevel.SBE_UNKNOWN)
                && report.quorum() >= 1) {
            diskReports.record(node, report.sequencer() == Flag.Yes, report.quorum(), report.level(), venue.nowNanos());
        }
    }

    public void onSnapshotMarker(SnapshotMarkerDecoder marker) {
        if (marker.previousMarker() == venue.lastMarker()) {
            venue.noteMarker();
        }
    }
}
