package meridian.frontend.orders;

import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import meridian.client.Response;
import meridian.client.Responses;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.protocol.soup.Notice;
import meridian.simulator.SimulatedNetwork;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The first requests of a client that has been away, after it had placed 2,000 orders. */
@Tag("slow")
class ComingBackTest implements SessionListener {
    private static final int EARLIER_ORDERS = 2_000;

    private final SteppedVenue venue = new SteppedVenue();
    private final List<Response> outcomes = new ArrayList<>();
    private boolean ready;

    @BeforeEach
    void tradeAndGoAway() {
        venue.setSocketBytes(1 << 20);
        BareClient earlier = loggedIn(venue, 1, ALICE, 0);
        earlier.orders(1, EARLIER_ORDERS);
        venue.runMillis(500);
        earlier.link.close();
        venue.runMillis(5_000);
    }

    @Test
    void theTimeSpentOnMissedResponsesIsNotTakenFromTheNextOrdersLifetime() {
        SimulatedNetwork network = venue.newNetwork("10.1.0.1");
        var config = new SessionConfig(venue.addresses(), ALICE, SteppedVenue.PASSWORD).resumingFrom(1);
        Session session = new Session(network, venue, config, this);
        for (int millis = 0; millis < 5_000 && outcomes.isEmpty(); millis++) {
            if (ready && session.unanswered() == 0) {
                session.send(Messages.order(0), 0, Messages.order(0).capacity());
            }
            session.doWork(venue.nanoTime());
            network.poll(0);
            venue.runMillis(1);
        }

        assertThat(outcomes).singleElement().isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void sendingOnceMoreAllThatMayHaveBeenLostDoesNotHoldBackTheNextOrder() {
        BareClient back = loggedIn(venue, 2, ALICE, 0);
        back.orders(1, EARLIER_ORDERS + 1);
        venue.runMillis(100);

        assertThat(back.outcomes()).containsExactly(EARLIER_ORDERS + 1L);
    }

    @Test
    void butSendingItAllTwiceIsWaste() {
        BareClient back = loggedIn(venue, 2, ALICE, 0);
        back.orders(1, EARLIER_ORDERS);
        back.orders(1, EARLIER_ORDERS + 1);
        venue.runMillis(500);

        assertThat(back.codes()).contains(Notice.Code.ALREADY_SEQUENCED);
        assertThat(back.outcomes()).isEmpty();
    }

    @Override
    public void onResponse(long number, DirectBuffer message, int offset, int length) {
        Response response = Responses.decode(number, message, offset);
        if (!ready) {
            venue.runMillis(1); // As if it wrote each to a database.
        } else if (response.clientOrderId() != 0) {
            outcomes.add(response);
        }
    }

    @Override
    public void onReady(InetSocketAddress frontEnd) {
        ready = true;
    }

    @Override
    public void onFailed(String reason) {
        throw new AssertionError(reason);
    }
}
