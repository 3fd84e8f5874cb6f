package meridian.core;

import meridian.core.admin.Administration;
import meridian.core.state.Nodes;
import meridian.core.state.State;
import meridian.core.trading.FollowUps;
import meridian.core.trading.Liquidations;
import meridian.core.trading.Trading;
import meridian.core.wire.Input;
import meridian.protocol.sbe.ClearingLogonDecoder;
import meridian.protocol.sbe.ClearingResumeDecoder;
import meridian.protocol.sbe.DiskReportDecoder;
import meridian.protocol.sbe.FenceDecoder;
import meridian.protocol.sbe.GenesisDecoder;
import meridian.protocol.sbe.HangUpDecoder;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.LoginDecoder;
import meridian.protocol.sbe.MoveWitnessesDecoder;
import meridian.protocol.sbe.NodeActionDecoder;
import meridian.protocol.sbe.NodeAliveDecoder;
import meridian.protocol.sbe.ProceedDecoder;
import meridian.protocol.sbe.ProvenLoginDecoder;
import meridian.protocol.sbe.RejectionVoteDecoder;
import meridian.protocol.sbe.ReserveClearingNumberDecoder;
import meridian.protocol.sbe.RiskAliveDecoder;
import meridian.protocol.sbe.SnapshotMarkerDecoder;

/** Records that the venue's own nodes write. They have no outcome, so one that the active version cannot read is counted. */
final class NodeRecords {
    final RecentStarts recentStarts;

    private final Input input;
    private final State state;
    private final Administration admin;
    private final Liquidations liquidations;
    private final FollowUps followUps;
    private final LoginDecoder login;
    private final ProvenLoginDecoder proven;
    private final GenesisDecoder genesis;
    private final NodeAliveDecoder alive;
    private final FenceDecoder fence;
    private final MoveWitnessesDecoder moveWitnesses;
    private final DiskReportDecoder diskReport;
    private final SnapshotMarkerDecoder marker;
    private final LiquidateDecoder liquidate;
    private final RiskAliveDecoder riskAlive;
    private final ReserveClearingNumberDecoder reserve;
    private final ClearingLogonDecoder clearingLogon;
    private final ClearingResumeDecoder clearingResume;

    NodeRecords(Input input, State state, Administration admin, Trading trading) {
        this.input = input;
        this.state = state;
        this.admin = admin;
        this.liquidations = trading.liquidations();
        this.followUps = trading.followUps();
        recentStarts = new RecentStarts(state.logins);
        login = input.bind(new LoginDecoder()::wrap);
        proven = input.bind(new ProvenLoginDecoder()::wrap);
        genesis = input.bind(new GenesisDecoder()::wrap);
        alive = input.bind(new NodeAliveDecoder()::wrap);
        fence = input.bind(new FenceDecoder()::wrap);
        moveWitnesses = input.bind(new MoveWitnessesDecoder()::wrap);
        diskReport = input.bind(new DiskReportDecoder()::wrap);
        marker = input.bind(new SnapshotMarkerDecoder()::wrap);
        riskAlive = input.bind(new RiskAliveDecoder()::wrap);
        liquidate = input.bind(new LiquidateDecoder()::wrap);
        reserve = input.bind(new ReserveClearingNumberDecoder()::wrap);
        clearingLogon = input.bind(new ClearingLogonDecoder()::wrap);
        clearingResume = input.bind(new ClearingResumeDecoder()::wrap);
    }

    void onLogin(int session) {
        if (input.isWhole(LoginDecoder.TEMPLATE_ID, LoginDecoder.BLOCK_LENGTH)) {
            admin.members().onLogin(session, login, true, login.timelineId(), login.firstResponse());
        } else if (input.isWhole(ProvenLoginDecoder.TEMPLATE_ID, ProvenLoginDecoder.BLOCK_LENGTH)) {
            boolean passwordStands = admin.members().hasPassword(session, proven.passwordMark());
            admin.members().onLogin(session, login, passwordStands, proven.timelineId(), proven.firstResponse());
        } else {
            refuse();
        }
        recentStarts.onLogin(session, state.venue.nowNanos());
    }

    void onLogout(int session) {
        if (input.isWhole(HangUpDecoder.TEMPLATE_ID, HangUpDecoder.BLOCK_LENGTH)) {
            admin.members().onHangUp(session);
        }
        admin.members().onLogout(session);
    }

    void onRejectedService(int node) {
        if (Nodes.inRange(node) && input.isWhole(LiquidateDecoder.TEMPLATE_ID, LiquidateDecoder.lineEncodingOffset())) {
            liquidations.onRejected(liquidate.accountId());
        }
    }

