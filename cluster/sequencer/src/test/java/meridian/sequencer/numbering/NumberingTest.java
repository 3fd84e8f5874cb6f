package meridian.sequencer.numbering;

import static meridian.protocol.RecordKind.LOGIN;
import static meridian.protocol.RecordKind.LOGOUT;
import static meridian.protocol.RecordKind.REQUEST;
import static meridian.protocol.RecordKind.SERVICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import meridian.protocol.DeskAddress;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.ProvenLoginEncoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedDecoder;
import meridian.protocol.version.ClusterVersions;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;
import meridian.stream.ingress.Batch;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class NumberingTest {
    private static final int ALICE = 7;

    private Numbering numbering = new Numbering(NumberingState.EMPTY);
    private long batches;
    private Block block;
    private int version = ClusterVersions.FIRST;

    private record Input(RecordKind kind, int writerId, int epoch, long id) {}

    @Test
    void aRequestIsNumberedOnlyIfItIsTheSessionsNext() {
        assertThat(apply(request(1, 1))).isEmpty();
        assertThat(apply(login(0), request(1, 1), request(1, 1), request(1, 3), request(1, 2)))
                .containsExactly("1 LOGIN 7", "2 REQUEST 7 #1", "3 REQUEST 7 #2");
    }

    @Test
    void aLoginElsewhereEndsTheOldEpochAndKeepsTheHighWaterMark() {
        apply(login(0), request(1, 1));

        assertThat(apply(login(1), request(1, 2), logout(1), login(1), request(2, 1), request(2, 2)))
                .containsExactly("3 LOGIN 7", "4 REQUEST 7 #2");
    }

    @Test
    void afterALogoutOnlyTheNextLoginCounts() {
        apply(login(0));

        assertThat(apply(logout(1), logout(1), request(1, 1), login(0), login(1), request(2, 1)))
                .containsExactly("2 LOGOUT 7", "3 LOGIN 7", "4 REQUEST 7 #1");
    }

    @Test
    void aResentBatchIsIgnoredButAnotherSubmitterOfTheSameNodeIsNot() {
        Input service = new Input(SERVICE, 30, 0, 0);

        assertThat(apply(false, 0, batch(1, 1, service), batch(1, 1, service), batch(2, 1, service)))
                .containsExactly("1 SERVICE 30", "2 SERVICE 30");
    }

    @Test
    void theQuietestSubmitterIsForgottenFirst() {
        Input service = new Input(SERVICE, 30, 0, 0);
        for (long submitter = 1; submitter <= Numbering.MAX_SUBMITTERS; submitter++) {
            apply(false, 0, batch(submitter, 1, service));
        }
        apply(false, 0, batch(1, 2, service), batch(Numbering.MAX_SUBMITTERS + 1, 1, service));

        assertThat(apply(
                        false,
                        0,
                        batch(1, 2, service),
                        batch(3, 1, service),
                        batch(Numbering.MAX_SUBMITTERS + 1, 1, service)))
                .isEmpty();
        assertThat(numbering.state().submitters()).hasSize(Numbering.MAX_SUBMITTERS * Table.CELLS_PER_ROW);
        assertThat(numbering.state().isIntact()).isTrue();
    }

    @Test
    void aSleepingNodesBatchIsNumberedOnceHoweverManySubmittersOtherNodesStart() {
        Input service = new Input(RecordKind.SERVICE, 7, 0, 0);
        long sleeper = 7L << 54;
        assertThat(apply(false, 0, batch(sleeper, 1, service))).hasSize(1);

        for (long submitter = 1; submitter <= 2 * Numbering.MAX_SUBMITTERS; submitter++) {
            apply(false, 0, batch(8L << 54 | submitter, 1, service));
        }

        assertThat(apply(false, 0, batch(sleeper, 1, service))).isEmpty();
    }

    @Test
    void aBatchThatIsResentAfterThousandsOfItsOwnNodesSubmittersIsNumberedOnce() {
        Input service = new Input(RecordKind.SERVICE, 7, 0, 0);
        long sleeper = 7L << 54;
        assertThat(apply(false, 0, batch(sleeper, 1, service), batch(sleeper, 1, service)))
                .hasSize(1);

        for (long other = 1; other < 8_192; other++) {
            assertThat(apply(false, 0, batch(sleeper + other, 1, service))).hasSize(1);
        }

        assertThat(apply(false, 0, batch(sleeper, 1, service))).isEmpty();
    }

    @Test
    void timeNeverDecreasesAndHistoryIsNotReleasedAheadOfItself() {
        assertThat(apply(true, 500)).containsExactly("1 TICK 0");
        Batch release = batch(1, 1);
        release.releaseHistoryBefore(1_000);

        apply(true, 400, release);

        assertThat(block.timeNanos()).isEqualTo(500);
        assertThat(block.retainFrom()).isEqualTo(2);
    }

    @Test
    void aCheckpointCarriesOnExactlyWhereItWasTaken() {
        apply(login(0), request(1, 1));
        ByteBuffer bytes = ByteBuffer.allocate(numbering.state().encodedBytes());
        numbering.state().encode(bytes);
        Batch next = batch(9, 1, request(1, 1), request(1, 2));
        apply(true, 5, next);
        long fingerprint = numbering.fingerprint();

        numbering = new Numbering(NumberingState.decode(bytes.flip()));

        assertThat(apply(true, 5, next)).containsExactly("3 TICK 0", "4 REQUEST 7 #2");
        assertThat(numbering.fingerprint()).isEqualTo(fingerprint);
    }

    @Test
    void damageToAnIdleSessionShowsInACheckpoint() {
        apply(login(0));
        numbering.corrupt();
        assertThat(numbering.state().isIntact()).isFalse();
    }

    @Test
    void aLoginIsHeldByItsSubmitterAndByNoOtherOfThatNode() {
        long desk = 5L << 54 | 111;
        long copy = 5L << 54 | 222;
        Input leave = new Input(LOGOUT, ALICE, 1, Batch.ONLY_IF_HELD);
        apply(false, 0, batch(desk, 1, new Input(LOGIN, ALICE, 0, 1)));

        assertThat(apply(false, 0, batch(copy, 1, request(1, 1), leave), batch(5L << 54, 1, request(1, 1), leave)))
                .isEmpty();
        assertThat(apply(false, 0, batch(desk, 2, request(1, 1), leave)))
                .containsExactly("2 REQUEST 7 #1", "3 LOGOUT 7");
    }

    @Test
    void aLoginThatIsPutBackStaysWithItsFrontEnd() {
        UnsafeBuffer login = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + ProvenLoginEncoder.BLOCK_LENGTH]);
        new ProvenLoginEncoder()
                .wrapAndApplyHeader(login, 0, new MessageHeaderEncoder())
                .gatewayId((short) DeskAddress.of(5, 1));
        Batch withTicket = batch(5L << 54, 1);
        withTicket.add(LOGIN, ALICE, 0, 1, login, 0, login.capacity());
        apply(false, 0, withTicket);
        numbering = new Numbering(NumberingState.EMPTY);

        assertThat(numbering.adopt(block)).isTrue();

        assertThat(apply(false, 0, batch(6L << 54, 1, request(1, 1)))).isEmpty();
        assertThat(apply(false, 0, batch(5L << 54, 2, request(1, 1)))).containsExactly("2 REQUEST 7 #1");
    }

    @Test
    void aTimelineBeginsWithARecordOfItsOwnAndEveryBlockNamesIt() {
        assertThat(begin(11, false)).isEqualTo("1: 11 after 0, Founded in 99");
        apply(login(0));
        assertThat(block.timelineId()).isEqualTo(11);
        assertThat(begin(12, false)).isEqualTo("3: 12 after 11, ColdStart in 99");
        assertThat(begin(13, true)).isEqualTo("4: 13 after 12, RecordsGivenUp in 99");

        numbering = new Numbering(numbering.state());
        apply(request(1, 1));

        assertThat(block.timelineId()).isEqualTo(13);
        assertThat(numbering.timelines().idAt(2)).isEqualTo(11);
    }

    @Test
    void noNodeCanBeginATimeline() {
        DirectBuffer forged = new TimelineStart(11, 99, TimelineCause.ColdStart)
                .message(ClusterVersions.FIRST, 0, 0, OptionalLong.empty());
        Batch batch = batch(1, 1, new Input(SERVICE, 0, 0, 0));
        batch.add(SERVICE, 30, 0, 0, forged, 0, forged.capacity());

        assertThat(apply(false, 0, batch)).isEmpty();
    }

    private String begin(long timelineId, boolean recordsGivenUp) {
        block = numbering.apply(new UnsafeBuffer(Entry.beginning(
                ClusterVersions.FIRST,
                new TimelineStart(
                        timelineId, 99, recordsGivenUp ? TimelineCause.RecordsGivenUp : TimelineCause.ColdStart),
                0,
                0,
                OptionalLong.empty())));
        assertThat(block.count()).isOne();
        assertThat(block.timelineId()).isEqualTo(timelineId);
        var started = new TimelineStartedDecoder()
                .wrapAndApplyHeader(
                        block.buffer(), Block.HEADER_BYTES + Block.RECORD_HEADER_BYTES, new MessageHeaderDecoder());
        return block.firstSequence() + ": " + started.timelineId() + " after " + started.parentId() + ", "
                + started.cause() + " in " + started.clusterId();
    }

    @Test
    void aNodesMessageThatWasPutBackIsNotNumberedAgain() {
        Batch resent = numberAndAdoptAMessage();

        assertThat(apply(false, 0, resent)).isEmpty();
    }

    @Test
    void norIsItAfterAPromotionWhereverASequencerBeganToFollow() {
        Batch resent = numberAndAdoptAMessage();
        NumberingState followed = SessionNumbers.promoted(numbering.state(), -7);
        numbering = new Numbering(NumberingState.EMPTY);
        apply(false, 0, batch(2, 1, login(0)), resent);
        assertThat(SessionNumbers.promoted(numbering.state(), -7))
                .usingRecursiveComparison()
                .isEqualTo(followed);
        assertThat(followed.isIntact()).isTrue();
        numbering = new Numbering(followed);

        assertThat(apply(false, 0, resent)).isEmpty();
    }

    @Test
    void theSameBytesInAnotherBatchAreNumberedAfterAPutBack() {
        numberAndAdoptAMessage();
        Input same = new Input(SERVICE, 5, 0, 0);

        assertThat(apply(false, 0, batch(1, 2, same), batch(3, 1, same))).containsExactly("3 SERVICE 5", "4 SERVICE 5");
    }

    private Batch numberAndAdoptAMessage() {
        version = Numbering.ORIGINS_VERSION;
        Batch batch = batch(1, 1, new Input(SERVICE, 5, 0, 0));
        apply(false, 0, batch(2, 1, login(0)), batch);
        numbering = new Numbering(NumberingState.EMPTY);
        assertThat(numbering.adopt(block)).isTrue();
        return batch;
    }

    private static Input login(int replacedEpoch) {
        return new Input(LOGIN, ALICE, replacedEpoch, 0);
    }

    private static Input logout(int epoch) {
        return new Input(LOGOUT, ALICE, epoch, 0);
    }

    private static Input request(int epoch, long id) {
        return new Input(REQUEST, ALICE, epoch, id);
    }

    private static Batch batch(long submitter, long number, Input... inputs) {
        Batch batch = new Batch();
        batch.begin(submitter, number);
        for (Input input : inputs) {
            UnsafeBuffer payload = new UnsafeBuffer(new byte[] {(byte) input.id()});
            batch.add(input.kind(), input.writerId(), input.epoch(), input.id(), payload, 0, 1);
        }
        return batch;
    }

    private List<String> apply(Input... inputs) {
        return apply(false, 0, batch(1, ++batches, inputs));
    }

    private List<String> apply(boolean tick, long timeNanos, Batch... contents) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[4096]);
        Entry.putHeader(entry, version, tick, timeNanos, 0);
        int length = Entry.HEADER_BYTES;
        for (Batch batch : contents) {
            entry.putBytes(length, batch.bytes(), 0, batch.length());
            length += batch.length();
        }
        block = numbering.apply(new UnsafeBuffer(entry, 0, length));
        List<String> records = new ArrayList<>();
        if (block != null) {
            new RecordCursor()
                    .open(block, block.firstSequence())
                    .deliver(
                            (sequence, time, kind, writerId, payload, offset, bytes) -> records.add(sequence + " "
                                    + kind + " " + writerId + (kind == REQUEST ? " #" + payload.getByte(offset) : "")),
                            Long.MAX_VALUE);
        }
        return records;
    }
}
