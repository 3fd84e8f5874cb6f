package meridian.frontend.orders;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.BOB;
import static meridian.frontend.orders.SteppedVenue.FIRST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.LAST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.LIMITED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.client.Response;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.Soup;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTest {
    private final SteppedVenue venue = new SteppedVenue();
    private final BareClient alice = loggedIn(venue, 1, ALICE, 0);

    @Test
    void copiesAndSkippedIdsGetNoticesAndUseUpNothing() {
        alice.orders(1, 1);
        alice.orders(1, 1);
        venue.runMillis(10);
        alice.orders(1, 1);
        alice.orders(3, 3);
        alice.orders(2, 2);
        venue.runMillis(10);

        assertThat(alice.outcomes()).containsExactly(1L, 2L);
        assertThat(alice.codes())
                .containsExactly(Code.LOGGED_IN, Code.ALREADY_PENDING, Code.ALREADY_SEQUENCED, Code.SKIPPED_ID);
        assertThat(alice.lastNotice().number()).isEqualTo(2);
    }

    @Test
    void anOrderWithoutADeadlineIsRejectedIfItIsHeldUpForTwoSeconds() {
        venue.quorum = false;
        alice.orders(1, 1);
        venue.runMillis(1_000);
        alice.orders(2, 2);
        venue.runMillis(1_000);
        venue.quorum = true;
        venue.runMillis(10);

        assertThat(((Response.Rejected) alice.responses.get(1)).reason()).isEqualTo(RejectReason.DeadlinePassed);
        assertThat(alice.responses.get(2)).isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void aClientOnTheFirstSchemaTrades() {
        int blockLength = NewOrderDecoder.displayQuantityEncodingOffset();
        UnsafeBuffer order = new UnsafeBuffer(Messages.order(1), 0, Envelope.HEADER_BYTES + blockLength);
        new MessageHeaderEncoder().wrap(order, 0).blockLength(blockLength).version(1);
        alice.request(order);
        venue.runMillis(10);

        assertThat(alice.last()).isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void aWellFramedBadRequestIsRejectedByTheSequence() {
        alice.request(new UnsafeBuffer(Messages.order(1), 0, Envelope.MIN_REQUEST_BYTES));
        venue.runMillis(10);

        assertThat(((Response.Rejected) alice.last()).reason()).isEqualTo(RejectReason.Malformed);
        assertThat(alice.closed).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "X", "Ushort", "Lagain", "GET / HTTP/1.1"})
    void badBytesCloseTheirOwnConnectionOnly(String packet) {
        BareClient bob = loggedIn(venue, 1, BOB, 0);
        bob.send(Soup.packet(packet.getBytes(US_ASCII)));
        bob.orders(1, 1);
        alice.orders(1, 1);
        venue.runMillis(10);

        assertThat(bob.lastNotice().code()).isEqualTo(Code.PROTOCOL_ERROR);
        assertThat(bob.closed).isTrue();
        assertThat(venue.count(RecordKind.REQUEST, BOB)).isZero();
        assertThat(alice.outcomes()).containsExactly(1L);
    }

    @Test
    void aReaderThatPausesCatchesUpWithoutAGap() {
        alice.link.pauseReading(true);
        alice.orders(1, 20_000);
        venue.runMillis(2_000);
        alice.link.pauseReading(false);
        venue.runMillis(2_000);

        assertThat(alice.outcomes())
                .isEqualTo(LongStream.rangeClosed(1, 20_000).boxed().toList());
    }

    @Test
    void aReaderThatStopsIsDisconnectedAndLosesNothing() {
        alice.link.pauseReading(true);
        alice.orders(1, 20_000);
        venue.runMillis(1_000);
        BareClient bob = loggedIn(venue, 1, BOB, 0);
        bob.orders(1, 1);
        venue.runMillis(5);
        assertThat(bob.outcomes()).containsExactly(1L);

        venue.runMillis(2_500);
        assertThat(venue.frontEnd(1).gauge("closed_slow_reader")).isEqualTo(1);
        alice.link.pauseReading(false);
        venue.runMillis(5);
        BareClient again = loggedIn(venue, 2, ALICE, alice.last().number() + 1);
        venue.runMillis(2_000);

        List<Long> outcomes = new ArrayList<>(alice.outcomes());
        outcomes.addAll(again.outcomes());
        assertThat(outcomes).isEqualTo(LongStream.rangeClosed(1, 20_000).boxed().toList());
    }

    @Test
    void floodsAreHeldBackWhileACancelGoesStraightIn() {
        alice.orders(1, 1);
        List<BareClient> crowd = IntStream.rangeClosed(FIRST_OF_CROWD, LAST_OF_CROWD)
                .mapToObj(id -> loggedIn(venue, 1, id, 0))
                .toList();
        venue.quorum = false;
        crowd.forEach(flooder -> flooder.orders(1, 2_000));
        venue.runMillis(200);
        long inFlight = venue.frontEnd(1).gauge("requests_in_flight");
        assertThat(inFlight).isBetween(1L, 2 * 8_192L);

        alice.request(Messages.cancel(2, 1));
        venue.runMillis(5);
        assertThat(venue.frontEnd(1).gauge("requests_in_flight")).isEqualTo(inFlight + 1);
        long before = venue.sequence.entries.size();
        venue.quorum = true;
        venue.runMillis(5);
        assertThat(alice.last()).isInstanceOf(Response.OrderCancelled.class);
        assertThat(alice.last().sequence()).as("of 80,000").isLessThan(before + 2 * inFlight);

        venue.runMillis(500);
        assertThat(crowd).allMatch(flooder -> flooder.outcomes().size() == 2_000);
        assertThat(venue.frontEnd(1).gauge("requests_in_flight")).isZero();
    }

    @Test
    void aSessionFarOverItsRateLimitCannotFillTheSequenceWithRejections() {
        BareClient limited = loggedIn(venue, 1, LIMITED, 0);
        limited.orders(1, 10_000);
        venue.runMillis(1_000);
        assertThat(venue.count(RecordKind.REQUEST, LIMITED)).isLessThan(4_000);

        venue.runMillis(4_000);
        assertThat(limited.outcomes()).hasSize(10_000);
    }

    @Test
    void anAuditTrailThatThrowsUsesUpNoId() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        alice.auditFails = true;
        assertThatThrownBy(alice::order).hasMessage("the disk is full");
        alice.auditFails = false;
        alice.order();
        venue.runMillis(100);

        assertThat(alice.outcomes()).hasSize(1);
        assertThat(alice.session.unanswered()).isZero();
    }

    @Test
    void norCanItSendARequestOfItsOwnUnderThatId() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        alice.auditOrdersOnce = true;
        assertThatThrownBy(alice::order).hasMessageContaining("the same ID");
        alice.order();
        venue.runMillis(100);

        assertThat(alice.outcomes()).hasSize(1);
        assertThat(alice.session.unanswered()).isZero();
    }
}
