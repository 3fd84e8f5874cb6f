package meridian.replica.certify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChainHistoryTest {
    private final ChainHistory chains = new ChainHistory(64, 0, 0);

    @Test
    void aValueIsUnseenUntilItIsPublished() {
        chains.add(1, 31);
        assertThat(chains.atOr(1, -1)).isEqualTo(-1);

        chains.publish();
        assertThat(chains.at(1)).isEqualTo(31);
    }

    /** A wrong value would make a sound replica believe that the witnesses differ from it. */
    @Test
    void aReaderAtTheOldestEndNeverGetsAnotherNumbersValue() {
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (long sequence = 1; sequence <= 50_000_000; sequence++) {
                chains.add(sequence, 31 * sequence);
                if (sequence % 8 == 0) {
                    chains.publish();
                }
            }
        });
        long wrong = 0;
        while (!writer.isDone()) {
            long oldest = chains.oldest();
            wrong += chains.atOr(oldest, 31 * oldest) == 31 * oldest ? 0 : 1;
        }
        writer.join();
        assertThat(wrong).isZero();
    }
}
