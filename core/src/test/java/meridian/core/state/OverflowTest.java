package meridian.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class OverflowTest {
    private final State state = new State();

    @Test
    void aBalanceNeverWrapsRound() {
        state.balances.credit(1, 1, Long.MAX_VALUE);

        assertThatThrownBy(() -> state.balances.credit(1, 1, 1)).isInstanceOf(ArithmeticException.class);
        assertThat(state.balances.balance(1, 1)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void fundingOwedNeverWrapsRound() {
        Position position = new Position(state.positions).find(1, 1);
        position.addIfAbsent(1, 1);
        position.move(1L << 32, 0, 0);

        assertThat(position.fundingOwed(1L << 30)).isEqualTo(1L << 62);
        assertThatThrownBy(() -> position.fundingOwed(1L << 31)).isInstanceOf(ArithmeticException.class);
    }
}
