package meridian.harness.load;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.harness.traffic.OfflinePositions;
import meridian.harness.traffic.Requests;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.RejectReason;
import meridian.reference.check.ShedReasons;
import org.agrona.DirectBuffer;

/** Opens one share of the offline positions as their holders would: each logs in, sends its orders and logs out. */
final class OfflineHolders {
    /** Over all shares. */
    private static final int AT_ONCE = 2_048;

    private final Assignment assignment;
    private final Network network;
    private final Floor floor;
    private final List<InetSocketAddress> gateways;
    private final OfflinePositions positions;
    private final int holders;
    private final Requests request = new Requests();
    private final List<Visit> visits = new ArrayList<>();
    private int begun;
    private long lastProgressNanos;

    OfflineHolders(Assignment assignment, Network network, Floor floor) {
        this.assignment = assignment;
        this.network = network;
        this.floor = floor;
        gateways = assignment.addresses(NodeRole.GATEWAY, 0);
        positions = new OfflinePositions(assignment.workload());
        holders = assignment.share().size(positions.holders());
    }

    void doWork(long nowNanos) {
        visits.removeIf(Visit::leaveIfDone);
        while (begun < holders && visits.size() * assignment.share().count() < AT_ONCE) {
            visits.add(new Visit(positions.holder(assignment.share().trader(begun++))));
        }
        visits.forEach(visit -> visit.session.doWork(nowNanos));
    }

    /** How many have yet to open their positions. */
    int left() {
        return holders - begun + visits.size();
    }

    long lastProgressNanos() {
        return lastProgressNanos;
    }

    private final class Visit implements SessionListener {
        private final OfflinePositions.Holder holder;
        private final int sessionId;
        private final Session session;
        private int opened;
        private boolean done;

        Visit(OfflinePositions.Holder holder) {
            this.holder = holder;
            sessionId = holder.sessionId();
            var config = new SessionConfig(
                    gateways, sessionId, assignment.passwords().of(sessionId));
            session = new Session(network, RunClock.CLOCK, config.resumingFrom(1), this, floor.requestPool());
        }

        boolean leaveIfDone() {
            if (done) {
                session.close();
            }
            return done;
        }

        @Override
        public void onReady(InetSocketAddress gateway) {
            sendNext();
        }

        /** An order that was shed is sent again. */
        @Override
        public void onResponse(long number, DirectBuffer message, int offset, int length) {
            if (Envelope.outcomeId(message, offset) == 0) {
                return;
            }
            RejectReason reason = floor.rejection(message, offset);
            if (reason == null) {
                lastProgressNanos = RunClock.now();
                done = ++opened == holder.positions().size();
            } else if (!ShedReasons.contains(reason)) {
                onFailed("its offline position was rejected: " + reason);
            }
            sendNext();
        }

        private void sendNext() {
            if (!done && session.unanswered() == 0) {
                holder.writeOrder(opened, request, session.nextClientOrderId());
                session.send(request.buffer(), 0, request.length());
            }
        }

        @Override
        public void onFailed(String reason) {
            done = true;
            floor.onFailure(sessionId, reason, 0);
        }

        @Override
        public void onLoginAccepted(long requestedNumber, long grantedNumber) {
            floor.recorder().loginAccepted(sessionId, requestedNumber, grantedNumber, RunClock.now());
        }

        @Override
        public void onRequest(DirectBuffer message, int offset, int length, long nowNanos) {
            floor.recorder().requestSent(sessionId, message, offset, length, nowNanos);
        }

        @Override
        public void onReceived(DirectBuffer message, int offset, int length, long nowNanos) {
            floor.recorder().responseReceived(sessionId, message, offset, length, nowNanos);
        }
    }
}
