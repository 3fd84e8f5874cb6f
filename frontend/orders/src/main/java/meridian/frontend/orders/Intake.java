package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.SplittableRandom;
import meridian.delivery.LoginVerdict;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.HangUpEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.ProvenLoginEncoder;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.version.KnownVersions;
import meridian.stream.ingress.Ingress;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The desk's way into the sequence. */
final class Intake {

    private static final long UPKEEP_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
    private static final long STUCK_NANOS = MILLISECONDS.toNanos(400);
    /** The leader ticks every 100 ms. */
    private static final long RECENT_RECORD_NANOS = SECONDS.toNanos(1);
    /** The timeout runs from the newest announcement, so most of it must be left when a front end is held up. */
    private static final int ANNOUNCEMENTS_PER_TIMEOUT = 8;

    private static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(60);

    /** A shorter one fits into the half second that an order's lifetime leaves of the promised two. */
    private static final long STALL_NANOS = MILLISECONDS.toNanos(500);

    /** What is read so soon after a stall may have lain in its socket throughout. */
    private static final long AFTER_STALL_NANOS = MILLISECONDS.toNanos(100);

    /** A front end runs no rules, so it stands in the way of none. */
    private static final short ALL_RULES = 255;

    private final Node node;
    private final Ingress ingress;
    private final OutcomeTimer timer;
    private final UnsafeRequests unsafeRequests;

    private final Admission admission;
    private final long aliveIntervalNanos;
    private final SplittableRandom jitter;

    private final Backlog.Pages pages = new Backlog.Pages();
    private final UnsafeBuffer scratch = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final ProvenLoginEncoder login = new ProvenLoginEncoder();

    private long nowNanos;
    private long venueOffsetNanos;
    private boolean knowsVenueTime;
    private long requests;
    private long shed;
    private long warnings;
    private int inFlight;
    private boolean answered;
    private boolean unsent;
    private boolean disksAreFull;

    private long stalledVenueNanos;
    private long wokeNanos;
    private long polledNanos;
    private long movedNanos;
    private long answeredNanos;
    private long nextAliveNanos;
    private long reportedNanos;

    Intake(Node node, Ingress ingress, OutcomeTimer timer) {
        this.node = node;
        this.timer = timer;
        unsafeRequests = new UnsafeRequests(node.isOnTrial());
        aliveIntervalNanos =
                MILLISECONDS.toNanos(node.cluster().get(Setting.GATEWAY_TIMEOUT_MS)) / ANNOUNCEMENTS_PER_TIMEOUT;
        jitter = new SplittableRandom(node.incarnation());
        this.ingress = ingress;
        nowNanos = polledNanos = movedNanos = nextAliveNanos = node.clock().nanoTime();
        reportedNanos = nowNanos - REPORT_INTERVAL_NANOS;
        wokeNanos = nowNanos - AFTER_STALL_NANOS;
        admission = new Admission(nowNanos);
    }

    OutcomeTimer timer() {
        return timer;
    }

    Admission admission() {
        return admission;
    }

    void setDisksFull(boolean full) {
        disksAreFull = full;
    }

    /** A rejection is a record too, so while the venue's disks are full it is an outage for everybody but operators. */
    boolean isClosedTo(Client connection) {
        return disksAreFull && !connection.isOperator();
    }

    Backlog newBacklog() {
        return new Backlog(pages);
    }

    /** As of the start of this cycle. */
    long nowNanos() {
        return nowNanos;
    }

    /** Requests are read before a cycle starts, perhaps long after the last one did. */
    long clockNanos() {
        return node.clock().nanoTime();
    }

    /** An estimate, which runs on through an outage. */
    long venueNanos() {
        return nowNanos + venueOffsetNanos;
    }

    /** Whether that estimate rests on a recent record. If not, it may have counted an outage that venue time has not. */
    boolean knowsVenueTime() {
        return knowsVenueTime;
    }

    void setVenueNanos(long lastRecordNanos, long sinceNanos) {
        venueOffsetNanos = lastRecordNanos + sinceNanos - nowNanos;
        knowsVenueTime = sinceNanos < RECENT_RECORD_NANOS;
    }

    /** Returns the request itself, or a copy at offset 0 that has been given a deadline. */
    DirectBuffer withDeadline(DirectBuffer request, int offset, int length, StalledInput input) {
        if (!Envelope.lacksDeadline(request, offset, length)) {
            return request;
        }
        boolean mayHaveWaited = input.mayHaveWaited(length, nowNanos, nowNanos - wokeNanos < AFTER_STALL_NANOS);
        return withDeadline(request, offset, length, mayHaveWaited ? stalledVenueNanos : venueNanos());
    }

    /** The same for a request that counts as sent at that venue time. */
    DirectBuffer withDeadline(DirectBuffer request, int offset, int length, long sentNanos) {
        if (!Envelope.lacksDeadline(request, offset, length)) {
            return request;
        }
        scratch.putBytes(0, request, offset, length);
        Envelope.setDeadline(scratch, 0, sentNanos + OrderEntry.ORDER_LIFETIME_NANOS);
        return scratch;
    }

    /** Returns a copy at offset 0 that says that it may be from an earlier timeline. */
    DirectBuffer doubted(DirectBuffer request, int offset, int length) {
        scratch.putBytes(0, request, offset, length);
        Envelope.doubt(scratch, 0, length);
        return scratch;
    }

    /** For an operator's request. Returns a copy at offset 0. */
    DirectBuffer defused(DirectBuffer request, int offset, int length) {
        return unsafeRequests.defused(request, offset, length);
    }

