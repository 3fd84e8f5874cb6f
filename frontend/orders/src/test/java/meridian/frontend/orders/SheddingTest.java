package meridian.frontend.orders;

import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.client.Response;
import meridian.delivery.orders.Waste;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ClearingLogonEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.FixRequestEncoder;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exactly what is shed or refused, and when. A close that reaches this spot book is rejected with {@code InvalidField}. */
@Tag("slow")
class SheddingTest {
    private SteppedVenue venue = new SteppedVenue();

    @ParameterizedTest
    @CsvSource({"980, false", "1010, true"})
    void anOrderIsShedOnlyAfterASecond(int outageMillis, boolean shed) {
        BareClient alice = waitingBehindAFlood();
        alice.orders(1, 1);

        endOutageAfter(outageMillis);

        assertThat(reasons(alice)).isEqualTo(shed ? List.of(RejectReason.Overloaded) : List.of());
        assertThat(alice.outcomes()).hasSize(1);
    }

    @Test
    void aTaggedOrderThatIsShedUsesUpItsTag() {
        venue = SteppedVenue.onTheNewestVersion();
        BareClient alice = waitingBehindAFlood();
        alice.request(Messages.of(
                new ExtendedOrderEncoder(), order -> order.clientOrderId(1).tag("a")));
        endOutageAfter(1_010);

        alice.request(Messages.of(
                new ExtendedOrderEncoder(), order -> order.clientOrderId(2).tag("a")));
        venue.runMillis(1_000);

        assertThat(reasons(alice)).containsExactly(RejectReason.Overloaded, RejectReason.Overloaded);
        assertThat(((Response.Rejected) alice.last()).finalForTag()).isTrue();
    }

    /** The core gives that reason only once it has counted the FIX message, and so reports it to the engine. */
    @Test
    void aFixOrderIsShedWithinItsFixRequest() {
        venue = SteppedVenue.onTheNewestVersion();
        venue.sequence.append(
                RecordKind.SERVICE,
                1,
                Messages.of(
                        new ClearingLogonEncoder(),
                        logon -> logon.sessionId(ALICE).msgSeqNum(1).senderCompId("ALICE")));
        UnsafeBuffer request = new UnsafeBuffer(
                new byte[Envelope.FIX_CARGO_OFFSET + Envelope.HEADER_BYTES + ExtendedOrderEncoder.BLOCK_LENGTH]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        Envelope.begin(new ExtendedOrderEncoder(), header, request, Envelope.FIX_CARGO_OFFSET);
        Envelope.begin(new FixRequestEncoder(), header, request, 0)
                .clientOrderId(1)
                .logon(1)
                .msgSeqNum(2)
                .kind(FixRequestKind.NewOrder)
                .clOrdId("a");
        header.blockLength(request.capacity() - Envelope.HEADER_BYTES);
        BareClient alice = waitingBehindAFlood();
        alice.request(request);

        endOutageAfter(1_010);

        assertThat(reasons(alice)).containsExactly(RejectReason.Overloaded);
    }

    /** Her second order was sent 20 ms after her first, but read a long cycle later. */
    @Test
    void aDesksOwnStallDoesNotMakeASessionIgnoreItsWarning() {
        BareClient alice = waitingBehindAFloodOf(14_000);
        alice.orders(1, 1);
        venue.runMillis(20);
        venue.frontEnd(1).frozen = true;
        alice.orders(2, 2);
        venue.runMillis(550);
        venue.frontEnd(1).frozen = false;

        endOutageAfter(10);

        assertThat(reasons(alice)).isEmpty();
        assertThat(alice.outcomes()).hasSize(2);
    }

    @Test
    void aClosePassesThoseWhoWaitThoughItsSessionHasOthersOnTheirWay() {
        BareClient alice = waitingBehindAFlood();
        long inFlight = venue.frontEnd(1).gauge("requests_in_flight");
        LongStream.rangeClosed(1, 17).forEach(id -> alice.request(Messages.close(id)));
        venue.runMillis(5);

        assertThat(venue.frontEnd(1).gauge("requests_in_flight")).isEqualTo(inFlight + 16);
    }

    @Test
    void andNotEvenThenIfTheVenueWouldBeLeftIdle() {
        venue.setSocketBytes(1 << 20);
        BareClient alice = BareClient.loggedIn(venue, 1, ALICE, 0);
        venue.runMillis(1_000);
        venue.quorum = false;
        alice.orders(1, 2_000);
        venue.runMillis(10);
        assertThat(venue.frontEnd(1).gauge("sessions_held")).isOne();

        endOutageAfter(1_200);

        assertThat(reasons(alice)).isEmpty();
        assertThat(alice.outcomes()).hasSize(2_000);
    }

    @Test
    void noCloseIsShed() {
        BareClient alice = waitingBehindAFlood();
        alice.orders(1, 1);
        LongStream.rangeClosed(2, 201).forEach(id -> alice.request(Messages.close(id)));
        alice.orders(202, 202);

        endOutageAfter(1_200);

        List<RejectReason> reasons = reasons(alice);
        assertThat(reasons).hasSize(202).startsWith(RejectReason.Overloaded).endsWith(RejectReason.Overloaded);
        assertThat(reasons.subList(1, 201)).containsOnly(RejectReason.InvalidField);
    }

    @Test
    void norRefusedByTheLibraryButTheirDeadlinesApply() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        for (int outage = 1; outage <= 2; outage++) {
            venue.quorum = false;
            alice.order();
            venue.runMillis(1_300);

            assertThat(alice.offerOrder()).isZero();
            assertThat(IntStream.range(0, 20).filter(close -> alice.offer(Messages.close(0)) != 0))
                    .hasSize(16);

            endOutageAfter(2_000);
            assertThat(alice.count(RejectReason.DeadlinePassed)).isEqualTo(17L * outage);
        }
    }

