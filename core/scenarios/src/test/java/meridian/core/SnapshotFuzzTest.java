package meridian.core;

import static meridian.reference.generate.SequenceGenerator.VERSION_FOUR;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import meridian.core.fixture.Cores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/**
 * A snapshot that was damaged before its checksums were taken is refused, or else gives the very same state. It must not
 * hang its reader or use up its memory. A replica takes any exception as a reason to try another copy.
 */
class SnapshotFuzzTest {
    private static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;
    private static final int CHOICE_BYTES = Character.BYTES + 1;
    private static final List<Original> ORIGINALS = List.of(original(3), original(VERSION_FOUR + 1));

    private record Original(Core core, byte[] snapshot) {}

    // JAZZER_FUZZ=1 steers the inputs towards code that they have not reached; how much more that finds was not
    // measured. It is off because the search is random and its agent slows every other test. Turn it on, for this test
    // alone, after changing what it reads (journal/101).
    @EnabledIfEnvironmentVariable(
            named = "JAZZER_FUZZ",
            matches = "1",
            disabledReason = "its agent slows every other test")
    @FuzzTest(maxDuration = "60s")
    void spoiledSnapshots(FuzzedDataProvider data) {
        run(data.consumeRemainingAsBytes());
    }

    @Test
    @Timeout(120)
    void randomlySpoiledSnapshots() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 1_500; round++) {
            byte[] choices = new byte[CHOICE_BYTES * random.nextInt(1, 4)];
            random.nextBytes(choices);
            run(choices);
        }
    }

    private static void run(byte[] bytes) {
        ORIGINALS.forEach(original -> run(original, bytes));
    }

    private static void run(Original original, byte[] bytes) {
        ByteBuffer snapshot = ByteBuffer.wrap(original.snapshot.clone());
        int blockBytes = snapshot.getInt(0);
        for (ByteBuffer choices = ByteBuffer.wrap(bytes); choices.remaining() >= CHOICE_BYTES; ) {
            snapshot.put(BLOCK_HEADER_BYTES + choices.getChar() % blockBytes, choices.get());
        }
        CRC32C checksum = new CRC32C();
        checksum.update(snapshot.array(), BLOCK_HEADER_BYTES, blockBytes);
        snapshot.putInt(Integer.BYTES, (int) checksum.getValue());
        Core loaded;
        try {
            loaded = Cores.load(snapshot.array());
        } catch (IOException | RuntimeException refused) {
            return;
        }
        assertThat(Cores.dump(loaded)).isEqualTo(Cores.dump(original.core));
    }

    private static Original original(long seed) {
        Core core = new Core(Cores.DEAF);
        Cores.generate(seed, 2_000).player().play(2_000, core);
        try {
            return new Original(core, Cores.snapshot(core));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
