package meridian.operator;

import static meridian.operator.venue.ExampleVenue.ALICE;
import static meridian.operator.venue.ExampleVenue.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import meridian.client.MassQuote;
import meridian.client.Order;
import meridian.client.Protection;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.client.Trigger;
import meridian.operator.venue.Venue;
import meridian.protocol.sbe.Side;

/** Uses the newest kinds of order while the cluster version can still be rolled back, on a book that the old release's clients leave alone. */
final class NewOrderTypes implements AutoCloseable {

    private static final int ETHER = 2;
    private static final long BEST_ASK = 300_150;
    private static final long QUANTITY = 10;

    private final Venue venue;
    private final Inbox inbox = new Inbox();
    private final TraderClient alice;
    private volatile String timeline;

    /** Trades a stop and a quote, and leaves four orders open. */
    NewOrderTypes(Venue venue) {
        this.venue = venue;
        alice = venue.as(ALICE).trader(session -> session.onTimeline(name -> timeline = name), inbox);
        Venue.outcome(
                alice.setProtection(Protection.within(Duration.ofSeconds(1)).fills(10)));
        Venue.outcome(alice.quote(MassQuote.on(ETHER).bid(290_000, QUANTITY).ask(BEST_ASK - 1, QUANTITY)));
        Venue.outcome(alice.place(Order.market(ETHER, Side.Buy, QUANTITY)
                .when(Trigger.stop(BEST_ASK - 1).byLastTrade())));
        Venue.outcome(alice.place(Order.market(ETHER, Side.Sell, QUANTITY).when(Trigger.stop(280_000))));
        Order bid = Order.limit(ETHER, Side.Buy, 290_000, QUANTITY);
        Venue.outcome(alice.place(bid.goodTill(Instant.now().plus(Duration.ofDays(1)))));
        Venue.outcome(alice.place(bid));
        try (TraderClient bob = venue.as(BOB).trader(response -> {})) {
            Venue.outcome(bob.place(Order.market(ETHER, Side.Buy, QUANTITY)));
            // This takes the last trade back below the trigger, for the next time.
            Venue.outcome(bob.place(Order.market(ETHER, Side.Sell, QUANTITY)));
        }
        assertThat(inbox.await(2, Response.OrderFilled.class))
                .extracting(Response.OrderFilled::price)
                .containsExactly(BEST_ASK - 1, BEST_ASK);
    }

    /** The older release must hand over responses of a version that it lacks, and still have every order. */
    void expectTheOlderReleaseToHaveKeptAll() {
        assertThat(Venue.outcome(alice.massCancel(ETHER)).count()).isEqualTo(4);
        alice.close();
        List<Response> heard = inbox.all(Response.class);
        Inbox again = new Inbox();
        venue.as(ALICE)
                .trader(session -> session.resumingFrom(heard.get(0).number(), timeline), again)
                .close();
        assertThat(again.all(Response.class)).startsWith(heard.toArray(Response[]::new));
    }

    @Override
    public void close() {
        alice.close();
    }
}
