package meridian.replica.serve;

import java.util.ArrayDeque;
import java.util.Queue;
import meridian.core.view.SessionView;
import meridian.platform.net.Link;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.MalformedPacketException;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * A SoupBinTCP client that sends SBE requests, which are answered one at a time and in order. SoupBinTCP's own numbers
 * start at 1 on every connection and mean nothing here.
 */
public abstract class SoupConnection extends ClientConnection {
    private static final int MAX_REQUEST_BYTES = 256;
    private static final int MAX_WAITING_REQUESTS = 2048;
    private static final int REQUESTS_PER_CYCLE = 16;
    private static final DirectBuffer HEARTBEAT = Soup.packet(Soup.SERVER_HEARTBEAT);
    private static final DirectBuffer REJECTED = Soup.packet(Soup.LOGIN_REJECTED, Soup.NOT_AUTHORIZED);
    private static final DirectBuffer NOT_AVAILABLE = Soup.packet(Soup.LOGIN_REJECTED, Soup.SESSION_NOT_AVAILABLE);
    private static final DirectBuffer ACCEPTED = new LoginAccepted(OrderEntry.SESSION_NAME, 1).encode();

    private final Queue<DirectBuffer> requests = new ArrayDeque<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ExpandableArrayBuffer packet = new ExpandableArrayBuffer();
    private Admission admission;
    private SessionView session;
    private Answer answer;
    private int answerPosition;

    protected SoupConnection(ClientServer server, Link link) {
        super(server, link);
    }

    /** Returns false to be given the same request again in the next cycle. */
    protected abstract boolean onRequest(int templateId, DirectBuffer request, long nowNanos)
            throws MalformedPacketException;

    /** The last message of an answer has been sent. */
    protected void onAnswered() {}

    /** The role's own work for this client in each cycle. */
    protected int catchUp(long nowNanos) {
        return 0;
    }

    protected final SessionView session() {
        return session;
    }

    /** Sends it once it is certified, as fast as the client reads. Further requests wait until then. */
    protected final void answer(Answer messages) {
        answer = messages;
        answerPosition = 0;
    }

    protected final <D extends MessageDecoderFlyweight> D decode(D decoder, DirectBuffer request)
            throws MalformedPacketException {
        if (request.capacity() < Envelope.HEADER_BYTES + decoder.sbeBlockLength()) {
            throw new MalformedPacketException("a request is too short for its template");
        }
        decoder.wrap(request, Envelope.HEADER_BYTES, decoder.sbeBlockLength(), decoder.sbeSchemaVersion());
        return decoder;
    }

    /** For certified output. Anything read from the core must go through {@link #answer}. */
    public final void send(DirectBuffer message, int offset, int length) {
        sendFrame(packet, 0, Soup.data(packet, Soup.SEQUENCED_DATA, message, offset, length));
    }

    @Override
    protected final void onFrame(DirectBuffer frame, int offset, int length) {
        byte type = length == 0 ? 0 : frame.getByte(offset);
        try {
            if (type == Soup.LOGIN_REQUEST && admission == null) {
                LoginRequest login = LoginRequest.decode(frame, offset, length);
                admission = admit(login.username(), login.password());
            } else if (type == Soup.UNSEQUENCED_DATA && loggedIn()) {
                enqueue(frame, offset + 1, length - 1);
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
        if (!loggedIn()) {
            return admission != null && admission.decided(nowNanos) ? answerLogin() : 0;
        }
        int work = serveRequests(nowNanos) + catchUp(nowNanos);
        if (nanosSinceHeard(nowNanos) > Soup.SILENCE_LIMIT_NANOS) {
            drop(Notice.Code.TIMED_OUT, "no heartbeat");
        } else if (nanosSinceSent(nowNanos) >= OrderEntry.WAITING_HEARTBEAT_NANOS) {
            sendPacket(HEARTBEAT);
        }
        return work;
    }

    @Override
    protected final boolean loggedIn() {
        return session != null;
    }

    @Override
    protected final void drop(Notice.Code code, String reason) {
        sendPacket(new Notice(code, 0, reason).encode());
        close();
    }

    private int answerLogin() {
        session = admission.session();
        if (session == null) {
            sendPacket(new Notice(Notice.Code.NOT_AUTHORIZED, 0, admission.refusal()).encode());
            sendPacket(REJECTED);
            close();
            return 1;
        }
        String whyNoPlace = takePlace(session);
        if (whyNoPlace == null) {
            sendPacket(ACCEPTED);
        } else {
            sendPacket(new Notice(Notice.Code.TRY_AGAIN, 0, whyNoPlace).encode());
            sendPacket(NOT_AVAILABLE);
            close();
        }
        return 1;
    }

    private void enqueue(DirectBuffer message, int offset, int length) throws MalformedPacketException {
        if (length < Envelope.HEADER_BYTES
                || length > MAX_REQUEST_BYTES
                || header.wrap(message, offset).schemaId() != MessageHeaderDecoder.SCHEMA_ID) {
            throw new MalformedPacketException("a request is not an SBE message of the venue's schema");
        }
        byte[] copy = new byte[length];
        message.getBytes(offset, copy);
        requests.add(new UnsafeBuffer(copy));
        if (requests.size() == MAX_WAITING_REQUESTS) {
            link.pauseReading(true);
        }
    }

    private int serveRequests(long nowNanos) {
        int work = sendAnswer();
        try {
            while (work < REQUESTS_PER_CYCLE && answer == null && !requests.isEmpty() && hasRoom()) {
                DirectBuffer request = requests.peek();
                if (!onRequest(Envelope.templateId(request, 0), request, nowNanos)) {
                    break;
                }
                if (requests.size() == MAX_WAITING_REQUESTS) {
                    link.pauseReading(false);
                }
                requests.remove();
                work += 1 + sendAnswer();
            }
        } catch (MalformedPacketException e) {
            drop(Notice.Code.PROTOCOL_ERROR, e.getMessage());
        }
        return work;
    }

    private int sendAnswer() {
        if (answer == null) {
            return 0;
        }
        int from = answerPosition;
        answerPosition = answer.send(from, this);
        if (answerPosition == answer.length()) {
            answer = null;
            onAnswered();
        }
        return answerPosition > from ? 1 : 0;
    }

    private void sendPacket(DirectBuffer whole) {
        sendFrame(whole, 0, whole.capacity());
    }
}
