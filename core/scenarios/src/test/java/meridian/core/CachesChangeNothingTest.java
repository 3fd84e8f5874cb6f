package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.reference.generate.SequenceGenerator.VERSION_SEVEN;
import static meridian.reference.generate.SequenceGenerator.VERSION_SIX;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.stream.LongStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Tape;
import meridian.core.fixture.Trader;
import meridian.core.state.Account;
import meridian.core.state.OpenOrders;
import meridian.core.state.State;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.MarginMode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What a copy keeps outside the hashed state depends on its history and on the queries that it has answered, so it must change no result.
 * For a longer search: {@code -Dcaches.seeds=N}.
 */
@Tag("slow")
class CachesChangeNothingTest {
    private static final int RECORDS = 20_000;
    private static final int RECORDS_PER_LOAD = 50;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("caches.seeds", 3))
                .flatMap(seed -> LongStream.of(VERSION_SIX + seed, VERSION_SEVEN + seed));
    }

    /** A core that has just been loaded has no rings, no rankings of holders, no doubt about margins and no round through the books. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aCoreWithEveryCacheAgreesWithOneThatKeepsLosingThem(long seed) throws Exception {
        Tape.Player player = Cores.generate(seed, RECORDS).player();
        Core cached = new Core(Cores.DEAF);
        Core[] bare = {new Core(Cores.DEAF)};
        for (int record = 1; player.hasMore(); record++) {
            player.play(1, (sequence, time, kind, writer, payload, offset, length) -> {
                cached.onRecord(sequence, time, kind, writer, payload, offset, length);
                bare[0].onRecord(sequence, time, kind, writer, payload, offset, length);
            });
            assertThat(cached.chain()).as("the chain at %d", record).isEqualTo(bare[0].chain());
            fillCaches(cached);
            if (record % RECORDS_PER_LOAD == 0) {
                bare[0] = Cores.copy(bare[0]);
            }
        }
    }

    @Test
    void aLiquidationPassesOverUnusedInstrumentIdsInAnAccountThatHasRings() throws IOException {
        int farBook = 9;
        Exchange exchange = new Exchange(2);
        exchange.send.listing(farBook, InstrumentKind.Perpetual, COINS, 100);
        exchange.send.request(Sender.OPERATOR);
        Trader owner = exchange.trader(PERPETUAL, 8_000);
        Trader other = exchange.trader(PERPETUAL, 100_000);
        owner.on(0).chooses(MarginMode.Isolated, 0);
        owner.chooses(MarginMode.Cross, 0);
        for (int orders = 0; orders < 600; orders++) {
            owner.on(farBook).buys(1).at(10);
        }
        for (int searches = 0; searches < 100; searches++) {
            exchange.send.massCancel(owner.session(), SPOT);
        }
        other.sells(100).at(100);
        owner.buys(100).at(100);
        exchange.goOnBesideACopy();

        exchange.send.index(PERPETUAL, 30);
        owner.isLiquidated(other);

        assertThat(owner.size()).isZero();
        assertThat(exchange.core.openOrders()).isEqualTo(600);
    }

    private static void fillCaches(Core core) throws ReflectiveOperationException {
        Field field = Core.class.getDeclaredField("state");
        field.setAccessible(true);
        State state = (State) field.get(core);
        Method changeRings = OpenOrders.class.getDeclaredMethod("changeRings", Account.class);
        changeRings.setAccessible(true);
        Method hasRings = Account.class.getDeclaredMethod("hasRings");
        hasRings.setAccessible(true);
        Account account = new Account(state.accounts);
        for (int place = 1; place <= core.accounts(); place++) {
            if (!(boolean) hasRings.invoke(account.moveTo(core.accountAt(place)))) {
                changeRings.invoke(state.openOrders, account);
            }
        }
        state.instruments.forEach(book -> {
            if (state.instruments.listed(book).openInterest() > 0) {
                state.positions.holders.largest(book, 1, core.timeNanos());
                state.positions.holders.largest(book, -1, core.timeNanos());
            }
        });
        core.cover();
    }
}
