package meridian.frontend.queries;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.delivery.Asker;
import meridian.delivery.ReplicaPair;
import meridian.delivery.topics.Query;
import meridian.frontend.common.FrontEnd;
import meridian.frontend.common.SoupConnection;
import meridian.platform.net.Link;
import meridian.protocol.sbe.AccountQueryDecoder;
import meridian.protocol.sbe.QueryAnsweredDecoder;
import meridian.protocol.sbe.QueryRefusedEncoder;
import meridian.protocol.sbe.ReferenceQueryDecoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SessionQueryDecoder;
import meridian.protocol.sbe.TransferQueryDecoder;
import meridian.protocol.sbe.VenueQueryDecoder;
import meridian.protocol.soup.MalformedPacketException;
import meridian.protocol.soup.Packets;
import org.agrona.DirectBuffer;

/** One client that makes queries. It has one at a time with the replicas, so clients take turns there. */
final class QueryConnection extends SoupConnection implements Asker {
    /** While no replica is heard from in this time, another front end may do better. Otherwise they would all wait for the same ones. */
    private static final long SHORT_WAIT_NANOS = MILLISECONDS.toNanos(500);

    private static final long ANY_AGE = -1;

    /** Every query checks the login too. This is so that connections made with an old password cannot keep an account's places. */
    private static final long ACCESS_CHECK_INTERVAL_NANOS = SECONDS.toNanos(2);

    private final FrontEnd frontEnd;
    private final ReplicaPair replicas;
    private boolean waiting;
    private long waitingSinceNanos;
    private long checkedAtNanos;
    private boolean asking;

    QueryConnection(FrontEnd frontEnd, Link link) {
        super(frontEnd, link);
        this.frontEnd = frontEnd;
        replicas = frontEnd.replicas();
        checkedAtNanos = frontEnd.clock().nanoTime();
    }

    @Override
    protected boolean onRequest(int templateId, DirectBuffer request, long nowNanos) throws MalformedPacketException {
        if (asking) {
            return false;
        }
        if (templateId < AccountQueryDecoder.TEMPLATE_ID || templateId >= QueryAnsweredDecoder.TEMPLATE_ID) {
            throw new MalformedPacketException("this port takes only queries");
        }
        // Every query begins with the fields of this one.
        ReferenceQueryDecoder query = decode(new ReferenceQueryDecoder(), request);
        long subjectId = 0;
        switch (templateId) {
            case AccountQueryDecoder.TEMPLATE_ID ->
                subjectId = decode(new AccountQueryDecoder(), request).accountId();
            case SessionQueryDecoder.TEMPLATE_ID ->
                subjectId = decode(new SessionQueryDecoder(), request).sessionId();
            case TransferQueryDecoder.TEMPLATE_ID ->
                subjectId = decode(new TransferQueryDecoder(), request).reference();
            case ReferenceQueryDecoder.TEMPLATE_ID, VenueQueryDecoder.TEMPLATE_ID -> {}
            default -> {
                refuse(query.queryId(), RefusalReason.UnknownQuery); // It is of a later release.
                return true;
            }
        }
        waitingSinceNanos = waiting ? waitingSinceNanos : nowNanos;
        boolean behind = replicas.position() < query.minSequence()
                || (query.minSequence() != ANY_AGE && !frontEnd.isUpToDateAsOf(nowNanos - FrontEnd.MAX_LAG_NANOS));
        boolean inTouch = replicas.roundTripNanos(nowNanos) < SHORT_WAIT_NANOS;
        waiting = behind && nowNanos - waitingSinceNanos < (inTouch ? FrontEnd.MAX_LAG_NANOS : SHORT_WAIT_NANOS);
        if (!behind) {
            asking = true;
            checkedAtNanos = nowNanos;
            replicas.ask(
                    Query.TOPIC,
                    new Query(templateId, query.queryId(), subjectId, isOperator(), claim()).encode(),
                    this);
        } else if (!waiting) {
            refuse(query.queryId(), RefusalReason.Behind);
        }
        return !waiting;
    }

    @Override
    protected int catchUp(long nowNanos) {
        if (!asking && nowNanos - checkedAtNanos >= ACCESS_CHECK_INTERVAL_NANOS) {
            checkedAtNanos = nowNanos;
            checkAccess();
        }
        return 0;
    }

    @Override
    public boolean isWanted() {
        return isOpen();
    }

    /** The replica has checked the login at the answer's own record, so this need not wait for {@code serve}. */
    @Override
    public void onAnswer(DirectBuffer packets, int offset, int length) {
        asking = false;
        if (length == 0) {
            onAccessLost();
        } else {
            sendPackets(packets, offset, length);
            serveSoon();
        }
    }

    private void refuse(long queryId, RefusalReason reason) {
        Packets refusal = new Packets(Packets.sizeOf(QueryRefusedEncoder.BLOCK_LENGTH));
        refusal.add(new QueryRefusedEncoder())
                .sequence(replicas.position())
                .time(replicas.venueNanos())
                .queryId(queryId)
                .reason(reason);
        send(refusal);
    }
}
