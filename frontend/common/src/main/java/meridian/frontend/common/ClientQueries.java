package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteOrder;
import meridian.delivery.Asker;
import meridian.delivery.LoginClaim;
import meridian.delivery.ReplicaPair;
import meridian.delivery.topics.Query;
import meridian.delivery.topics.WholeQuery;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.AccountQueryDecoder;
import meridian.protocol.sbe.ApiKeysQueryDecoder;
import meridian.protocol.sbe.FirstUseQueryDecoder;
import meridian.protocol.sbe.MarginQueryDecoder;
import meridian.protocol.sbe.OrderQueryDecoder;
import meridian.protocol.sbe.OrdersQueryDecoder;
import meridian.protocol.sbe.QueryAnsweredDecoder;
import meridian.protocol.sbe.QueryAnsweredEncoder;
import meridian.protocol.sbe.QueryRefusedEncoder;
import meridian.protocol.sbe.ReferenceQueryDecoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SessionQueryDecoder;
import meridian.protocol.sbe.TransferQueryDecoder;
import meridian.protocol.sbe.VenueQueryDecoder;
import meridian.protocol.soup.MalformedPacketException;
import meridian.protocol.soup.Packets;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** One client's queries. It has one at a time with the replicas, so clients take turns there. */
public final class ClientQueries implements Asker {
    /** While no replica is heard from in this time, another front end may do better. Otherwise they would all wait for the same ones. */
    private static final long SHORT_WAIT_NANOS = MILLISECONDS.toNanos(500);

    private static final long ANY_AGE = -1;

    // The IDs up to 239 are all taken, so these are kept for the queries of later releases.
    private static final int FIRST_LATER_QUERY = 900;
    private static final int LAST_LATER_QUERY = 999;

    /** The session whose queries these are. */
    interface Asking {
        LoginClaim claim();

        boolean isOperator();

        /** See {@link ClientPort#owner}. */
        int owner();

        /** @param hasAccess if not, its password has been changed or it is disabled, and nothing is sent for it */
        void onAnswered(boolean hasAccess);
    }

    private record OwnLogin(SoupConnection client) implements Asking {
        @Override
        public LoginClaim claim() {
            return client.claim();
        }

        @Override
        public boolean isOperator() {
            return client.isOperator();
        }

        @Override
        public int owner() {
            return client.owner();
        }

        @Override
        public void onAnswered(boolean hasAccess) {
            if (!hasAccess) {
                client.onAccessLost();
            }
        }
    }

    private final Asking session;
    private final SoupConnection client;
    private final FrontEnd frontEnd;
    private final ReplicaPair replicas;
    private boolean waiting;
    private long waitingSinceNanos;
    private boolean asking;
    private long askedId;
    private boolean takesAnyAge;

    public ClientQueries(SoupConnection client, FrontEnd frontEnd) {
        this(client, frontEnd, new OwnLogin(client));
    }

    ClientQueries(SoupConnection client, FrontEnd frontEnd, Asking session) {
        this.session = session;
        this.client = client;
        this.frontEnd = frontEnd;
        replicas = frontEnd.replicas();
    }

    /** No request may be served meanwhile. */
    public boolean awaitsAnswer() {
        return asking;
    }

