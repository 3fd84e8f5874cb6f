package meridian.gateway;

import meridian.core.Core;
import meridian.core.view.TimelineView;
import meridian.delivery.Question;
import meridian.delivery.orders.OldResponse;
import meridian.delivery.orders.OldResponse.Finding;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.TimelineName;
import meridian.replica.History;
import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;

/** Answers an {@link OldResponse} by the record that made it. If that lies after the timeline, its client holds another under that number. */
final class OldResponses implements History.Reader {
    private final Question question;
    private final long firstRecordAfter;
    private Finding finding = Finding.OUT_OF_REACH;

    private OldResponses(Question question, long firstRecordAfter) {
        this.question = question;
        this.firstRecordAfter = firstRecordAfter;
    }

    static void answer(ReplicaContext replica, Question question) {
        OldResponse asked = OldResponse.decode(question.body());
        replica.ask(core -> firstRecordAfter(core, asked), first -> {
            if (first == 0) {
                Finding.MAY_BE_LOST.answer(question);
            } else {
                replica.history()
                        .read(
                                Channel.RESPONSE,
                                asked.sessionId(),
                                asked.number(),
                                1,
                                new OldResponses(question, first));
            }
        });
    }

    /** Is 0 if this history has no such response, or no such timeline that has ended. */
    private static long firstRecordAfter(Core core, OldResponse asked) {
        if (asked.sessionId() <= 0
                || core.session(asked.sessionId()) == null
                || asked.number() < 1
                || asked.number() > core.lastNumber(Channel.RESPONSE, asked.sessionId())) {
            return 0;
        }
        return core.control().timelines().stream()
                .dropWhile(timeline -> TimelineName.of(timeline.id()) != asked.timeline())
                .skip(1)
                .mapToLong(TimelineView::firstSequence)
                .findFirst()
                .orElse(0);
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer response, int offset, int length) {
        finding = Envelope.sequence(response, offset) < firstRecordAfter ? Finding.STANDS : Finding.MAY_BE_LOST;
    }

    @Override
    public boolean isWanted() {
        return question.isWanted();
    }

    @Override
    public void onEnd() {
        finding.answer(question);
    }

    @Override
    public void onGone(long oldestRetained) {
        Finding.MAY_BE_LOST.answer(question);
    }
}
