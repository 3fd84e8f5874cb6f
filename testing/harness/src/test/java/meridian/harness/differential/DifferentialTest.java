package meridian.harness.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.RejectReason;
import meridian.reference.generate.Feature;
import meridian.reference.generate.SequenceGenerator;
import meridian.reference.model.Case;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** docs/checker.md has the properties for a longer search, and for repeating one seed. */
@Tag("slow")
class DifferentialTest {
    private static final long FIRST_SEED = Long.getLong("differential.firstSeed", 1);
    private static final long SEEDS = Long.getLong("differential.seeds", 100);
    private static final String FEATURES = System.getProperty("differential.features", ".*");
    private static final int RECORDS_PER_SEED = 100_000;

    /** Cases of version 3 that ten million records reach only a few times. The duels under that version insist on them. */
    private static final Set<Case> RARE = EnumSet.of(
            Case.VENUE_FULL_FOR_LARGE_ACCOUNTS,
            Case.VENUE_ICEBERGS_AT_LIMIT,
            Case.LAST_STALL_ALLOWS_DELEVERAGING,
            Case.LIQUIDATION_LEAVES_ORDERS,
            Case.LIMITS_BEYOND_BUDGET);

    private static final Set<Case> OF_VERSION_FIVE =
            EnumSet.range(Case.LOGON_WITHOUT_ACCESS, Case.REJECTED_RECORD_IS_READ);

    private static final Set<Case> OF_VERSION_SIX = EnumSet.range(
            Case.values()[Case.REJECTED_RECORD_IS_READ.ordinal() + 1], Case.ATTACHED_STOP_OUTLIVES_ITS_PARTNER);
    private static final Set<Case> OF_VERSION_SEVEN =
            EnumSet.complementOf(EnumSet.range(Case.values()[0], Case.ATTACHED_STOP_OUTLIVES_ITS_PARTNER));

    private static final Set<Enum<?>> OUTCOMES_OF_VERSION_SIX = Set.of(
            RejectReason.TooManyFirms,
            RejectReason.UnknownTransfer,
            RejectReason.OrdersOpen,
            Liquidity.Takeover,
            Liquidity.Bust);

    private final Map<Enum<?>, Long> reached = new ConcurrentHashMap<>();
    private final LongAdder records = new LongAdder();

    @Test
    void theCoreAndTheModelGiveTheSameBytesForTenMillionHostileRecords() {
        duel(0, Set.of());

        assertThat(everyOutcome().filter(value -> !needsVersionFour(value) && !reached.containsKey(value)))
                .as("what the generator never reached")
                .isEmpty();
    }

    @Test
    void theyAlsoDoUnderVersionFour() {
        Set<Feature> features = EnumSet.allOf(Feature.class);
        boolean some = features.removeIf(feature -> !feature.name().matches(FEATURES.replace(',', '|')));

        duel(0, features);

        System.out.printf("%,d records%n", records.sum());
        everyOutcome()
                .filter(DifferentialTest::needsVersionFour)
                .forEach(value -> System.out.printf("%,13d %s%n", reached.getOrDefault(value, 0L), value));
        if (!some) {
            assertThat(everyOutcome()
                            .filter(value -> !reached.containsKey(value)
                                    && !RARE.contains(value)
                                    && value != RejectReason.VenueRestarted
                                    && value != CancelReason.VenueRestarted
                                    && value != RejectReason.TagForgotten
                                    && value != RejectReason.InvalidLeverage
                                    && value != RejectReason.PositionOpen
                                    && !OUTCOMES_OF_VERSION_SIX.contains(value)
                                    && value != CancelReason.PositionClosed
                                    && value != CancelReason.ParentEnded
                                    && value != RejectReason.AccessUnconfirmed
                                    && value != RejectReason.ClocksInDoubt
                                    && value != RejectReason.AlreadyRefused
                                    && value != RejectReason.LossUnpaid
                                    && value != RejectReason.FormulaAsReference
                                    && value != RejectReason.MarkNeeded
                                    && !OF_VERSION_FIVE.contains(value)
                                    && !OF_VERSION_SIX.contains(value)
                                    && !OF_VERSION_SEVEN.contains(value)))
                    .as("what the generator never reached")
                    .isEmpty();
        }
    }

    @Test
    void theyAlsoDoUnderVersionFive() {
        duel(SequenceGenerator.VERSION_FIVE, EnumSet.allOf(Feature.class));

        OF_VERSION_FIVE.forEach(value -> System.out.printf("%,13d %s%n", reached.getOrDefault(value, 0L), value));
        assertThat(reached.keySet())
                .containsAll(OF_VERSION_FIVE)
                .contains(RejectReason.VenueRestarted, CancelReason.VenueRestarted);
    }

    @Test
    void theyAlsoDoUnderVersionSix() {
        duel(SequenceGenerator.VERSION_SIX, EnumSet.allOf(Feature.class));

        OF_VERSION_SIX.forEach(value -> System.out.printf("%,13d %s%n", reached.getOrDefault(value, 0L), value));
        assertThat(reached.keySet())
                .containsAll(OF_VERSION_SIX)
                .containsAll(OUTCOMES_OF_VERSION_SIX)
                .contains(RejectReason.TagForgotten, RejectReason.InvalidLeverage, RejectReason.PositionOpen);
    }

    @Test
    void theyAlsoDoUnderVersionSeven() {
        duel(SequenceGenerator.VERSION_SEVEN, EnumSet.allOf(Feature.class));

        OF_VERSION_SEVEN.forEach(value -> System.out.printf("%,13d %s%n", reached.getOrDefault(value, 0L), value));
        assertThat(reached.keySet())
                .containsAll(OF_VERSION_SEVEN)
                .containsAll(OUTCOMES_OF_VERSION_SIX)
                .contains(RejectReason.AlreadyRefused, RejectReason.LossUnpaid);
    }

    /** Of all the seeds that fail, it reports the one that does so soonest. */
    private void duel(long seedOffset, Set<Feature> features) {
        SortedMap<Long, AssertionError> failures = Collections.synchronizedSortedMap(new TreeMap<>());
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> {
            Duel duel = new Duel(seedOffset + seed, features);
            try {
                duel.run(RECORDS_PER_SEED);
            } catch (AssertionError e) {
                failures.put(duel.records, e);
            }
            records.add(duel.records);
            duel.reached.forEach((outcome, count) -> reached.merge(outcome, count, Long::sum));
        });
        if (!failures.isEmpty()) {
            throw failures.get(failures.firstKey());
        }
    }

    private static Stream<Enum<?>> everyOutcome() {
        return Stream.<Enum<?>[]>of(RejectReason.values(), CancelReason.values(), Liquidity.values(), Case.values())
                .flatMap(Arrays::stream)
                .filter(value -> !Set.of("SBE_UNKNOWN", "NULL_VAL").contains(value.name()))
                // No sequence leads to this one, but only a migration.
                .filter(value -> value != RejectReason.ReferenceContentsUnknown);
    }

    /** Only the duels under version 4 reject records, so that reason is among these. */
    private static boolean needsVersionFour(Enum<?> outcome) {
        return outcome == RejectReason.VersionInUse
                || Stream.<Enum<?>>of(
                                RejectReason.RejectedByOperator,
                                CancelReason.PairedOrder,
                                Liquidity.Takeover,
                                Case.ROLLED_BACK)
                        .anyMatch(first ->
                                first.getClass() == outcome.getClass() && first.ordinal() <= outcome.ordinal());
    }
}
