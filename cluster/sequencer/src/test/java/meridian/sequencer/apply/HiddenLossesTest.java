package meridian.sequencer.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedEncoder;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The venue was founded in timeline 1. Timeline 2 began at record 100, and a cold start began timeline 3 at record 200. */
class HiddenLossesTest {
    private static final Timelines HISTORY =
            Timelines.NONE.then(1, 1, 0).then(2, 100, 0).then(3, 200, 0);

    @ParameterizedTest
    @CsvSource({
        "ColdStart, 1, 150, true",
        "Restored, 1, 250, false",
        "Restored, 2, 250, true",
        "Restored, 2, 150, false",
        "ColdStart, 9, 250, true",
        "Restored, 9, 250, false"
    })
    void aLossIsHiddenUnlessATimelineMayHaveAdmittedIt(
            TimelineCause ofTheSecond, long seenIn, long seen, boolean isHidden) {
        HiddenLosses losses = new HiddenLosses(
                first -> Optional.of(startAt(
                        first,
                        first == 1 ? TimelineCause.Founded : first == 100 ? ofTheSecond : TimelineCause.ColdStart)),
                Runnable::run);

        losses.add(7, HistoryEnd.at(seenIn, seen));

        assertThat(losses.find(HISTORY).isPresent()).isEqualTo(isHidden);
    }

    private static Block startAt(long sequence, TimelineCause cause) {
        UnsafeBuffer message =
                new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + TimelineStartedEncoder.BLOCK_LENGTH]);
        new TimelineStartedEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .cause(cause);
        BlockBuilder block = new BlockBuilder().begin(sequence, 0);
        block.add(RecordKind.SERVICE, 0, message, 0, message.capacity());
        return block.finish(1, 0);
    }
}
