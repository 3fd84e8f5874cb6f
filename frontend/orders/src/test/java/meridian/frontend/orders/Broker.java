package meridian.frontend.orders;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import meridian.client.shared.SharingNetwork;
import meridian.simulator.Host;

/** A machine whose sessions share their connections. */
final class Broker {
    final Host host = new Host("10.0.4.1");
    final Uplink uplink;
    final SharingNetwork network;
    final List<InetSocketAddress> frontEnds;
    boolean stalled;

    private final SteppedVenue venue;

    Broker(SteppedVenue venue, List<InetSocketAddress> frontEnds) {
        this.venue = venue;
        this.frontEnds = frontEnds;
        uplink = new Uplink(venue.newNetwork(host), venue);
        network = new SharingNetwork(uplink, venue);
        venue.stepAlso(nowNanos -> {
            if (!stalled) {
                network.poll(0);
            }
        });
    }

    LibraryClient session(int sessionId) {
        return sessions(sessionId, sessionId).get(0);
    }

    /** Lets time pass until they have logged in. */
    List<LibraryClient> sessions(int first, int last) {
        List<LibraryClient> sessions = IntStream.rangeClosed(first, last)
                .mapToObj(id -> new LibraryClient(venue, id, SteppedVenue.PASSWORD, this))
                .toList();
        venue.runMillis(100);
        return sessions;
    }

    /** At the first front end. */
    BareClient bare(int sessionId, String password) {
        BareClient client = new BareClient(venue, 1, this).logIn(sessionId, password, 0);
        venue.runMillis(15);
        return client;
    }
}
