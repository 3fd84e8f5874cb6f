package meridian.core.admin;

import java.util.stream.IntStream;
import meridian.core.state.Instrument;
import meridian.core.state.Nodes;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Version;
import meridian.core.trading.PoolSwitch;
import meridian.protocol.sbe.FinaliseVersionDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetVersionDecoder;
import meridian.protocol.version.ClusterVersions;

/** Moves the whole cluster to another version at one record, and makes such a move final. */
public final class VersionSwitch {
    private final State state;
    private final Version version;
    private final PoolSwitch pools;

    public VersionSwitch(State state, PoolSwitch pools) {
        this.pools = pools;
        this.state = state;
        this.version = state.version;
    }

    /** Throws before anything has changed if it is accepted, and this binary lacks the version. The release before decides this record too, so it can gain no check. */
    public RejectReason onSetVersion(SetVersionDecoder request) {
        int wanted = request.clusterVersion();
        if (wanted < version.finalised() || wanted > version.finalised() + 1) {
            return RejectReason.VersionOutOfReach;
        }
        if (wanted > version.active() && (state.nodes.witnesses().length == 0 || lackingNode(wanted) != 0)) {
            return RejectReason.NodeLacksVersion;
        }
        if (wanted < version.active() && !canHoldTheState(wanted)) {
            return RejectReason.VersionInUse;
        }
        if (wanted != version.active()) {
            int before = version.active();
            version.activate(wanted, state.venue.sequence());
            if (Math.max(before, wanted) < 7) {
                state.releasedStops.clear();
                state.deleveragingLines.clear();
            } else if (Math.min(before, wanted) < 7) {
                crossVersionSeven(wanted >= 7);
            }
            state.passing.clearFor(version);
        }
        version.setRollingBack(false);
        return null;
    }

    /** The mends of version 7 hold at once, also for the positions, stops and books that are there already. */
    private void crossVersionSeven(boolean enters) {
        if (enters) {
            state.stops.findWholeOnes();
        } else {
            state.losses.clear();
        }
        pools.switchEveryPool();
        state.instruments.forEach(id -> {
            Instrument book = state.instruments.listed(id);
            book.setTooFewFeeds(
                    enters && book.isPerpetual() && state.feedPrices.count(id) < FeedDeclaration.FEWEST_SAFE_FEEDS);
        });
    }

    /** It winds down what version 4 has added, which any later version can keep on its way back. */
    public RejectReason onPrepareRollback() {
        if (version.finalised() != ClusterVersions.FIRST) {
            return RejectReason.VersionOutOfReach;
        }
        version.setRollingBack(true);
        return null;
    }

    /** It names the version, so that one operator cannot finalise what another has just activated. */
    public RejectReason onFinalise(FinaliseVersionDecoder request) {
        if (request.clusterVersion() != version.active()) {
            return RejectReason.VersionOutOfReach;
        }
        if (version.finalised() < 6 && version.active() >= 6) {
            state.tags.raiseCommonHorizon();
        }
        version.finalise();
        version.setRollingBack(false);
        return null;
    }

    /** The lowest witness or live node that lacks the version, or 0. Without its witnesses the venue would stop for good. */
    public int lackingNode(int wanted) {
        Nodes nodes = state.nodes;
        return IntStream.rangeClosed(1, nodes.highestRow())
                .filter(node -> nodes.isWitness(node) || nodes.isLive(node, state.venue.nowNanos()))
                .filter(node -> nodes.newestVersion(node) < wanted)
                .findFirst()
                .orElse(0);
    }

    private boolean canHoldTheState(int earlier) {
        int[] rulesInUse = {state.venue.rules()};
        state.instruments.forEach(id -> rulesInUse[0] =
                Math.max(rulesInUse[0], state.instruments.listed(id).rules().version()));
        return rulesInUse[0] <= version.known().newestRules(earlier)
                && (earlier > ClusterVersions.FIRST || state.openOrders.quotes() == 0) // No column marks a quote.
                && version.savedColumns(earlier)
                        .coverAllBut(
                                column -> state.passing.contains(column) || column.equals(Order.FEE_RISE),
                                state.store.savedTables());
    }
}
