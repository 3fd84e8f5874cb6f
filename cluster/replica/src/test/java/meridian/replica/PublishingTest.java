package meridian.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.core.DamagedStateException;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.replica.lineage.Stamp;
import meridian.replica.snapshot.SavedState;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublishingTest {
    private static final int RECORDS = 500_000;
    private static final int RING_BYTES = 64 << 20;

    /** One that races the publisher, and one that is always as far ahead of it as it can be. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void outputsAndChainValuesComeAsOnOneThreadAndAreCompleteAfterEachCycle(boolean races) {
        LongArrayList expected = new LongArrayList();
        LongArrayList heard = new LongArrayList();
        Core plain = new Core((channel, key, number, message, offset, length) -> expected.addLong(number));
        Core core = new Core((channel, key, number, message, offset, length) -> heard.addLong(number));
        Orders sameOrders = new Orders(RECORDS);
        Follower follower = follower(core);
        CompletableFuture<Void> racing = CompletableFuture.runAsync(() -> {
            while (races && core.sequence() < RECORDS) {
                follower.decide(System.nanoTime());
            }
        });

        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (follower.applied() < RECORDS) {
            assertThat(System.nanoTime() - deadlineNanos).isNegative();
            if (!races) {
                decideAllThatFits(follower);
            }
            follower.publishing().publish();
            while (plain.sequence() < follower.applied()) {
                sameOrders.poll(plain, 1);
                assertThat(follower.chains().at(plain.sequence())).isEqualTo(plain.chain());
            }
            assertThat(heard.size()).isEqualTo(expected.size());
            assertThat(follower.summary().sequence()).isLessThanOrEqualTo(follower.applied());
        }

        racing.join();
        assertThat(heard.toLongArray()).isEqualTo(expected.toLongArray());
    }

    @Test
    void aHandlersFailureReachesTheReplicasThreadAndNothingIsPublishedAfterIt() {
        long[] last = {0};
        Follower follower = follower(new Core((channel, key, number, message, offset, length) -> {
            if (Envelope.sequence(message, offset) == 300) {
                throw new DamagedStateException("a damaged ring");
            }
            last[0] = Envelope.sequence(message, offset);
        }));
        decideAllThatFits(follower);

        assertThatThrownBy(follower.publishing()::publish).hasMessage("a damaged ring");
        follower.publishing().finishUnheard();

        assertThat(last[0]).isEqualTo(299);
        assertThat(follower.applied()).isLessThan(300);
    }

    @Test
    void aCoreIsLentOutAtAMarkerOnlyOnceItsChainHasComeThatFar() {
        Core core = new Core(OutputHandler.NOBODY);
        Follower follower = new Follower(
                new SavedState(core, Stamp.EMPTY),
                1,
                new Orders(RECORDS, 1_000),
                new CoreOutput(RING_BYTES, true),
                proposer -> true);
        decideAllThatFits(follower);

        assertThat(core.sequence()).isEqualTo(1_000);
        assertThat(follower.isLentOut()).isFalse();

        follower.publishing().publish();

        assertThat(follower.isLentOut()).isTrue();
        assertThat(follower.chains().at(1_000)).isEqualTo(core.chain());
        assertThat(follower.summary().lastMarker()).isEqualTo(1_000);
    }

    private static void decideAllThatFits(Follower follower) {
        while (!follower.isStopped() && follower.decide(System.nanoTime())) {
            Thread.onSpinWait();
        }
    }

    private static Follower follower(Core core) {
        return new Follower(
                new SavedState(core, Stamp.EMPTY),
                1,
                new Orders(RECORDS),
                new CoreOutput(RING_BYTES, false),
                proposer -> false);
    }
}
