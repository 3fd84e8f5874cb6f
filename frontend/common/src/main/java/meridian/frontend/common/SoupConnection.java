package meridian.frontend.common;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import meridian.delivery.LoginVerdict;
import meridian.platform.Clock;
import meridian.platform.net.Link;
import meridian.protocol.Envelope;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.GuestQueryDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.ReferenceQueryDecoder;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.MalformedPacketException;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Packets;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * A SoupBinTCP client that sends SBE requests, which are answered one at a time and in order. SoupBinTCP's own numbers
 * start at 1 on every connection and mean nothing here.
 */
public abstract class SoupConnection extends ClientConnection {
    public static final DirectBuffer CLIENT_HEARTBEAT = Soup.packet(Soup.CLIENT_HEARTBEAT);

    private static final int MAX_REQUEST_BYTES = 256;
    private static final int MAX_WAITING_REQUESTS = 2048;
    private static final int REQUESTS_PER_CYCLE = 16;

    /** For trouble that is everybody's, as far as this front end can tell: 10,000 clients then make fewer connections than a thread accepts. */
    private static final int SCOUTING_PACE_MILLIS = 5_000;

    /** For a reader's own backlog, which it would take along to any other front end. */
    private static final int NO_SCOUTING_MILLIS = 3_600_000;

    private static final DirectBuffer HEARTBEAT = Soup.packet(Soup.SERVER_HEARTBEAT);
    private static final DirectBuffer AVAILABLE = new Notice(Notice.Code.AVAILABLE, 0, "up to date").encode();
    private static final DirectBuffer UNAVAILABLE = new Notice(Notice.Code.UNAVAILABLE, 0, "not up to date").encode();
    private static final DirectBuffer BACKLOG =
            new Notice(Notice.Code.UNAVAILABLE, NO_SCOUTING_MILLIS, "your feeds are still catching up").encode();
    private static final DirectBuffer WHOLE = new Notice(Notice.Code.WHOLE, 0, "").encode();
    private static final DirectBuffer REJECTED = Soup.packet(Soup.LOGIN_REJECTED, Soup.NOT_AUTHORIZED);
    private static final DirectBuffer NOT_AVAILABLE = Soup.packet(Soup.LOGIN_REJECTED, Soup.SESSION_NOT_AVAILABLE);

    private record Request(DirectBuffer bytes, long receivedNanos) {}

    private final FrontEnd frontEnd;
    private final Clock clock;
    private final Queue<Request> requests = new ArrayDeque<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private boolean accepted;
    private boolean scouting;
    private boolean onlyListings;
    private String requestedSession;
    private long timelineId;

    /** Null until the login has been accepted. */
    private ReaderLag lag;

    /** Null until it has had a guest. */
    private Guests guests;

    private boolean isLate;
    private boolean wantsEndsOfRecords;

    protected SoupConnection(FrontEnd frontEnd, Link link) {
        super(frontEnd, link);
        this.frontEnd = frontEnd;
        clock = frontEnd.clock();
    }

    /** Returns false to be given the same request again later. */
    protected abstract boolean onRequest(int templateId, DirectBuffer request, long nowNanos)
            throws MalformedPacketException;

    /** The role's own work for this client, each time that it is served. */
    protected abstract int catchUp(long nowNanos);

    /** The venue time of the oldest message that is here for this client and has not been sent, as a {@link Cursor} gives it. */
    protected long oldestUnsentNanos() {
        return Cursor.NOTHING_UNSENT;
    }

    protected final boolean hasWaitingRequest(Predicate<DirectBuffer> kind) {
        return !requests.isEmpty() && requests.stream().map(Request::bytes).anyMatch(kind);
    }

    /** For {@link #onRequest}. */
    protected final long requestReceivedNanos() {
        return requests.element().receivedNanos();
    }

    /** The {@link TimelineName} that the Login Request gave as its session. */
    protected final long requestedTimeline() {
        return TimelineName.parse(requestedSession);
    }

    /** That of all which this connection is sent. */
    protected final long timeline() {
        return TimelineName.of(timelineId);
    }

    protected final void tell(Notice notice) {
        sendPacket(notice.encode());
    }

