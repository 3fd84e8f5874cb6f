package meridian.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.EarlierCore;
import meridian.core.fixture.Tape;
import meridian.protocol.RecordHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

@EnabledIfEnvironmentVariable(
        named = "MERIDIAN_EARLIER_CORE",
        matches = ".+",
        disabledReason = "core/scenarios/compare-with names the commit")
class EarlierCoreTest {
    private static final int RECORDS_PER_SEED = 50_000;

    @Test
    void generatedRecordsGiveTheSameChainAtEveryRecord() {
        long millions = Long.parseLong(System.getenv().getOrDefault("MILLIONS", "1"));

        long compared = LongStream.rangeClosed(1, millions * 1_000_000 / RECORDS_PER_SEED)
                .parallel()
                .map(EarlierCoreTest::compare)
                .sum();

        assertThat(compared).isGreaterThanOrEqualTo(millions * 1_000_000);
    }

    /** On the way, both cores start again from a snapshot of the present one. */
    private static long compare(long seed) {
        try {
            Tape.Player player = Cores.generate(seed, RECORDS_PER_SEED).player();
            Core core = new Core(Cores.DEAF);
            for (int records : new int[] {new SplittableRandom(seed).nextInt(RECORDS_PER_SEED), Integer.MAX_VALUE}) {
                ReadAhead readAhead = core.readingAhead(EarlierCore.checking(core, inHalves(core)));
                player.play(records, readAhead);
                readAhead.flush();
                core.verify();
                core = Cores.copy(core);
            }
            return core.sequence();
        } catch (IOException | RuntimeException | AssertionError e) {
            throw new AssertionError("with seed " + seed, e);
        }
    }

    private static RecordHandler inHalves(Core core) {
        return (sequence, time, kind, writer, payload, offset, length) -> {
            core.decide(sequence, time, kind, writer, payload, offset, length);
            core.publish(ChainListener.NOBODY);
        };
    }
}
