package meridian.core;

import static meridian.reference.generate.SequenceGenerator.VERSION_FOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Crowd;
import meridian.core.snapshot.FrozenState;
import meridian.core.store.CopyMemory;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshotter's core stands still only to be copied. All encoding is done while it trades on. */
@Tag("slow")
class FrozenStateTest {
    private static final int RECORDS = 20_000;
    private static final int STEP = 2_000;
    private static final int BOOKS = 20;

    private final Core core = new Core(Cores.DEAF);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, VERSION_FOUR, VERSION_FOUR + 1})
    void aCopyGivesTheSnapshotOfItsMomentHoweverTheCoreHasGoneOn(long seed) throws IOException {
        var player = Cores.generate(seed, RECORDS).player();
        for (int played = 0; played < RECORDS; played += STEP) {
            byte[] expected = Cores.snapshot(core);
            try (FrozenState frozen = core.freeze()) {
                player.play(STEP, core);

                ByteArrayOutputStream written = new ByteArrayOutputStream();
                frozen.writeSnapshot(written);
                assertThat(written.toByteArray()).isEqualTo(expected);
            }
        }
    }

    @Test
    void anAccountMayBeOpenedInAGapBetweenIdsDuringTheCopy() throws IOException {
        Crowd crowd = new Crowd(1);
        crowd.open(900_000, 1);
        byte[] expected = Cores.snapshot(crowd.core);

        try (FrozenState frozen = crowd.core.freeze()) {
            crowd.open(500_000, 1);

            ByteArrayOutputStream written = new ByteArrayOutputStream();
            frozen.writeSnapshot(written);
            assertThat(written.toByteArray()).isEqualTo(expected);
        }
    }

    /** The tables span many slabs, IDs leave slabs out, and rows have been freed and used again. */
    @Test
    void aCopyOfALargeStateGivesTheSameSnapshot() throws IOException {
        Crowd crowd = new Crowd(BOOKS);
        Random random = new Random(1);
        int[] sessions = IntStream.rangeClosed(1, 2_000)
                .map(index -> crowd.open(index % 2 == 0 ? index : 1_000_000 - index, 1_000_000_000))
                .toArray();
        Runnable trading = () -> {
            for (int order = 0; order < 50_000; order++) {
                boolean buys = random.nextBoolean();
                crowd.order(
                        sessions[random.nextInt(sessions.length)],
                        1 + random.nextInt(BOOKS),
                        buys ? Side.Buy : Side.Sell,
                        1 + random.nextInt(3),
                        Crowd.PRICE + (buys ? -1 : 1) * random.nextInt(-2, 8));
            }
        };
        trading.run();
        assertThat(crowd.core.openOrders()).isGreaterThan(20_000);
        byte[] expected = Cores.snapshot(crowd.core);

        try (FrozenState frozen = crowd.core.freeze()) {
            trading.run();

            ByteArrayOutputStream written = new ByteArrayOutputStream();
            frozen.writeSnapshot(written);
            assertThat(Arrays.mismatch(written.toByteArray(), expected)).isEqualTo(-1);
        }
    }

    /**
     * Encoding five million orders took 2.7 s, so half of that keeps the stop well within 2 s. It is a ratio of this thread's own
     * processor times, each the least of several, so neither the machine's speed nor its load decides it.
     */
    @Test
    void theCoreStandsStillForLessThanHalfOfWhatEncodingTakes() throws IOException {
        Crowd crowd = new Crowd(BOOKS);
        Random random = new Random(1);
        int[] sessions = IntStream.rangeClosed(1, 200)
                .map(account -> crowd.open(account, 1_000_000_000))
                .toArray();
        for (int order = 0; order < 300_000; order++) {
            crowd.order(
                    sessions[random.nextInt(sessions.length)],
                    1 + random.nextInt(BOOKS),
                    Side.Buy,
                    1,
                    Crowd.PRICE - random.nextInt(4));
        }
        assertThat(crowd.core.openOrders()).isGreaterThan(250_000);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long stopNanos = Long.MAX_VALUE;
        long encodingNanos = Long.MAX_VALUE;

        for (int run = 0; run < 10; run++) {
            long startNanos = threads.getCurrentThreadCpuTime();
            FrozenState frozen = crowd.core.freeze();
            stopNanos = Math.min(stopNanos, threads.getCurrentThreadCpuTime() - startNanos);
            frozen.close();
            startNanos = threads.getCurrentThreadCpuTime();
            crowd.core.writeSnapshot(OutputStream.nullOutputStream());
            encodingNanos = Math.min(encodingNanos, threads.getCurrentThreadCpuTime() - startNanos);
        }

        assertThat(stopNanos).isLessThan(encodingNanos / 2);
    }

    /** Accounts, sessions, positions and orders are all too many to be copied at once. */
    @Test
    void twoCopiesThatAreWrittenWhileTheCoreTradesEachGiveTheSnapshotOfTheirMoment() throws Exception {
        Crowd crowd = new Crowd(BOOKS);
        IntConsumer trade = largeMarket(crowd);
        CopyMemory memory = new CopyMemory();
        memory.keep(crowd.core.stateBytes());
        for (int round = 0; round < 3; round++) {
            byte[] expectedFirst = Cores.snapshot(crowd.core);
            FutureTask<byte[]> first = writing(crowd.core.freeze(memory));
            trade.accept(2_000);
            byte[] expectedSecond = Cores.snapshot(crowd.core);
            FutureTask<byte[]> second = writing(crowd.core.freeze(memory));

            new Thread(second).start();
            new Thread(first).start();
            while (!first.isDone() || !second.isDone()) {
                trade.accept(10);
            }

            assertThat(Arrays.mismatch(first.get(), expectedFirst)).isEqualTo(-1);
            assertThat(Arrays.mismatch(second.get(), expectedSecond)).isEqualTo(-1);
        }
        memory.keep(0);
        assertThat(memory.heldBytes()).isZero();
    }

    @Test
    void aDamagedRowOfALargeTableIsNotWritten() {
        Crowd crowd = new Crowd(BOOKS);
        largeMarket(crowd);
        crowd.core.corrupt("order", 1);

        try (FrozenState frozen = crowd.core.freeze()) {
            assertThatThrownBy(() -> frozen.writeSnapshot(OutputStream.nullOutputStream()))
                    .isInstanceOf(DamagedStateException.class);
        }
    }

    private static IntConsumer largeMarket(Crowd crowd) {
        Random random = new Random(1);
        int[] sessions = IntStream.rangeClosed(1, 40_000)
                .map(account -> crowd.open(account, 1_000_000))
                .toArray();
        IntConsumer trade = orders -> {
            for (int order = 0; order < orders; order++) {
                boolean buys = random.nextBoolean();
                int session = sessions[random.nextInt(sessions.length)];
                crowd.order(
                        session,
                        1 + random.nextInt(BOOKS),
                        buys ? Side.Buy : Side.Sell,
                        1 + random.nextInt(3),
                        Crowd.PRICE + (buys ? -1 : 1) * random.nextInt(-2, 8));
                if (random.nextInt(5) == 0) {
                    crowd.send.massCancel(session, 0);
                }
            }
        };
        trade.accept(150_000);
        assertThat(crowd.core.openOrders()).isGreaterThan(20_000);
        return trade;
    }

    private static FutureTask<byte[]> writing(FrozenState frozen) {
        return new FutureTask<>(() -> {
            try (frozen) {
                ByteArrayOutputStream written = new ByteArrayOutputStream();
                frozen.writeSnapshot(written);
                return written.toByteArray();
            }
        });
    }

    @Test
    void aDamagedStateIsNotCopied() {
        Cores.generate(1, STEP).player().play(STEP, core);
        core.corrupt("balance", 1);

        assertThatThrownBy(core::freeze).isInstanceOf(DamagedStateException.class);
    }
}