    /** Returns false to be given the same request again later. */
    public boolean ask(int templateId, DirectBuffer request, long nowNanos) throws MalformedPacketException {
        boolean isQuery =
                (templateId >= AccountQueryDecoder.TEMPLATE_ID && templateId < QueryAnsweredDecoder.TEMPLATE_ID)
                        || (templateId >= FIRST_LATER_QUERY && templateId <= LAST_LATER_QUERY);
        if (!isQuery) {
            throw new MalformedPacketException("this port does not take such a request");
        }
        // Every query begins with the fields of this one.
        ReferenceQueryDecoder query = client.decode(new ReferenceQueryDecoder(), request);
        long subjectId = 0;
        MessageDecoderFlyweight whole = null;
        switch (templateId) {
            case AccountQueryDecoder.TEMPLATE_ID ->
                subjectId = client.decode(new AccountQueryDecoder(), request).accountId();
            case SessionQueryDecoder.TEMPLATE_ID ->
                subjectId = client.decode(new SessionQueryDecoder(), request).sessionId();
            case TransferQueryDecoder.TEMPLATE_ID ->
                subjectId = client.decode(new TransferQueryDecoder(), request).reference();
            case ApiKeysQueryDecoder.TEMPLATE_ID ->
                subjectId = client.decode(new ApiKeysQueryDecoder(), request).accountId();
            case OrdersQueryDecoder.TEMPLATE_ID -> whole = client.decode(new OrdersQueryDecoder(), request);
            case OrderQueryDecoder.TEMPLATE_ID -> whole = client.decode(new OrderQueryDecoder(), request);
            case MarginQueryDecoder.TEMPLATE_ID -> whole = client.decode(new MarginQueryDecoder(), request);
            case ReferenceQueryDecoder.TEMPLATE_ID, VenueQueryDecoder.TEMPLATE_ID -> {}
            case FirstUseQueryDecoder.TEMPLATE_ID -> {
                answer(client.decode(new FirstUseQueryDecoder(), request), nowNanos);
                return true;
            }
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
            askedId = query.queryId();
            takesAnyAge = query.minSequence() == ANY_AGE;
            Query question = new Query(templateId, query.queryId(), subjectId, session.isOperator(), session.claim());
            if (whole == null) {
                replicas.ask(Query.TOPIC, question.encode(), this);
            } else {
                DirectBuffer known = new UnsafeBuffer(request, 0, Envelope.HEADER_BYTES + whole.sbeBlockLength());
                replicas.ask(WholeQuery.TOPIC, new WholeQuery(question, known).encode(), this);
            }
        } else if (!waiting) {
            refuse(query.queryId(), RefusalReason.Behind);
        }
        return !waiting;
    }

    /** The port's own memory has the answer, so it is given however far behind the replicas are. */
    private void answer(FirstUseQueryDecoder use, long nowNanos) {
        if (!frontEnd.port.firstUses.use(use.token(), use.user(), session.owner(), use.share(), nowNanos)) {
            refuse(use.queryId(), RefusalReason.UsedByAnother);
            return;
        }
        Packets answer = new Packets(Packets.sizeOf(QueryAnsweredEncoder.BLOCK_LENGTH));
        answer.add(new QueryAnsweredEncoder())
                .sequence(replicas.position())
                .time(replicas.venueNanos())
                .queryId(use.queryId());
        client.send(answer);
    }

    @Override
    public boolean isWanted() {
        return client.isOpen();
    }

    /** The replica has checked the login at the answer's own record, so this need not wait for {@code serve}. */
    @Override
    public void onAnswer(DirectBuffer packets, int offset, int length) {
        asking = false;
        session.onAnswered(length > 0);
        if (length == 0) {
            return;
        }
        if (takesAnyAge || isRecent(packets, offset, length)) {
            client.sendPackets(packets, offset, length);
        } else {
            refuse(askedId, RefusalReason.Behind);
        }
        client.serveSoon();
    }

    /** An answer can grow old in a replica that stalls, or on its way here. Its last packet has its time. */
    private boolean isRecent(DirectBuffer packets, int offset, int length) {
        int last = offset;
        for (int at = offset;
                at < offset + length;
                at += Short.BYTES + Short.toUnsignedInt(packets.getShort(at, ByteOrder.BIG_ENDIAN))) {
            last = at;
        }
        long asOfNanos = frontEnd.asOfNanos(Envelope.timeNanos(packets, last + Packets.PREFIX_BYTES));
        return frontEnd.clock().nanoTime() - asOfNanos <= FrontEnd.MAX_LAG_NANOS;
    }

    void refuse(long queryId, RefusalReason reason) {
        Packets refusal = new Packets(Packets.sizeOf(QueryRefusedEncoder.BLOCK_LENGTH));
        refusal.add(new QueryRefusedEncoder())
                .sequence(replicas.position())
                .time(replicas.venueNanos())
                .queryId(queryId)
                .reason(reason);
        client.send(refusal);
    }
}
