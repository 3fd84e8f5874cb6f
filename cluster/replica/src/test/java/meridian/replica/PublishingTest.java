package meridian.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.core.DamagedStateException;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PublishingTest {
    private static final int RECORDS = 500_000;

    /** One that races the core, one that is always ahead, and one that never gets a processor. */
    static Stream<Executor> secondThreads() {
        return Stream.of(ForkJoinPool.commonPool(), Runnable::run, task -> {});
    }

    @ParameterizedTest
    @MethodSource("secondThreads")
    void outputsAndChainValuesComeAsOnOneThreadAndAreCompleteAfterEachCycle(Executor secondThread) {
        LongArrayList expected = new LongArrayList();
        LongArrayList heard = new LongArrayList();
        Core plain = new Core((channel, key, number, message, offset, length) -> expected.addLong(number));
        Core core = new Core((channel, key, number, message, offset, length) -> heard.addLong(number));
        Publishing publishing = new Publishing(core, (sequence, chain) -> heard.addLong(chain), secondThread);
        SplittableRandom random = new SplittableRandom(1);

        play((sequence, time, kind, writer, payload, offset, length) -> {
            plain.onRecord(sequence, time, kind, writer, payload, offset, length);
            expected.addLong(plain.chain());
            publishing.beforeRecord();
            core.decide(sequence, time, kind, writer, payload, offset, length);
            if (random.nextInt(1_000) == 0 || sequence == RECORDS) {
                publishing.finish();
                assertThat(core.chain()).isEqualTo(plain.chain());
            }
        });

        assertThat(heard.toLongArray()).isEqualTo(expected.toLongArray());
    }

    @ParameterizedTest
    @MethodSource("secondThreads")
    void aHandlersFailureReachesTheCoresThreadAndNothingIsPublishedAfterIt(Executor secondThread) {
        long[] last = {0};
        Core core = new Core((channel, key, number, message, offset, length) -> {
            if (Envelope.sequence(message, offset) == 300) {
                throw new DamagedStateException("a damaged ring");
            }
        });
        Publishing publishing = new Publishing(core, (sequence, chain) -> last[0] = sequence, secondThread);

        assertThatThrownBy(() -> play((sequence, time, kind, writer, payload, offset, length) -> {
                    publishing.beforeRecord();
                    core.decide(sequence, time, kind, writer, payload, offset, length);
                }))
                .hasMessage("a damaged ring");
        assertThatThrownBy(publishing::finish).hasMessage("a damaged ring");
        assertThat(last[0]).isEqualTo(299);
    }

    /** The genesis, and then orders that are each rejected. */
    private static void play(RecordHandler handler) {
        UnsafeBuffer payload = new UnsafeBuffer(new byte[256]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        Envelope.begin(new GenesisEncoder(), header, payload, 0)
                .rules((short) 1)
                .witnesses(0, (short) 1);
        handler.onRecord(1, 0, RecordKind.SERVICE, 1, payload, 0, Envelope.HEADER_BYTES + GenesisEncoder.BLOCK_LENGTH);
        for (long next = 2; next <= RECORDS; next++) {
            Envelope.begin(new NewOrderEncoder(), header, payload, 0).clientOrderId(next - 1);
            handler.onRecord(
                    next, 0, RecordKind.REQUEST, 1, payload, 0, Envelope.HEADER_BYTES + NewOrderEncoder.BLOCK_LENGTH);
        }
    }
}
