package meridian.replica.poison;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.MoveWitnessesEncoder;
import meridian.protocol.sbe.RejectionVoteEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class VotesTest {
    private static final long TIMELINE = 7;
    private static final long NOW = 100;

    private final Votes votes = new Votes(10, new int[] {1, 2, 3}, sequence -> TIMELINE);

    @Test
    void itTakesAMajorityOfThoseWhoWereWitnessesAtTheRecord() {
        votes.witnessesChanged(20, new int[] {1, 4, 5});

        assertThat(vote(1, 20, TIMELINE)).isZero();
        assertThat(vote(1, 20, TIMELINE)).isZero();
        assertThat(vote(4, 20, TIMELINE)).isZero();
        assertThat(vote(2, 19, TIMELINE)).isZero();
        assertThat(vote(2, 20, TIMELINE + 1)).isZero();
        assertThat(vote(2, 20, TIMELINE)).isEqualTo(20);
    }

    @Test
    void neitherWhatASnapshotCoversNorTheFutureCanBeRejected() {
        for (int witness = 1; witness <= 3; witness++) {
            assertThat(vote(witness, 10, TIMELINE)).isZero();
            assertThat(vote(witness, NOW + 1, TIMELINE)).isZero();
        }
    }

    @Test
    void aVoteDoesNotCountOnceOtherWitnessesMayHaveCertifiedItsRecord() {
        UnsafeBuffer move =
                new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + MoveWitnessesEncoder.BLOCK_LENGTH]);
        new MoveWitnessesEncoder().wrapAndApplyHeader(move, 0, new MessageHeaderEncoder());
        votes.count(30, 104, move, 0, move.capacity());

        assertThat(vote(1, 20, TIMELINE)).isZero();
        assertThat(vote(2, 20, TIMELINE)).isZero();
        assertThat(vote(1, 30, TIMELINE)).isZero();
        assertThat(vote(2, 30, TIMELINE)).isEqualTo(30);
    }

    private long vote(int nodeId, long record, long timelineId) {
        UnsafeBuffer payload =
                new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + RejectionVoteEncoder.BLOCK_LENGTH]);
        new RejectionVoteEncoder()
                .wrapAndApplyHeader(payload, 0, new MessageHeaderEncoder())
                .recordSequence(record)
                .timelineId(timelineId);
        return votes.count(NOW, nodeId, payload, 0, payload.capacity());
    }
}