    void request(int sessionId, int epoch, DirectBuffer request, int offset, int length) {
        ingress.request(sessionId, epoch, Envelope.requestId(request, offset), request, offset, length);
        unsent = true;
        requests++;
        inFlight++;
    }

    /** Has the sequence reject an order unseen. */
    void shed(int sessionId, int epoch, DirectBuffer order, int offset, int length) {
        int cargo = Envelope.cargoOffset(order, offset, length);
        scratch.putBytes(0, order, offset, cargo);
        long id = Envelope.requestId(order, offset);
        boolean keepsTag = node.finalVersion() >= 6
                && Envelope.templateId(order, offset) != FixRequestDecoder.TEMPLATE_ID // That has the tag itself.
                && Envelope.isTagged(order, offset + cargo, length - cargo);
        int shedLength = cargo
                + (keepsTag
                        ? Envelope.writeShedTagged(scratch, cargo, id, order, offset + cargo)
                        : Envelope.writeShed(scratch, cargo, id));
        header.wrap(scratch, 0).blockLength(shedLength - Envelope.HEADER_BYTES);
        request(sessionId, epoch, scratch, 0, shedLength);
        shed++;
    }

    void onOutcome() {
        answered = true;
    }

    /** They have had their outcomes, or their connection has ended. */
    void onAnswered(int count) {
        inFlight -= count;
    }

    void login(int sessionId, long firstResponse, LoginVerdict verdict, int deskAddress, long token) {
        login.wrapAndApplyHeader(scratch, 0, header)
                .gatewayId((short) deskAddress)
                .gatewayIncarnation(node.startSecret())
                .token(token)
                .passwordMark(verdict.passwordMark())
                .timelineId(verdict.timelineId())
                .firstResponse(firstResponse);
        ingress.login(
                sessionId,
                verdict.epoch(),
                verdict.ticket(),
                scratch,
                0,
                Envelope.HEADER_BYTES + ProvenLoginEncoder.BLOCK_LENGTH);
        unsent = true;
    }

    void logout(int sessionId, int epoch) {
        ingress.logout(sessionId, epoch);
        unsent = true;
    }

    /** A logout that also says that the client has nothing to resend. */
    void hangUp(int sessionId, int epoch) {
        new HangUpEncoder().wrapAndApplyHeader(scratch, 0, header);
        ingress.logout(sessionId, epoch, scratch, node.finalVersion() >= 6 ? Envelope.HEADER_BYTES : 0);
        unsent = true;
    }

    /** So that an operator can tell whom to disable. It is rare, or the log would be another way to fill a disk. */
    void reportWaste(int sessionId) {
        if (nowNanos - reportedNanos >= REPORT_INTERVAL_NANOS) {
            reportedNanos = nowNanos;
            node.admin()
                    .event(
                            "throttled",
                            0,
                            "session " + sessionId + " is read slowly: it sends much that achieves nothing");
        }
    }

    void poll(long cycleNanos) {
        if (cycleNanos - nowNanos > STALL_NANOS) {
            stalledVenueNanos = nowNanos - wokeNanos < AFTER_STALL_NANOS ? stalledVenueNanos : venueNanos();
            wokeNanos = cycleNanos;
        }
        nowNanos = cycleNanos;

        admission.poll(nowNanos, pages.requests());
        stayAlive();
        answeredNanos = answered ? nowNanos : answeredNanos;
        if (answered || inFlight == 0 || allCommitted()) {
            answered = false;
            movedNanos = nowNanos;
        }
        if (unsent || nowNanos - polledNanos >= UPKEEP_INTERVAL_NANOS) {

            polledNanos = nowNanos;
            unsent = false;
            ingress.poll(nowNanos);
        }
    }

    /** A silent front end's sessions are ended. The first announcement goes ahead of this desk's first login. */
    private void stayAlive() {
        if (nowNanos - nextAliveNanos >= 0 && hearsLeader()) {
            // Out of step with the other desks, and with any twin.
            nextAliveNanos = nowNanos + aliveIntervalNanos / 2 + jitter.nextLong(aliveIntervalNanos);
            new NodeAliveEncoder()
                    .wrapAndApplyHeader(scratch, 0, header)
                    .incarnation(node.startSecret())
                    .oldestRules((short) 1)
                    .newestRules(ALL_RULES)
                    .heapMegabytes(0)
                    .sentAt(0)
                    .newestVersion(KnownVersions.ALL.newest());
            ingress.service(scratch, 0, Envelope.HEADER_BYTES + NodeAliveEncoder.BLOCK_LENGTH);
            unsent = true;
        }
    }

    boolean hasUnsent() {
        return unsent;
    }

    boolean hearsLeader() {
        return ingress.available();
    }

    long leaderTerm() {
        return ingress.leaderTerm();
    }

    /** Whether what goes in is being sequenced, however long its outcome then takes. */
    boolean flowing(long atNanos) {
        return atNanos - movedNanos < STUCK_NANOS && hearsLeader();
    }

    /** Whether the last cycle brought an outcome. */
    boolean hasJustAnswered() {
        return answeredNanos == nowNanos;
    }

    boolean allCommitted() {
        return ingress.pendingBytes() == 0;
    }

    long requests() {
        return requests;
    }

    void onWarning() {
        warnings++;
    }

    long warnings() {
        return warnings;
    }

    long shedOrders() {
        return shed;
    }

    int inFlight() {
        return inFlight;
    }

    void close() {
        ingress.close();
    }
}
