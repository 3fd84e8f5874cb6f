package meridian.harness.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.RejectReason;
import meridian.reference.model.Case;
import org.junit.jupiter.api.Test;

/** For a longer search, or to repeat one seed: {@code -Ddifferential.firstSeed=N -Ddifferential.seeds=M}. */
class DifferentialTest {
    private static final long FIRST_SEED = Long.getLong("differential.firstSeed", 1);
    private static final long SEEDS = Long.getLong("differential.seeds", 100);
    private static final int RECORDS_PER_SEED = 100_000;

    @Test
    void theCoreAndTheModelGiveTheSameBytesForTenMillionHostileRecords() {
        Set<Enum<?>> reached = ConcurrentHashMap.newKeySet();

        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> reached.addAll(duel(seed)));

        List<Enum<?>> everyOutcome = Stream.<Enum<?>[]>of(
                        RejectReason.values(), CancelReason.values(), Liquidity.values(), Case.values())
                .flatMap(Arrays::stream)
                .filter(value -> !Set.of("SBE_UNKNOWN", "NULL_VAL").contains(value.name()))
                // No sequence leads to this one, but only a migration.
                .filter(value -> value != RejectReason.ReferenceContentsUnknown)
                .filter(value -> !needsVersionFour(value))
                // Only a bug in the core leads to this one.
                .filter(value -> value != RejectReason.RejectedByOperator)
                .toList();
        assertThat(reached).as("what the generator reached").containsAll(everyOutcome);
    }

    private static boolean needsVersionFour(Enum<?> outcome) {
        return outcome == RejectReason.VersionInUse
                || Stream.<Enum<?>>of(RejectReason.InvalidTriggerPrice, CancelReason.PairedOrder)
                        .anyMatch(first ->
                                first.getClass() == outcome.getClass() && first.ordinal() <= outcome.ordinal());
    }

    private static Set<Enum<?>> duel(long seed) {
        Duel duel = new Duel(seed);
        try {
            duel.run(RECORDS_PER_SEED);
        } catch (IOException e) {
            throw new UncheckedIOException("seed " + seed, e);
        }
        return duel.reached;
    }
}