    /** All that the client has been sent ends with a record. It is told so only if it has asked. */
    protected final void onEndOfRecords() {
        if (wantsEndsOfRecords) {
            sendPacket(WHOLE);
        }
    }

    public final void send(Packets packets) {
        sendPackets(packets.bytes(), 0, packets.length());
    }

    protected final <D extends MessageDecoderFlyweight> D decode(D decoder, DirectBuffer request)
            throws MalformedPacketException {
        return decode(decoder, request, decoder.sbeBlockLength());
    }

    /** The fields beyond the shortest block came later, and are 0 unless the request has them all. */
    protected final <D extends MessageDecoderFlyweight> D decode(D decoder, DirectBuffer request, int shortestBlock)
            throws MalformedPacketException {
        int blockLength = request.capacity() - Envelope.HEADER_BYTES;
        if (blockLength < shortestBlock) {
            throw new MalformedPacketException("a request is too short for its template");
        }
        UnsafeBuffer block = new UnsafeBuffer(new byte[decoder.sbeBlockLength()]);
        block.putBytes(
                0, request, Envelope.HEADER_BYTES, blockLength < block.capacity() ? shortestBlock : block.capacity());
        decoder.wrap(block, 0, decoder.sbeBlockLength(), decoder.sbeSchemaVersion());
        return decoder;
    }

    @Override
    protected final void onFrame(DirectBuffer frame, int offset, int length) {
        byte type = length == 0 ? 0 : frame.getByte(offset);
        try {
            if (type == Soup.LOGIN_REQUEST && claim() == null) {
                LoginRequest login = LoginRequest.decode(frame, offset, length);
                requestedSession = login.session();
                onlyListings = login.session().equals(LoginRequest.LISTINGS);
                scouting = onlyListings || login.session().equals(LoginRequest.SCOUTING);
                logIn(login.username(), login.password(), onlyListings);
            } else if (type == Soup.CLIENT_HEARTBEAT && claim() == null) {
                sendPacket(isAvailable() ? AVAILABLE : UNAVAILABLE);
                serveSoon();
            } else if (type == Soup.UNSEQUENCED_DATA && loggedIn()) {
                enqueue(frame, offset + 1, length - 1);
            } else if (type == Soup.DEBUG && loggedIn()) {
                onNotice(Notice.decode(frame, offset, length));
            } else if (type == Soup.LOGOUT_REQUEST) {
                close();
            } else if (type != Soup.CLIENT_HEARTBEAT && type != Soup.DEBUG) {
                throw new MalformedPacketException("a packet of this type is not expected now");
            }
        } catch (MalformedPacketException e) {
            drop(Notice.Code.PROTOCOL_ERROR, e.getMessage());
        }
    }

    @Override
    protected final int serve(long nowNanos) {
        int work = serveRequests(nowNanos) + catchUp(nowNanos) + (guests == null ? 0 : guests.poll(nowNanos));
        if (nanosSinceHeard(nowNanos) > Soup.SILENCE_LIMIT_NANOS) {
            drop(Notice.Code.TIMED_OUT, "no heartbeat");
        } else if (nanosSinceSent(nowNanos) >= OrderEntry.WAITING_HEARTBEAT_NANOS) {
            sendPacket(HEARTBEAT);
        }
        reviewLag(nowNanos);
        return work;
    }

    private void onNotice(Notice notice) {
        if (notice.code() == Notice.Code.AS_OF) {
            lag.onReadersClock(notice.number(), clock.nanoTime());
        }
        wantsEndsOfRecords |= notice.code() == Notice.Code.WHOLE;
    }

    private void reviewLag(long nowNanos) {
        boolean needsStamp = hasRoom() && lag.needsStamp(nowNanos, nanosSinceSent(nowNanos) == 0);
        if ((needsStamp || lag.needsReview(nowNanos)) && lag.review(oldestUnsentNanos(), nowNanos) != isLate) {
            isLate = !isLate;
            if (frontEnd.supply() == Supply.PROMPT) {
                sendPacket(isLate ? BACKLOG : AVAILABLE);
            }
        }
        if (needsStamp) {
            tell(new Notice(Notice.Code.AS_OF, lag.stamp(nowNanos), ""));
        }
    }

