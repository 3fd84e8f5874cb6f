package meridian.reference.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.RejectionVoteEncoder;
import meridian.protocol.sbe.SetRetentionEncoder;
import meridian.reference.check.Run.Seen;
import meridian.reference.check.Violations.Kind;
import meridian.reference.record.EventKind;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Histories in which the witnesses vote on the last request. */
class RejectedRecordsTest extends PlantedBugs {
    private static final int OPERATOR = 1;
    private static final int NO_WITNESS = 900;

    private final long poisoned = run.sequence.size() + 1L;
    private final long timelineId = run.exchange.timelineId();
    private final List<Integer> witnesses = List.copyOf(run.exchange.witnesses());
    private final List<Integer> majority = witnesses.subList(0, witnesses.size() / 2 + 1);

    @Test
    void aRequestThatAMajorityRejectedIsFine() throws IOException {
        sendAndBeRejected();
        vote(majority, timelineId, run::onRecord);

        expectNothingWrong();
    }

    @Test
    void aRequestThatWasCarriedOutDespiteTheVotesIsCaught() throws IOException {
        send();
        vote(majority, timelineId, run::onRecord);

        expect(Kind.WRONG_RESPONSE, "from record " + poisoned);
    }

    @Test
    void aMinorityRejectsNothingThoughItVotesTwiceAndOtherNodesJoinIt() throws IOException {
        sendAndBeRejected();
        List<Integer> minority = majority.subList(1, majority.size());
        vote(minority, timelineId, run::onRecord);
        vote(minority, timelineId, run::onRecord);
        vote(List.of(NO_WITNESS), timelineId, run::onRecord);

        expect(Kind.WRONG_RESPONSE, "RejectedByOperator");
    }

    @Test
    void votesOnAnotherTimelineRejectNothing() throws IOException {
        sendAndBeRejected();
        vote(witnesses, timelineId + 1, run::onRecord);

        expect(Kind.WRONG_RESPONSE, "RejectedByOperator");
    }

    private void sendAndBeRejected() {
        vote(witnesses, timelineId, run.exchange.votes());
        send();
        Seen outcome = run.last(event -> true);
        assertThat(Messages.describe(outcome.message)).contains("RejectedByOperator");
    }

    private void send() {
        int sent = run.all(event -> event.kind == EventKind.REQUEST_SENT && event.party == OPERATOR)
                .size();
        UnsafeBuffer request = new UnsafeBuffer(new byte[BODY + SetRetentionEncoder.BLOCK_LENGTH]);
        new SetRetentionEncoder()
                .wrapAndApplyHeader(request, 0, new MessageHeaderEncoder())
                .clientOrderId(sent + 1)
                .seconds(1);
        run.append(OPERATOR, request);
    }

    private void vote(List<Integer> nodes, long timeline, RecordHandler to) {
        UnsafeBuffer vote = new UnsafeBuffer(new byte[BODY + RejectionVoteEncoder.BLOCK_LENGTH]);
        new RejectionVoteEncoder()
                .wrapAndApplyHeader(vote, 0, new MessageHeaderEncoder())
                .recordSequence(poisoned)
                .timelineId(timeline);
        long timeNanos = run.sequence.get(run.sequence.size() - 1).timeNanos;
        for (int node : nodes) {
            to.onRecord(
                    Math.max(poisoned, run.sequence.size()) + 1,
                    timeNanos,
                    RecordKind.SERVICE,
                    node,
                    vote,
                    0,
                    vote.capacity());
        }
    }
}
