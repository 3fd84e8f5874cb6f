package meridian.core;

import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.stream.Stream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Trader;
import meridian.core.state.Instrument;
import meridian.core.state.State;
import meridian.core.state.Terms;
import meridian.core.store.Column;
import meridian.core.store.Table;
import meridian.core.view.LevelView;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;

/** Some figures that every order reads are kept in plain fields, where no seal covers them. */
class DamagedCopiesTest {
    private static final int WORDS_OF_A_PAGE = 32;

    private final Exchange exchange = new Exchange(2);
    private final Core core = exchange.core;

    @Test
    void aFlippedBitInABooksFieldsIsFoundByScrubbingAndReachesNoQuery() throws ReflectiveOperationException {
        exchange.trader(SPOT, 1_000).sells(5).at(100);
        Instrument book = state().instruments.listed(SPOT);

        for (Object holder : List.of(book, book.side(Side.Buy), book.side(Side.Sell))) {
            for (Field field : numbersOf(holder)) {
                flip(holder, field);
                assertThatThrownBy(this::scrub, field.getName()).isInstanceOf(DamagedStateException.class);
                assertThatThrownBy(() -> core.levels(SPOT, Side.Sell, 1), field.getName())
                        .isInstanceOf(DamagedStateException.class);
                flip(holder, field);
                scrub();
            }
        }
    }

    @Test
    void soIsOneInTheFootprints() throws ReflectiveOperationException {
        for (Field field : numbersOf(state().footprint)) {
            flip(state().footprint, field);
            assertThatThrownBy(this::scrub, field.getName()).isInstanceOf(DamagedStateException.class);
            flip(state().footprint, field);
            scrub();
        }
    }

    /** Levels are listed without their orders, so it is the page of levels that must vouch for each figure. */
    @Test
    void aFlippedBitInAPageOfLevelsReachesNoQuery() throws ReflectiveOperationException {
        Trader seller = exchange.trader(SPOT, 1_000);
        seller.sells(5).at(100);
        seller.sells(5).at(200);
        Field levels = State.class.getDeclaredField("levels");
        levels.setAccessible(true);
        Table pages = (Table) levels.get(state());
        Method damage = Table.class.getDeclaredMethod("damage", int.class, Column.class);
        damage.setAccessible(true);
        int noticed = 0;

        for (int page = 1; page <= pages.highestRow(); page++) {
            for (int word = 0; word < WORDS_OF_A_PAGE; word++) {
                Column column = new Column("any", WORDS_OF_A_PAGE, word, 0, -1, 0, 0, null);
                damage.invoke(pages, page, column);
                try {
                    assertThat(core.levels(SPOT, Side.Sell, 9))
                            .containsExactly(new LevelView(100, 5), new LevelView(200, 5));
                } catch (DamagedStateException expected) {
                    noticed++;
                }
                damage.invoke(pages, page, column);
            }
        }

        assertThat(noticed).isGreaterThanOrEqualTo(2 * WORDS_OF_A_PAGE);
    }

    private void scrub() {
        core.scrub((int) core.records());
    }

    private State state() throws ReflectiveOperationException {
        Field state = Core.class.getDeclaredField("state");
        state.setAccessible(true);
        return (State) state.get(core);
    }

    private static List<Field> numbersOf(Object holder) {
        List<Field> numbers = Stream.of(holder.getClass(), Terms.class)
                .filter(type -> type.isInstance(holder))
                .flatMap(type -> Stream.of(type.getDeclaredFields()))
                .filter(field -> field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers()))
                .toList();
        assertThat(numbers).isNotEmpty();
        return numbers;
    }

    private static void flip(Object holder, Field field) throws IllegalAccessException {
        field.setAccessible(true);
        long flipped = field.getLong(holder) ^ 1;
        switch (field.getType().getName()) {
            case "long" -> field.set(holder, flipped);
            case "int" -> field.set(holder, (int) flipped);
            case "short" -> field.set(holder, (short) flipped);
            default -> field.set(holder, (byte) flipped);
        }
    }
}
