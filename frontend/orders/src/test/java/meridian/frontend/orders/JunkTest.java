package meridian.frontend.orders;

import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.LIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import meridian.client.Response;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.ShedEncoder;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How much a session that means harm can write into the sequence, and that the others are not held back for it. */
class JunkTest {
    private static final int ATTACK_SECONDS = 3;
    private static final long TOLERATED_BYTES = ATTACK_SECONDS * 400_000L;
    private static final int USUAL_WINDOW = 1_024;
    private static final int UNKNOWN_TEMPLATE = 39;

    private final SteppedVenue venue = new SteppedVenue();

    @BeforeEach
    void letAttackersSendMuchAtOnce() {
        venue.setSocketBytes(8 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 1_024})
    void aBlockedAccountWithNoRateLimitWritesLittle(int bytes) {
        venue.blockAccount();

        flood(ALICE, id -> padded(Messages.order(id), bytes));
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 1_024})
    void aSessionOverItsRateLimitWritesLittle(int bytes) {
        flood(LIMITED, id -> padded(Messages.order(id), bytes));
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 1_024})
    void aSessionWithNoRateLimitWritesLittleThatIsNoRequest(int bytes) {
        flood(ALICE, id -> {
            UnsafeBuffer junk = padded(Messages.order(id), bytes);
            new MessageHeaderEncoder().wrap(junk, 0).templateId(UNKNOWN_TEMPLATE);
            return junk;
        });
    }

    @Test
    void aSessionWithNoRateLimitWritesLittlePadding() {
        flood(ALICE, id -> padded(Messages.order(id), Envelope.MAX_REQUEST_BYTES));
    }

    /** The sequence charges nothing for these, since they are meant to come from a front end. */
    @Test
    void aSessionThatShedsItsOwnRequestsWritesLittle() {
        flood(ALICE, id -> Messages.of(new ShedEncoder(), shed -> shed.clientOrderId(id)));
    }

    /** One shed order is all that it takes for a desk to lose its patience with every busy session. */
    @Test
    void waitingOffItsOwnWasteDoesNotGetASessionShed() {
        venue.replicas().forEach(replica -> replica.recordsPerCycle = 500);
        BareClient attacker = loggedIn(venue, 1, ALICE, 0);
        attacker.orders(1, USUAL_WINDOW);
        for (long id = USUAL_WINDOW + 1; id <= USUAL_WINDOW + 4_096; id++) {
            UnsafeBuffer request = Messages.order(id);
            if (id % 16 == 1) {
                Envelope.setDeadline(request, 0, 1); // What follows an expired order goes with it, in long turns.
            } else {
                new MessageHeaderEncoder().wrap(request, 0).templateId(UNKNOWN_TEMPLATE);
            }
            attacker.request(request);
        }
        for (long id = USUAL_WINDOW + 4_097; id <= 6_000; id++) {
            UnsafeBuffer patient = Messages.order(id);
            Envelope.setDeadline(patient, 0, Long.MAX_VALUE);
            attacker.request(patient);
        }
        venue.runMillis(3_000);

        assertThat(attacker.outcomes()).hasSize(6_000);
        assertThat(venue.frontEnd(1).gauge("orders_shed")).isZero();
    }

    @Test
    void aDebugPacketIsPaidForByItsLength() {
        BareClient chatty = loggedIn(venue, 1, ALICE, 0);
        UnsafeBuffer debug = new UnsafeBuffer(new byte[60_000]);
        debug.putByte(0, Soup.DEBUG);
        chatty.link.send(debug, 0, debug.capacity());
        chatty.request(Messages.order(1));
        venue.runMillis(200);
        assertThat(chatty.outcomes()).isEmpty();

        venue.runMillis(300);
        assertThat(chatty.outcomes()).containsExactly(1L);
    }

    /** It leaves before any outcome can reach it, and goes to another front end each time. */
    @ParameterizedTest
    @CsvSource({"64, 1000", "1024, 100"})
    void reconnectingGivesNoFreshStart(int bytes, int requestsEachTime) {
        venue.blockAccount();
        long endNanos = venue.nanoTime() + ATTACK_SECONDS * 1_000_000_000L;
        for (int attempt = 0; venue.nanoTime() < endNanos && bytesWrittenBy(ALICE) < TOLERATED_BYTES; attempt++) {
            BareClient attacker = loggedIn(venue, 1 + attempt % 3, ALICE, 0);
            if (!attacker.accepted) {
                continue; // It logs in too often.
            }
            long firstId = ((Response.LoggedIn) attacker.responses.get(0)).nextClientOrderId();
            LongStream.range(firstId, firstId + requestsEachTime)
                    .forEach(id -> attacker.request(padded(Messages.order(id), bytes)));
            attacker.link.close();
            venue.runMillis(3);
        }

        assertThat(bytesWrittenBy(ALICE)).isBetween(1L, TOLERATED_BYTES);
    }

    /** Such requests get no number and no outcome, but they do reach the sequencers' disks. */
    @Test
    void littleCanBeSentOnConnectionsThatHaveJustBeenReplaced() {
        BareClient replaced = loggedIn(venue, 1, LIMITED, 0);
        int seconds = 10;
        for (int attempt = 0; attempt < seconds * 1_000 / 60; attempt++) {
            SteppedFrontEnd unaware = venue.frontEnd(1 + attempt % 2);
            unaware.downlink.cut = true;
            BareClient newer = loggedIn(venue, 2 - attempt % 2, LIMITED, 0);
            replaced.orders(1, 4_000);
            venue.runMillis(5);
            unaware.downlink.cut = false;
            venue.runMillis(45);
            replaced = newer;
        }

        long offered = venue.frontEnd(1).gauge("requests") + venue.frontEnd(2).gauge("requests");
        assertThat(venue.count(RecordKind.REQUEST, LIMITED)).isZero();
        assertThat(offered * Messages.order(1).capacity()).isBetween(1L, seconds * TOLERATED_BYTES / ATTACK_SECONDS);
    }

    @Test
    void aSessionThatHasLoggedInOftenIsSoonTrustedAgain() {
        for (int attempt = 0; attempt < 10; attempt++) {
            loggedIn(venue, 1, ALICE, 0);
            venue.runMillis(50);
        }
        BareClient restless = loggedIn(venue, 1, ALICE, 0);
        restless.orders(1, 1_000);
        venue.runMillis(100);
        assertThat(restless.outcomes()).hasSize(1_000);

        venue.runMillis(1_500);
        venue.quorum = false;
        restless.orders(1_001, 5_000);
        venue.runMillis(10);
        assertThat(venue.frontEnd(1).gauge("requests_in_flight")).isGreaterThanOrEqualTo(USUAL_WINDOW);
    }

    @Test
    void aSessionIsReadAgainSoonAfterAnyNumberOfLogins() {
        for (int attempt = 0; attempt < 200; attempt++) {
            loggedIn(venue, 1, ALICE, 0);
        }
        BareClient owner = loggedIn(venue, 2, ALICE, 0);
        owner.request(Messages.cancel(1, 1));
        venue.runMillis(1_700);

        assertThat(owner.outcomes()).containsExactly(1L);
    }

    @Test
    void aBusySessionIsNotSlowedByItsCancelsOfNothingOrByAMove() {
        loggedIn(venue, 1, ALICE, 0);
        BareClient busy = loggedIn(venue, 2, ALICE, 0);
        for (long id = 1; id <= 20_000; id++) {
            busy.request(id % 2 == 1 ? Messages.order(id) : Messages.cancel(id, 0));
        }
        venue.runMillis(30);

        assertThat(busy.outcomes()).hasSize(20_000);
    }

    @Test
    void anOperatorIsNotSlowedByTheLengthOfHerRequests() {
        venue.openSession(99, SessionKind.Operator);
        BareClient operator = loggedIn(venue, 1, 99, 0);
        LongStream.rangeClosed(1, 5_000)
                .forEach(id -> operator.request(Messages.of(
                        new OpenSessionEncoder(),
                        session -> session.clientOrderId(id)
                                .sessionId(100 + (int) id)
                                .kind(SessionKind.Clearing)
                                .burst(1))));
        venue.runMillis(30);

        assertThat(operator.responses)
                .filteredOn(Response.Done.class::isInstance)
                .hasSize(5_000);
    }

    @Test
    void aTraderThatHasUsedItsWholeAllowanceCancelsAtOnce() {
        BareClient limited = loggedIn(venue, 1, LIMITED, 0);
        limited.orders(1, 50);
        venue.runMillis(5);
        limited.request(Messages.cancel(51, 1));
        venue.runMillis(5);

        assertThat(limited.last()).isInstanceOf(Response.OrderCancelled.class);
    }

    @Test
    void operatorsAreToldOnceWhichSessionItIs() {
        flood(LIMITED, Messages::order);

        assertThat((List<?>) venue.frontEnd(1).admin().status().get("events"))
                .map(event -> ((Map<?, ?>) event).get("detail").toString())
                .singleElement()
                .asString()
                .startsWith("session " + LIMITED + " ");
    }

    /** Sends three times what may be written, all at once. */
    private void flood(int sessionId, LongFunction<DirectBuffer> request) {
        BareClient attacker = loggedIn(venue, 1, sessionId, 0);
        long count = 3 * TOLERATED_BYTES / request.apply(1).capacity();
        LongStream.rangeClosed(1, count).mapToObj(request).forEach(attacker::request);
        venue.runMillis(ATTACK_SECONDS * 1_000);

        assertThat(bytesWrittenBy(sessionId)).isBetween(1L, TOLERATED_BYTES);
        assertThat(attacker.closed).isFalse();
    }

    private long bytesWrittenBy(int sessionId) {
        return venue.sequence.entries.stream()
                .filter(entry -> entry.kind() == RecordKind.REQUEST && entry.writerId() == sessionId)
                .mapToLong(entry -> entry.payload().capacity())
                .sum();
    }

    /** With zeros, so that it is as valid as before. */
    private static UnsafeBuffer padded(DirectBuffer request, int bytes) {
        UnsafeBuffer longer = new UnsafeBuffer(new byte[bytes]);
        longer.putBytes(0, request, 0, request.capacity());
        new MessageHeaderEncoder().wrap(longer, 0).blockLength(bytes - Envelope.HEADER_BYTES);
        return longer;
    }
}