    void onService(int node) {
        if (!Nodes.inRange(node)) {
            refuse();
        } else if (input.isWhole(NodeAliveDecoder.TEMPLATE_ID, NodeAliveDecoder.heapMegabytesEncodingOffset())) {
            input.zeroIfAbsent(NodeAliveDecoder.heapMegabytesEncodingOffset(), NodeAliveDecoder.sentAtEncodingOffset());
            input.zeroIfAbsent(NodeAliveDecoder.sentAtEncodingOffset(), NodeAliveDecoder.BLOCK_LENGTH);
            state.nodes.announce(node, alive, state.venue.nowNanos());
            recentStarts.onAnnouncement(node, alive.incarnation(), state.venue.nowNanos());
            state.footprint.onAnnouncement();
        } else if (input.isWhole(LiquidateDecoder.TEMPLATE_ID, LiquidateDecoder.lineEncodingOffset())) {
            input.zeroIfAbsent(LiquidateDecoder.lineEncodingOffset(), LiquidateDecoder.BLOCK_LENGTH);
            liquidations.onLiquidate(liquidate);
        } else if (input.isWhole(ProceedDecoder.TEMPLATE_ID, ProceedDecoder.BLOCK_LENGTH)) {
            followUps.onProceed();
        } else if (input.isWhole(RiskAliveDecoder.TEMPLATE_ID, RiskAliveDecoder.stateTimeEncodingOffset())) {
            state.riskWatch.onAlive(riskAlive.seenTime());
        } else if (input.isWhole(SnapshotMarkerDecoder.TEMPLATE_ID, SnapshotMarkerDecoder.BLOCK_LENGTH)) {
            admin.control().onSnapshotMarker(marker);
        } else if (input.isWhole(FenceDecoder.TEMPLATE_ID, FenceDecoder.BLOCK_LENGTH)) {
            state.fences.record(node, fence.firstDivergentSequence(), state.venue);
        } else if (input.isWhole(MoveWitnessesDecoder.TEMPLATE_ID, MoveWitnessesDecoder.BLOCK_LENGTH)) {
            admin.control().onMoveWitnesses(moveWitnesses);
        } else if (input.isWhole(DiskReportDecoder.TEMPLATE_ID, DiskReportDecoder.BLOCK_LENGTH)) {
            admin.control().onDiskReport(node, diskReport);
        } else if (input.isWhole(GenesisDecoder.TEMPLATE_ID, GenesisDecoder.retentionSecondsEncodingOffset())) {
            input.zeroIfAbsent(
                    GenesisDecoder.retentionSecondsEncodingOffset(), GenesisDecoder.clusterVersionEncodingOffset());
            input.zeroIfAbsent(GenesisDecoder.clusterVersionEncodingOffset(), GenesisDecoder.BLOCK_LENGTH);
            admin.control().onGenesis(genesis);
        } else if (input.isWhole(
                ReserveClearingNumberDecoder.TEMPLATE_ID, ReserveClearingNumberDecoder.confirmedEncodingOffset())) {
            input.zeroIfAbsent(
                    ReserveClearingNumberDecoder.confirmedEncodingOffset(), ReserveClearingNumberDecoder.BLOCK_LENGTH);
            admin.firms().onReserveNumber(reserve);
        } else if (input.isWhole(ClearingLogonDecoder.TEMPLATE_ID, ClearingLogonDecoder.resetsEncodingOffset())) {
            input.zeroIfAbsent(
                    ClearingLogonDecoder.resetsEncodingOffset(), ClearingLogonDecoder.firstUnseenEncodingOffset());
            input.zeroIfAbsent(ClearingLogonDecoder.firstUnseenEncodingOffset(), ClearingLogonDecoder.BLOCK_LENGTH);
            admin.firms().onLogon(clearingLogon);
        } else if (input.isWhole(ClearingResumeDecoder.TEMPLATE_ID, ClearingResumeDecoder.toldOfLossEncodingOffset())) {
            input.zeroIfAbsent(
                    ClearingResumeDecoder.toldOfLossEncodingOffset(), ClearingResumeDecoder.clockLossEncodingOffset());
            input.zeroIfAbsent(ClearingResumeDecoder.clockLossEncodingOffset(), ClearingResumeDecoder.BLOCK_LENGTH);
            admin.firms().onResume(clearingResume);
        } else if (!input.isWhole(NodeActionDecoder.TEMPLATE_ID, NodeActionDecoder.BLOCK_LENGTH)
                && !input.isWhole(RejectionVoteDecoder.TEMPLATE_ID, RejectionVoteDecoder.BLOCK_LENGTH)) {
            refuse(); // An action is there for people, and a vote for whoever drives the core.
        }
    }

    private void refuse() {
        state.version.noteRefused(state.venue.sequence());
    }
}