    @Test
    void aTraderWithAFullWindowCanCloseEachOfManyPositions() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.quorum = false;
        IntStream.range(0, 100).forEach(slice -> alice.offer(Messages.close(0)));
        venue.runMillis(1_300);
        assertThat(alice.offer(Messages.close(0))).isZero();

        assertThat(IntStream.rangeClosed(2, 201).filter(instrument -> alice.offer(close(0, instrument)) != 0))
                .hasSize(200);

        endOutageAfter(10);
        assertThat(alice.count(RejectReason.UnknownInstrument)).isEqualTo(200);
    }

    /** Otherwise her order would be shed after half a second. */
    @Test
    void andIsNotTakenToIgnoreAWarningForThat() {
        BareClient alice = waitingBehindAFloodOf(14_000);
        alice.orders(1, 1);
        venue.runMillis(600);
        IntStream.rangeClosed(2, 201).forEach(id -> alice.request(close(id, id)));

        endOutageAfter(10);

        assertThat(reasons(alice)).hasSize(200).containsOnly(RejectReason.UnknownInstrument);
    }

    @Test
    void aCloseThatDoesNotReduceIsWaste() {
        var rejection = Messages.of(new RejectedEncoder(), rejected -> rejected.reason(RejectReason.WouldNotReduce));

        assertThat(Waste.isRefusal(RejectedEncoder.TEMPLATE_ID, rejection, 0)).isTrue();
    }

    private static UnsafeBuffer close(long clientOrderId, int instrumentId) {
        UnsafeBuffer close = Messages.close(clientOrderId);
        new NewOrderEncoder().wrap(close, Envelope.HEADER_BYTES).instrumentId((short) instrumentId);
        return close;
    }

    private BareClient waitingBehindAFlood() {
        return waitingBehindAFloodOf(10_000);
    }

    private BareClient waitingBehindAFloodOf(int orders) {
        venue.setSocketBytes(1 << 20);
        BareClient alice = BareClient.loggedIn(venue, 1, ALICE, 0);
        BareClient flooder = BareClient.loggedIn(venue, 1, BOB, 0);
        venue.runMillis(1_000);
        venue.quorum = false;
        flooder.orders(1, orders);
        venue.runMillis(5);
        return alice;
    }

    private void endOutageAfter(int millis) {
        venue.runMillis(millis);
        venue.quorum = true;
        venue.runMillis(100);
    }

    private static List<RejectReason> reasons(BareClient client) {
        return client.responses.stream()
                .filter(Response.Rejected.class::isInstance)
                .map(response -> ((Response.Rejected) response).reason())
                .toList();
    }
}
