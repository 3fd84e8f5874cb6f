package meridian.reference.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LiquidatedDecoder;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderEncoder;
import meridian.protocol.sbe.ShedEncoder;
import meridian.reference.check.Run.Seen;
import meridian.reference.check.Violations.Kind;
import meridian.reference.record.EventKind;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SessionChecksTest extends PlantedBugs {
    private static final long SECOND = 1_000_000_000;

    @Test
    void aFaultlessRunPassesAndIsCounted() throws IOException {
        Verdict verdict = expectNothingWrong();

        assertThat(verdict.sent())
                .isEqualTo(
                        run.all(event -> event.kind == EventKind.REQUEST_SENT).size());
        Seen lastFill = run.last(event -> event.template() == OrderFilledDecoder.TEMPLATE_ID);
        assertThat(verdict.fills())
                .isEqualTo(Messages.read(new OrderFilledDecoder(), lastFill.message)
                        .executionId());
        List<Seen> originals = run.all(event -> event.template() == LiquidatedDecoder.TEMPLATE_ID
                && Messages.read(new LiquidatedDecoder(), event.message).isCopy() == Flag.No);
        long shortfalls = originals.stream().filter(Run::onlyTellsOfShortfall).count();
        assertThat(shortfalls).isPositive();
        assertThat(verdict.liquidations()).isPositive().isEqualTo(originals.size() - shortfalls);
        assertThat(verdict.shed()).isPositive().isEqualTo(count(RejectedDecoder.TEMPLATE_ID) - verdict.rejected());
    }

    @Test
    void resendsNoticesAndReplaysThatWereAskedForAreFine() throws IOException {
        Seen request = run.some(NewOrderDecoder.TEMPLATE_ID);
        run.insert(run.events.size(), EventKind.REQUEST_SENT, request.party, request.message);
        run.insert(run.events.size(), EventKind.NOTICE_RECEIVED, request.party);
        Seen response = run.some(OrderAcceptedDecoder.TEMPLATE_ID);
        logInBefore(run.repeat(response), response.first, response.first);

        expectNothingWrong();
    }

    @Test
    void aWrongFee() throws IOException {
        addOne(run.some(OrderFilledDecoder.TEMPLATE_ID), OrderFilledDecoder.feeEncodingOffset());
        expect(Kind.WRONG_RESPONSE, "OrderFilled");
    }

    @Test
    void ofManyWrongResponsesTheEarliestAreNamed() throws IOException {
        List<Seen> fills = run.all(event -> event.template() == OrderFilledDecoder.TEMPLATE_ID);
        List<Seen> wrong = fills.subList(fills.size() / 2, fills.size());
        wrong.forEach(fill -> addOne(fill, OrderFilledDecoder.feeEncodingOffset()));

        Verdict verdict = run.judge(directory);

        assertThat(verdict.firstWrongRecord()).hasValue(wrong.get(0).sequence);
        assertThat(verdict.hasMoreThanLateness()).isTrue();
        assertThat(verdict.violations().subList(0, 5))
                .map(line -> Long.valueOf(line.replaceFirst(".*from record (\\d+),.*", "$1")))
                .isEqualTo(wrong.stream().limit(5).map(fill -> fill.sequence).toList());
    }

    @Test
    void aResponseDeliveredTwice() throws IOException {
        run.repeat(run.some(OrderAcceptedDecoder.TEMPLATE_ID));
        expect(Kind.WRONG_RESPONSE, "OrderAccepted");
    }

    @Test
    void aResponseSkipped() throws IOException {
        run.events.remove(run.some(OrderAcceptedDecoder.TEMPLATE_ID));
        assertThat(expect(Kind.WRONG_RESPONSE, "is not").unanswered()).isOne();
    }

    @Test
    void aResponseThatChangesWhenItIsReplayed() throws IOException {
        Seen replayed = run.repeat(run.some(OrderAcceptedDecoder.TEMPLATE_ID));
        logInBefore(replayed, replayed.first, replayed.first);
        addOne(replayed, OrderAcceptedDecoder.priceEncodingOffset());
        expect(Kind.WRONG_RESPONSE, "OrderAccepted");
    }

    @Test
    void aResponseCutShort() throws IOException {
        Seen fill = run.some(OrderFilledDecoder.TEMPLATE_ID);
        fill.message.wrap(fill.message, 0, 20);
        expect(Kind.WRONG_RESPONSE, "template 104");
    }

    @Test
    void aLostLastResponse() throws IOException {
        run.events.remove(run.last(event -> event.kind == EventKind.RESPONSE_RECEIVED));
        expect(Kind.MISSING_RESPONSE, "nobody received");
    }

    @Test
    void outputAfterTheDrainIsNotOwed() throws IOException {
        run.drainedThrough -= 50;
        run.events.removeIf(event -> event.sequence > run.drainedThrough && event.kind != EventKind.REQUEST_SENT);
        assertThat(run.judge(directory).violations()).isEmpty();
    }

    @Test
    void aResumeAtAnotherNumberThanWasAskedFor() throws IOException {
        Seen response = run.some(OrderAcceptedDecoder.TEMPLATE_ID);
        logInBefore(response, response.first, response.first + 1);
        run.events.remove(response);
        expect(Kind.WRONG_RESUME, "was granted");
        expect(Kind.MISSING_RESPONSE, "response " + response.first + " ");
    }

    @Test
    void anAcknowledgedOrderThatTheSequenceLost() throws IOException {
        Seen accepted = run.last(event -> event.template() == OrderAcceptedDecoder.TEMPLATE_ID);
        // The run ends with that order, or requests after it could crowd it out of the few examples that a verdict
        // gives.
        run.events.removeIf(event -> event.sequence > accepted.sequence);
        run.drainedThrough = accepted.sequence;
        run.sequence.subList((int) accepted.sequence - 1, run.sequence.size()).clear();
        expect(Kind.REQUEST_LOST, "NewOrder");
        expect(Kind.SEQUENCE, "short of");
    }

    @Test
    void aRequestSequencedTwice() throws IOException {
        Run.Sequenced original = run.recordOf(run.some(NewOrderDecoder.TEMPLATE_ID));
        Run.Sequenced last = run.sequence.get(run.sequence.size() - 1);
        last.kind = RecordKind.REQUEST;
        last.writerId = original.writerId;
        last.payload = original.payload;
        expect(Kind.SEQUENCE, "should be request");
    }

    @Test
    void aGapInTheSequence() throws IOException {
        run.sequence.remove(RECORDS / 2);
        expect(Kind.SEQUENCE, "follows record");
    }

    @Test
    void timeGoingBack() throws IOException {
        run.sequence.get(RECORDS / 2).timeNanos -= SECOND;
        expect(Kind.SEQUENCE, "time goes back");
    }

    @Test
    void aRequestThatNobodySent() throws IOException {
        run.events.remove(run.some(CancelOrderDecoder.TEMPLATE_ID));
        expect(Kind.REQUEST_INVENTED, "nobody sent");
    }

    @Test
    void aRequestChangedOnItsWay() throws IOException {
        addOne(run.some(NewOrderDecoder.TEMPLATE_ID), NewOrderDecoder.quantityEncodingOffset());
        expect(Kind.REQUEST_ALTERED, "NewOrder");
    }

    @Test
    void aGatewayMayFillInADeadlineButNotMoveOne() throws IOException {
        Seen order = run.last(event -> Messages.deadline(event.message) != 0);
        addOne(order, NewOrderDecoder.deadlineEncodingOffset());
        expect(Kind.REQUEST_ALTERED, "deadline");

        order.message.putLong(Messages.DEADLINE, 0);
        expectNothingWrong();
    }

    @Test
    void aFrontEndMayShedAnOrderOrAReplaceButNotACancel() throws IOException {
        Seen shed = run.last(event -> event.template() == RejectedDecoder.TEMPLATE_ID
                && Messages.read(new RejectedDecoder(), event.message).reason() == RejectReason.Overloaded
                && isAsAFrontEndWritesIt(requestOf(event).message));
        Seen request = requestOf(shed);

        pretendItWas(request, NewOrderDecoder.TEMPLATE_ID);
        expectNothingWrong();
        pretendItWas(request, ReplaceOrderDecoder.TEMPLATE_ID);
        expectNothingWrong();
        pretendItWas(request, CancelOrderDecoder.TEMPLATE_ID);
        expect(Kind.REQUEST_ALTERED, "only orders may be shed");
        pretendItWas(request, MassCancelDecoder.TEMPLATE_ID);
        expect(Kind.REQUEST_ALTERED, "only orders may be shed");
        run.events.remove(request);
        expect(Kind.REQUEST_INVENTED, "nobody sent");
    }

    @Test
    void anOrderMayBeShedThoughItHasTheDigestOfItsShed() throws IOException {
        UnsafeBuffer order = orderWithTheDigestOfItsShed();
        appendAfterSheds(shed(Messages.clientOrderId(order))).message = order;
        expectNothingWrong();
    }

    @Test
    void suchAnOrderStillMayNotHaveItsDeadlineMoved() throws IOException {
        Seen order = appendAfterSheds(orderWithTheDigestOfItsShed());
        expectNothingWrong();

        addOne(order, ReplaceOrderDecoder.deadlineEncodingOffset());
        expect(Kind.REQUEST_ALTERED, "deadline");
    }

    @Test
    void anInvalidOrderThatIsAccepted() throws IOException {
        requestOf(run.some(RejectedDecoder.TEMPLATE_ID)).kind = EventKind.INVALID_REQUEST_SENT;
        expectNothingWrong();

        requestOf(run.some(OrderAcceptedDecoder.TEMPLATE_ID)).kind = EventKind.INVALID_REQUEST_SENT;
        expect(Kind.INVALID_ACCEPTED, "OrderAccepted");
    }

    @Test
    void aRejectionMayNotTakeOverTwoSecondsEither() throws IOException {
        Seen rejected = run.last(event -> event.template() == RejectedDecoder.TEMPLATE_ID
                && Messages.outcomeOf(event.message) != 0
                && requestOf(event).template() == NewOrderDecoder.TEMPLATE_ID);
        rejected.timeNanos = requestOf(rejected).timeNanos + 2 * SECOND;
        expectNothingWrong();

        rejected.timeNanos++;
        expect(Kind.LATE_OUTCOME, "Rejected");
    }

    @Test
    void everyViolationIsCountedThoughFewAreDescribed() throws IOException {
        List<Seen> accepted = run.all(event ->
                        event.template() == OrderAcceptedDecoder.TEMPLATE_ID && Messages.outcomeOf(event.message) != 0)
                .subList(0, 40);
        accepted.forEach(event -> event.timeNanos += 5 * SECOND);

        assertThat(expect(Kind.LATE_OUTCOME, "and 35 more").violationCounts()).isEqualTo(Map.of("LATE_OUTCOME", 40L));
    }

    @Test
    void anOutcomeMayNotTakeOverTwoSeconds() throws IOException {
        Seen accepted = run.some(OrderAcceptedDecoder.TEMPLATE_ID);
        accepted.timeNanos = requestOf(accepted).timeNanos + 2 * SECOND;
        expectNothingWrong();

        accepted.timeNanos++;
        run.repeat(requestOf(accepted)).timeNanos += SECOND;
        expect(Kind.LATE_OUTCOME, "waited 2000 ms");
    }

    @Test
    void anOutageExcusesItsOwnLengthAndTwoSecondsMore() throws IOException {
        Seen accepted = run.some(OrderAcceptedDecoder.TEMPLATE_ID);
        long sent = requestOf(accepted).timeNanos;
        run.outages.add(new Evidence.Outage(sent + SECOND, sent + 5 * SECOND));
        accepted.timeNanos = sent + 7 * SECOND;
        expectNothingWrong();

        accepted.timeNanos++;
        expect(Kind.LATE_OUTCOME, "waited 7000 ms");

        run.outages.set(0, new Evidence.Outage(sent + 3 * SECOND, sent + 9 * SECOND));
        expect(Kind.LATE_OUTCOME, "waited 7000 ms");
    }

    @Test
    void aSlowReaderIsExcusedUntilTwoSecondsAfterItResumes() throws IOException {
        Seen accepted = run.some(OrderAcceptedDecoder.TEMPLATE_ID);
        accepted.timeNanos += 10 * SECOND;
        run.insert(run.events.indexOf(accepted), EventKind.READING_PAUSED, accepted.party);
        Seen resumed = run.insert(run.events.indexOf(accepted), EventKind.READING_RESUMED, accepted.party);
        resumed.timeNanos = accepted.timeNanos - SECOND;
        expectNothingWrong();

        resumed.timeNanos -= 2 * SECOND;
        expect(Kind.LATE_OUTCOME, "OrderAccepted");
    }

    @Test
    void aLateCancelIsExcusedOnlyForASessionOverItsRateLimit() throws IOException {
        while (firstCancelled(true) == null) {
            run.upTo(run.sequence.size() + 1_000);
        }
        firstCancelled(true).timeNanos += 5 * SECOND;
        expectNothingWrong();

        firstCancelled(false).timeNanos += 5 * SECOND;
        expect(Kind.LATE_OUTCOME, "OrderCancelled");
    }

    @Test
    void historyAndOperatorsNeedNoRecordingIfTheEvidenceSaysSo() throws IOException {
        run.events.removeIf(event -> event.party == 1 && event.kind != EventKind.FEED_RECEIVED);
        run.events.removeIf(event -> event.sequence <= 1_000
                && (event.kind == EventKind.REQUEST_SENT || event.kind == EventKind.REPORT_RECEIVED));
        run.recordedAfter = 1_000;
        expect(Kind.REQUEST_INVENTED, "of session 1,");

        run.unrecordedSessions.add(1);
        expectNothingWrong();

        run.recordedAfter = 900;
        expect(Kind.REQUEST_INVENTED, "nobody sent");
    }

    /** Such orders turn up in a flood. The digest covers the schema's version, so one is searched for. */
    private static UnsafeBuffer orderWithTheDigestOfItsShed() {
        UnsafeBuffer order =
                new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + ReplaceOrderEncoder.BLOCK_LENGTH]);
        ReplaceOrderEncoder replace = new ReplaceOrderEncoder()
                .wrapAndApplyHeader(order, 0, new MessageHeaderEncoder())
                .clientOrderId(19_022)
                .deadline(1_799_148_344_291_026_423L)
                .orderRef(18_996)
                .price(30_200);
        Stamp stamp = new Stamp();
        int ofShed = stamp.digestOfShed(19_022);
        for (long quantity = 1; stamp.digestOfRequest(order) != ofShed; quantity++) {
            replace.quantity(quantity);
        }
        return order;
    }

    /** The first outcome of a cancel whose session has, or has not, been over its rate limit in the 2 s before. */
    private Seen firstCancelled(boolean overLimit) {
        Map<Integer, Long> refusedNanos = new HashMap<>();
        for (Seen event : run.events) {
            if (event.template() == RejectedDecoder.TEMPLATE_ID
                    && Messages.read(new RejectedDecoder(), event.message).reason() == RejectReason.RateLimit) {
                refusedNanos.put(event.party, event.timeNanos);
            } else if (event.template() == OrderCancelledDecoder.TEMPLATE_ID
                    && Messages.outcomeOf(event.message) != 0
                    && overLimit == (event.timeNanos - refusedNanos.getOrDefault(event.party, 0L) <= 2 * SECOND)
                    && requestOf(event).template() == CancelOrderDecoder.TEMPLATE_ID) {
                return event;
            }
        }
        return null;
    }

    private static UnsafeBuffer shed(long id) {
        UnsafeBuffer shed = new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + ShedEncoder.BLOCK_LENGTH]);
        Envelope.writeShed(shed, 0, id);
        return shed;
    }

    /** The sheds use up a trader's IDs as far as this request's. */
    private Seen appendAfterSheds(DirectBuffer request) {
        int trader = run.last(event -> event.template() == OrderAcceptedDecoder.TEMPLATE_ID).party;
        Seen latest = run.last(event -> event.kind == EventKind.REQUEST_SENT && event.party == trader);
        for (long id = Messages.clientOrderId(latest.message) + 1; id < Messages.clientOrderId(request); id++) {
            run.append(trader, shed(id));
        }
        return run.append(trader, request);
    }

    /** The generator damages some requests. */
    private static boolean isAsAFrontEndWritesIt(DirectBuffer shed) {
        UnsafeBuffer written = new UnsafeBuffer(new byte[shed.capacity()]);
        Envelope.writeShed(written, 0, Messages.clientOrderId(shed));
        return written.compareTo(shed) == 0;
    }

    private void pretendItWas(Seen request, int template) {
        long id = Messages.clientOrderId(request.message);
        UnsafeBuffer other = run.last(event -> event != request && event.template() == template).message;
        request.message = new UnsafeBuffer(other.byteArray().clone());
        request.message.putLong(Envelope.REQUEST_ID_OFFSET, id);
    }

    private Seen requestOf(Seen outcome) {
        return run.last(event -> event.sequence == outcome.sequence && event.kind == EventKind.REQUEST_SENT);
    }

    private void logInBefore(Seen response, long requested, long granted) {
        Seen login = run.insert(run.events.indexOf(response), EventKind.LOGIN_ACCEPTED, response.party);
        login.first = requested;
        login.second = granted;
    }

    private int count(int template) {
        return run.all(event -> event.template() == template).size();
    }
}
