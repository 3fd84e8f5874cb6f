package meridian.replica;

import java.util.List;
import meridian.core.Core;
import meridian.core.view.ControlView;
import meridian.core.view.NodeView;
import meridian.core.view.StorageView;
import meridian.core.view.TagMemoryView;
import meridian.core.view.VersionView;

/**
 * What the replica's thread needs to know of the core, which it may not touch, as of one record.
 *
 * @param lastMarkerProposer the node that asked for the last marker; 0 if this core started after it
 * @param announced who last announced itself under this node's ID; null if nobody
 */
record CoreSummary(
        long sequence,
        long timeNanos,
        long requests,
        boolean started,
        VersionView version,
        int rules,
        int rulesInUse,
        List<Integer> guardedAccounts,
        long lastSwitch,
        long lastMarker,
        long lastMarkerTimeNanos,
        int lastMarkerProposer,
        NodeView announced,
        long stateBytes,
        int openOrders,
        int capacity,
        long footprintBytes,
        long roomBytes,
        long heapNeededBytes,
        TagMemoryView tagMemory,
        boolean tooFullForVersionFive,
        StorageView storage,
        boolean riskIsCurrent,
        boolean wantsToProceed,
        long lastOwnProceed) {

    /** The last change of the rules or of the cluster version. An older binary may be unable to start from before it. */
    long lastChange() {
        return Math.max(lastSwitch, version.changedAt());
    }

    static CoreSummary of(
            Core core,
            int nodeId,
            long requests,
            int lastMarkerProposer,
            int rulesInUse,
            List<Integer> guardedAccounts,
            long lastOwnProceed) {
        ControlView control = core.control();
        return new CoreSummary(
                core.sequence(),
                core.timeNanos(),
                requests,
                control.started(),
                control.version(),
                control.lastSwitchSequence() == 0 ? control.rules() : control.lastSwitchRules(),
                rulesInUse,
                guardedAccounts,
                control.lastSwitchSequence(),
                control.lastMarker(),
                control.lastMarkerTimeNanos(),
                lastMarkerProposer,
                control.node(nodeId),
                core.stateBytes(),
                core.openOrders(),
                core.capacity(),
                core.footprintBytes(),
                core.roomBytes(),
                core.heapNeededBytes(),
                core.tagMemory(),
                control.isTooFullForVersionFive(),
                control.storage(),
                core.riskIsCurrent(),
                core.wantsToProceed(),
                lastOwnProceed);
    }
}
