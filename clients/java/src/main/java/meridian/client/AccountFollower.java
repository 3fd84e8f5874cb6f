package meridian.client;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import meridian.client.connection.ConnectionListener;
import meridian.client.connection.SoupReplicaConnection;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.sbe.FollowedThroughDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.ResponseOfDecoder;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Notice;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Follows what every session of an account is sent, in the venue's order, and disturbs none of them. It moves between the front ends
 * for order entry without a gap or a repeat, and fails if it cannot. It has no thread: poll its network, and call {@link #doWork}.
 */
public final class AccountFollower extends SoupReplicaConnection {
    /** @param message the response in SBE, which fills the buffer */
    public record Sent(int sessionId, Response response, DirectBuffer message) {}

    public interface Listener extends ConnectionListener {
        /** All that the records up to this one have brought since the last call, which may be nothing. The first call says where it begins. */
        void onResponses(List<Sent> responses, long throughSequence);
    }

    private final Listener listener;
    private final ResponseOfDecoder origin = new ResponseOfDecoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private List<Sent> unfinished = new ArrayList<>();
    private int sessionOfNext;
    private long numberInSession;
    private long nextNumber;
    private long timeline;
    private long throughVenueNanos;

    public AccountFollower(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> gateways,
            int sessionId,
            String password,
            Listener listener) {
        super(network, clock, gateways, sessionId, password, listener);
        this.listener = listener;
    }

    /** The venue time of the record that its listener was last told of. */
    public long throughVenueNanos() {
        return throughVenueNanos;
    }

    @Override
    protected LoginRequest loginRequest(String username, String password) {
        return new LoginRequest(username, password, LoginRequest.FOLLOWING, nextNumber);
    }

    @Override
    protected void resume() {
        if (nextNumber != 0 && timeline != connectedTimeline()) {
            giveUp("the venue has restarted, and may have lost responses");
        }
        timeline = connectedTimeline();
        unfinished.clear();
        sessionOfNext = 0;
    }

    @Override
    protected void onClosing(Notice notice) {
        if (notice.code() == Notice.Code.GONE || (notice.code() == Notice.Code.LOGGED_OUT && connected())) {
            giveUp(notice.text());
        } else {
            super.onClosing(notice);
        }
    }

    @Override
    protected void onMessage(int templateId, DirectBuffer message, int offset, int length) {
        if (sessionOfNext != 0) {
            byte[] copy = new byte[length];
            message.getBytes(offset, copy);
            unfinished.add(new Sent(
                    sessionOfNext, Responses.decode(numberInSession, message, offset), new UnsafeBuffer(copy)));
            sessionOfNext = 0;
        } else if (templateId == ResponseOfDecoder.TEMPLATE_ID) {
            sessionOfNext = origin.wrapAndApplyHeader(message, offset, header).sessionId();
            numberInSession = origin.number();
        } else if (templateId == FollowedThroughDecoder.TEMPLATE_ID) {
            var through = new FollowedThroughDecoder().wrapAndApplyHeader(message, offset, header);
            List<Sent> finished = unfinished;
            unfinished = new ArrayList<>();
            nextNumber = through.number() + 1;
            throughVenueNanos = through.time();
            listener.onResponses(finished, through.sequence());
        }
    }
}
