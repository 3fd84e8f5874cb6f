package meridian.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import meridian.core.Core;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.replica.output.OutputRing;
import meridian.replica.output.RecentOutput;
import meridian.replica.snapshot.SavedState;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class FollowerTest {
    private static final int RECORDS = 1_000;
    private static final int RING_BYTES = 64 << 10;
    private static final int LEAST_RESPONSE_BYTES = 64;

    @Test
    void aGatewayAndAWitnessBothEndACycleAtAnEighthOfTheRingAndSkipNothing() {
        OutputRing ring = new OutputRing(Set.of(Channel.RESPONSE), RING_BYTES, 0);
        RecentOutput recent = new RecentOutput(ring);
        Follower gateway = follower(List.of(ring));
        Follower witness = follower(List.of());

        int responses = 0;
        while (gateway.apply(() -> false) > 0) {
            witness.apply(() -> false);
            int[] released = {0};
            recent.release(
                    witness.applied(), RECORDS, (channel, key, number, message, offset, length) -> released[0]++);
            assertThat(witness.applied()).isEqualTo(gateway.applied());
            assertThat(released[0]).isLessThanOrEqualTo(RING_BYTES / 8 / LEAST_RESPONSE_BYTES + 1);
            responses += released[0];
        }

        Core atOnce = new Core(OutputHandler.NOBODY);
        new Orders().poll(atOnce, RECORDS);
        assertThat(gateway.core().chain()).isEqualTo(atOnce.chain());
        assertThat(responses).isEqualTo(RECORDS - 1);
    }

    private static Follower follower(List<OutputRing> rings) {
        CoreOutput output = new CoreOutput(RING_BYTES, Runnable::run);
        output.connect(rings, null);
        return new Follower(SavedState.empty(output), 1, new Orders(), output, proposer -> false);
    }

    /** The genesis, and then orders that are each rejected. */
    private static final class Orders extends SilentTail {
        private final UnsafeBuffer payload = new UnsafeBuffer(new byte[128]);
        private long next = 1;

        @Override
        public void seek(long sequence) {
            next = sequence;
        }

        @Override
        public int poll(RecordHandler handler, int limit) {
            int count = 0;
            for (; count < limit && next <= RECORDS; count++, next++) {
                MessageHeaderEncoder header = new MessageHeaderEncoder();
                if (next == 1) {
                    Envelope.begin(new GenesisEncoder(), header, payload, 0)
                            .rules((short) 1)
                            .witnesses(0, (short) 1);
                } else {
                    Envelope.begin(new NewOrderEncoder(), header, payload, 0).clientOrderId(next - 1);
                }
                int length = Envelope.HEADER_BYTES + payload.getShort(0);
                handler.onRecord(next, 0, next == 1 ? RecordKind.SERVICE : RecordKind.REQUEST, 1, payload, 0, length);
            }
            return count;
        }
    }
}