    /** So that a client does not take a login that waits its turn for a front end that has frozen. */
    @Override
    protected final void awaitVerdict(long nowNanos) {
        if (scouting && nanosSinceSent(nowNanos) >= OrderEntry.WAITING_HEARTBEAT_NANOS) {
            sendPacket(HEARTBEAT);
        }
    }

    @Override
    protected final void onSupply(Supply supply, boolean anotherMayBeBetter) {

        if (anotherMayBeBetter && !scouting) {
            sendAway();
        } else if (supply == Supply.PROMPT) {
            isLate = lag != null && lag.review(oldestUnsentNanos(), clock.nanoTime());
            sendPacket(isLate ? BACKLOG : AVAILABLE);
        } else {
            int paceMillis = anotherMayBeBetter ? 0 : SCOUTING_PACE_MILLIS;
            sendPacket(new Notice(Notice.Code.UNAVAILABLE, paceMillis, supply.trouble).encode());
        }
    }

    @Override
    protected final boolean loggedIn() {
        return accepted;
    }

    @Override
    protected final void drop(Notice.Code code, String reason) {
        sendPacket(new Notice(code, 0, reason).encode());
        close();
    }

    @Override
    protected final boolean isBacklogged() {
        return requests.size() >= MAX_WAITING_REQUESTS;
    }

    @Override
    protected final void onVerdict(LoginVerdict verdict) {
        if (!verdict.admits()) {
            reject(Notice.Code.NOT_AUTHORIZED, refusal(verdict), REJECTED);
            return;
        }
        String whyNoPlace = takePlace();
        accepted = whyNoPlace == null;
        if (accepted) {
            timelineId = verdict.timelineId();
            lag = new ReaderLag(frontEnd, clock.nanoTime());
            sendPacket(LoginAccepted.answering(requestedSession, timelineId, 1).encode());
        } else {
            reject(Notice.Code.TRY_AGAIN, whyNoPlace, NOT_AVAILABLE);
        }
    }

    private void reject(Notice.Code code, String reason, DirectBuffer rejection) {
        sendPacket(new Notice(code, 0, reason).encode());
        sendPacket(rejection);
        close();
    }

    private void enqueue(DirectBuffer message, int offset, int length) throws MalformedPacketException {
        if (length < Envelope.HEADER_BYTES
                || length > MAX_REQUEST_BYTES
                || header.wrap(message, offset).schemaId() != MessageHeaderDecoder.SCHEMA_ID) {
            throw new MalformedPacketException("a request is not an SBE message of the venue's schema");
        }
        byte[] copy = new byte[length];
        message.getBytes(offset, copy);
        if (onlyListings && Envelope.templateId(message, offset) != ReferenceQueryDecoder.TEMPLATE_ID) {
            throw new MalformedPacketException(
                    "a login for " + LoginRequest.LISTINGS + " may send only ReferenceQuery");
        }
        requests.add(new Request(new UnsafeBuffer(copy), clock.nanoTime()));
        serveSoon();
    }

    private int serveRequests(long nowNanos) {
        int served = 0;
        try {
            while (served < REQUESTS_PER_CYCLE
                    && !requests.isEmpty()
                    && hasRoom()
                    && take(requests.element().bytes(), nowNanos)) {
                requests.remove();
                served++;
            }
        } catch (MalformedPacketException e) {
            drop(Notice.Code.PROTOCOL_ERROR, e.getMessage());
        }
        if (!requests.isEmpty()) {
            serveSoon();
        }
        return served;
    }

    private boolean take(DirectBuffer request, long nowNanos) throws MalformedPacketException {
        int templateId = Envelope.templateId(request, 0);
        if (templateId != GuestQueryDecoder.TEMPLATE_ID) {
            return onRequest(templateId, request, nowNanos);
        }
        guests = guests == null ? new Guests(this, frontEnd) : guests;
        return guests.add(request);
    }

    @Override
    protected final int readingShare() {
        return guests == null ? 1 : Guests.READING_SHARE;
    }

    @Override
    final void endGuests() {
        if (guests != null) {
            guests.end();
        }
    }

    private void sendPacket(DirectBuffer whole) {
        sendFrame(whole, 0, whole.capacity());
    }
}
