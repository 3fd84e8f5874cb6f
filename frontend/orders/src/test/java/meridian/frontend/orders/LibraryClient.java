package meridian.frontend.orders;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import meridian.client.Response;
import meridian.client.Responses;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.platform.Clock;
import meridian.protocol.sbe.RejectReason;
import meridian.simulator.Host;
import org.agrona.DirectBuffer;

/** The client library's session, on a machine whose clocks have nothing to do with the venue's. */
final class LibraryClient implements SessionListener, Clock {
    final List<Response> responses = new ArrayList<>();
    final Session session;
    final Host host;
    final Uplink uplink;
    /** More than 1 for a program whose thread keeps stalling. */
    int cycleMillis = 1;

    boolean auditFails;
    boolean auditOrdersOnce;
    int logins;
    String failure;
    long longestWaitMillis;
    long refusals;

    private final SteppedVenue venue;
    private final Map<Long, Long> sentNanos = new HashMap<>();
    private InetSocketAddress frontEnd;

    /** Lets time pass until it has logged in. */
    LibraryClient(SteppedVenue venue, int sessionId) {
        this(venue, sessionId, "10.0.1." + sessionId);
        venue.runMillis(15);
    }

    /** One of very many, which log in together. */
    static LibraryClient connecting(SteppedVenue venue, int sessionId) {
        return new LibraryClient(venue, sessionId, "10.1." + sessionId / 256 + "." + sessionId % 256);
    }

    private LibraryClient(SteppedVenue venue, int sessionId, String address) {
        this(venue, sessionId, address, venue.addresses());
    }

    LibraryClient(SteppedVenue venue, int sessionId, String address, List<InetSocketAddress> frontEnds) {
        this.venue = venue;
        host = new Host(address);
        uplink = new Uplink(venue.newNetwork(host), venue);
        session = new Session(uplink, this, new SessionConfig(frontEnds, sessionId, SteppedVenue.PASSWORD), this);
        venue.stepAlso(nowNanos -> {
            if (TimeUnit.NANOSECONDS.toMillis(nowNanos) % cycleMillis == 0) {
                uplink.poll(0);
                session.doWork(nanoTime());
            }
        });
    }

    /** One of a broker's, which share its connections. */
    LibraryClient(SteppedVenue venue, int sessionId, String password, Broker broker) {
        this.venue = venue;
        host = broker.host;
        uplink = broker.uplink;
        session = new Session(broker.network, this, new SessionConfig(broker.frontEnds, sessionId, password), this);
        venue.stepAlso(nowNanos -> session.doWork(nanoTime()));
    }

    static long longestWaitMillis(List<LibraryClient> clients) {
        return clients.stream()
                .mapToLong(client -> client.longestWaitMillis)
                .max()
                .orElseThrow();
    }

    static long worstWaitMillis(List<LibraryClient> clients) {
        return clients.stream()
                .mapToLong(client -> client.worstWaitMillis())
                .max()
                .orElseThrow();
    }

    @Override
    public void onRequest(DirectBuffer request, int offset, int length, long nowNanos) {
        if (auditFails) {
            throw new IllegalStateException("the disk is full");
        }
        if (auditOrdersOnce) {
            auditOrdersOnce = false;
            order();
        }
    }

    SteppedFrontEnd frontEnd() {
        return venue.frontEnd(venue.addresses().indexOf(frontEnd) + 1);
    }

    void order() {
        send(Messages.order(0));
    }

    /** Keeps to the session's window. Returns the client order ID, or 0 if the order was refused. */
    long offerOrder() {
        return offer(Messages.order(0));
    }

    long offer(DirectBuffer request) {
        if (!session.hasRoomFor(request, 0, request.capacity())) {
            refusals++;
            return 0;
        }
        return send(request);
    }

    /** It counts a request that is still waiting. */
    long worstWaitMillis() {
        long oldestNanos = sentNanos.getOrDefault(session.nextClientOrderId() - session.unanswered(), nanoTime());
        return Math.max(longestWaitMillis, TimeUnit.NANOSECONDS.toMillis(nanoTime() - oldestNanos));
    }

    /** As the two seconds do when an outage ends. */
    void startWaitsAfresh() {
        sentNanos.replaceAll((id, nanos) -> nanoTime());
    }

    /** Returns its client order ID. */
    long send(DirectBuffer request) {
        long id = session.send(request, 0, request.capacity());
        sentNanos.put(id, nanoTime());
        return id;
    }

    long count(RejectReason reason) {
        return responses.stream()
                .filter(response -> response instanceof Response.Rejected rejected && rejected.reason() == reason)
                .count();
    }

    List<Response> outcomes() {
        return responses.stream()
                .filter(response -> response.clientOrderId() != 0)
                .toList();
    }

    @Override
    public void onResponse(long number, DirectBuffer message, int offset, int length) {
        Response response = Responses.decode(number, message, offset);
        responses.add(response);
        if (response.clientOrderId() != 0) {
            long waitNanos = nanoTime() - sentNanos.remove(response.clientOrderId());
            longestWaitMillis = Math.max(longestWaitMillis, TimeUnit.NANOSECONDS.toMillis(waitNanos));
        }
    }

    @Override
    public void onReady(InetSocketAddress address) {
        frontEnd = address;
        logins++;
    }

    @Override
    public void onFailed(String reason) {
        failure = reason;
    }

    @Override
    public long nanoTime() {
        return venue.nanoTime() - TimeUnit.DAYS.toNanos(3);
    }

    @Override
    public long epochNanos() {
        return venue.epochNanos() + TimeUnit.HOURS.toNanos(1);
    }
}
