package meridian.core;

import static meridian.reference.generate.SequenceGenerator.VERSION_FIVE;
import static meridian.reference.generate.SequenceGenerator.VERSION_FOUR;
import static meridian.reference.generate.SequenceGenerator.VERSION_SEVEN;
import static meridian.reference.generate.SequenceGenerator.VERSION_SIX;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Tape;
import meridian.core.snapshot.FrozenState;
import meridian.core.state.State;
import meridian.core.store.DenseTable;
import meridian.core.store.Table;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A replica that has loaded a snapshot must be like one that has not. The chain covers every output and the state after every
 * record, so equal chains mean equal histories. For a longer search: {@code -Dloading.firstSeed=N -Dloading.seeds=M}.
 */
@Tag("slow")
class LoadingChangesNothingTest {
    private static final int RECORDS = 40_000;
    /** For these, to have a row is to be open or listed, so none of their rows may ever be blank. */
    private static final Set<String> NEVER_BLANK = Set.of("account", "session", "asset", "instrument");

    static LongStream seeds() {
        long first = Long.getLong("loading.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("loading.seeds", 12))
                .flatMap(seed -> LongStream.of(
                        seed, VERSION_FOUR + seed, VERSION_FIVE + seed, VERSION_SIX + seed, VERSION_SEVEN + seed));
    }

    /** Most copies live for a few records, so that many states are saved. Some live for long, so that derived order can show. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aCoreThatIsSavedAndLoadedAtRandomRecordsGoesOnAsIfItHadNotBeen(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        Tape.Player player = Cores.generate(seed, RECORDS).player();
        Core unbroken = new Core(Cores.DEAF);
        Core loaded = unbroken;
        while (player.hasMore()) {
            Core saved = random.nextBoolean() ? unbroken : loaded;
            loaded = Cores.load(random.nextBoolean() ? Cores.snapshot(saved) : frozen(saved));
            if (random.nextInt(4) == 0) {
                assertThat(answers(loaded))
                        .as("answers at record %d", loaded.sequence())
                        .isEqualTo(answers(unbroken));
            }
            playToBoth(player, 1 + random.nextInt(1 << random.nextInt(12)), unbroken, loaded);
        }
    }

    /** A snapshot leaves out the rows whose fields are all 0. Traffic seldom makes one, so here they are planted. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aBlankRowMeansTheSameAsNoRow(long seed) throws ReflectiveOperationException {
        Tape.Player player = Cores.generate(seed, RECORDS).player();
        Core plain = new Core(Cores.DEAF);
        Core planted = new Core(Cores.DEAF);
        while (player.hasMore()) {
            playToBoth(player, 500, plain, planted);
            for (Table table : tables(planted)) {
                if (NEVER_BLANK.contains(table.name())) {
                    assertThat(blankRows(table)).as(table.name()).isEmpty();
                } else if (table instanceof DenseTable dense) {
                    IntStream.rangeClosed(1, Math.min(dense.highestRow(), 4_000))
                            .forEach(dense::insert);
                }
            }
        }
        assertThat(answers(planted)).isEqualTo(answers(plain));
    }

    private static void playToBoth(Tape.Player player, int records, Core expected, Core actual) {
        long from = actual.sequence();
        player.play(records, (sequence, time, kind, writer, payload, offset, length) -> {
            expected.onRecord(sequence, time, kind, writer, payload, offset, length);
            actual.onRecord(sequence, time, kind, writer, payload, offset, length);
            if (actual.chain() != expected.chain()) {
                List<String> differing = Cores.dump(actual);
                differing.removeAll(Set.copyOf(Cores.dump(expected)));
                throw new AssertionError("the copy of record %d differs at record %d, in its output or in %s"
                        .formatted(from, sequence, differing));
            }
        });
    }

    /** What queries and the risk replicas read, none of which is in the chain. */
    private static List<Object> answers(Core core) {
        List<Object> answers = new ArrayList<>(List.of(
                core.cover(),
                core.openOrders(),
                core.footprintBytes(),
                core.control().fences()));
        IntStream.rangeClosed(1, core.accounts())
                .map(core::accountAt)
                .sorted()
                .forEach(account -> answers.add(core.account(account)));
        for (int id = 1; id <= Core.MAX_INSTRUMENT_ID; id++) {
            answers.add(core.asset(id));
            answers.add(core.instrument(id));
            answers.add(core.control().node(id));
            core.forEachOrder(id, Side.Buy, answers::add);
            core.forEachOrder(id, Side.Sell, answers::add);
        }
        return answers;
    }

    private static byte[] frozen(Core core) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (FrozenState state = core.freeze()) {
            state.writeSnapshot(bytes);
        }
        return bytes.toByteArray();
    }

    private static IntStream blankRows(Table table) {
        return IntStream.rangeClosed(1, table.highestRow())
                .filter(row -> table.isAllocated(row) && table.key(row) != 0 && table.isBlank(row));
    }

    private static List<Table> tables(Core core) throws ReflectiveOperationException {
        Field state = Core.class.getDeclaredField("state");
        state.setAccessible(true);
        return ((State) state.get(core)).store.savedTables();
    }
}
