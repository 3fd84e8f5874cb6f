package meridian.frontend.orders;

import java.util.ArrayList;
import java.util.List;
import meridian.client.Response;
import meridian.client.Responses;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.soup.LoginAccepted;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.MalformedPacketException;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Soup;
import meridian.simulator.SimulatedNetwork;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** One connection that sends what a test tells it to, and writes down all that it gets. */
final class BareClient implements LinkHandler {
    final List<Response> responses = new ArrayList<>();
    final List<Notice> notices = new ArrayList<>();
    final Link link;
    Runnable reset;
    boolean accepted;
    String timeline;
    boolean closed;
    char rejection;
    long longestSilenceNanos;

    private final SteppedVenue venue;
    private long nextNumber;
    private long heardNanos;

    BareClient(SteppedVenue venue, int frontEnd, String host) {
        this.venue = venue;
        SimulatedNetwork network = venue.newNetwork(host);
        reset = () -> network.resetLinks(() -> true);
        link = network.connect(venue.frontEnd(frontEnd).address(), Wire.SOUP, this);
        network.poll(0);
        venue.stepAlso(nowNanos -> network.poll(0));
        heardNanos = venue.nanoTime();
    }

    /** On a channel of the broker's. */
    BareClient(SteppedVenue venue, int frontEnd, Broker broker) {
        this.venue = venue;
        link = broker.network.connect(venue.frontEnd(frontEnd).address(), Wire.SOUP, this);
        heardNanos = venue.nanoTime();
        venue.runMillis(3);
    }

    BareClient(SteppedVenue venue, int frontEnd) {
        this(venue, frontEnd, "10.0.0.1");
    }

    static BareClient loggedIn(SteppedVenue venue, int frontEnd, int sessionId, long firstResponse) {
        BareClient client = new BareClient(venue, frontEnd).logIn(sessionId, SteppedVenue.PASSWORD, firstResponse);
        venue.runMillis(10);
        return client;
    }

    BareClient logIn(int sessionId, String password, long firstResponse) {
        send(new LoginRequest(Integer.toString(sessionId), password, "", firstResponse).encode());
        return this;
    }

    void send(DirectBuffer packet) {
        link.send(packet, 0, packet.capacity());
        link.flush();
    }

    void request(DirectBuffer request) {
        ExpandableArrayBuffer packet = new ExpandableArrayBuffer();
        link.send(packet, 0, Soup.data(packet, Soup.UNSEQUENCED_DATA, request, 0, request.capacity()));
        link.flush();
    }

    void orders(long firstId, long lastId) {
        for (long id = firstId; id <= lastId; id++) {
            request(Messages.order(id));
        }
    }

    List<Long> outcomes() {
        return responses.stream()
                .map(Response::clientOrderId)
                .filter(id -> id != 0)
                .toList();
    }

    List<Notice.Code> codes() {
        return notices.stream().map(Notice::code).toList();
    }

    Response last() {
        return responses.get(responses.size() - 1);
    }

    Notice lastNotice() {
        return notices.get(notices.size() - 1);
    }

    @Override
    public void onOpen(Link opened) {}

    @Override
    public void onFrame(Link from, DirectBuffer packet, int offset, int length) {
        longestSilenceNanos = Math.max(longestSilenceNanos, venue.nanoTime() - heardNanos);
        heardNanos = venue.nanoTime();
        switch (packet.getByte(offset)) {
            case Soup.SEQUENCED_DATA -> responses.add(Responses.decode(nextNumber++, packet, offset + 1));
            case Soup.DEBUG -> notices.add(Notice.decode(packet, offset, length));
            case Soup.LOGIN_REJECTED -> rejection = (char) packet.getByte(offset + 1);
            case Soup.LOGIN_ACCEPTED -> onAccepted(packet, offset, length);
            case Soup.SERVER_HEARTBEAT -> {}
            default -> throw new AssertionError("the front end sent a packet of an unknown type");
        }
    }

    private void onAccepted(DirectBuffer packet, int offset, int length) {
        try {
            nextNumber = LoginAccepted.decode(packet, offset, length).nextNumber();
            timeline = LoginAccepted.decode(packet, offset, length).session();
            accepted = true;
        } catch (MalformedPacketException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void onClose(Link closing, String reason) {
        closed = true;
    }
}
