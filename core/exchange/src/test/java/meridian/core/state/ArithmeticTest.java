package meridian.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArithmeticTest {
    @Test
    void productsOfEverySizeAndSignRoundAsExactOnesDo() {
        SplittableRandom random = new SplittableRandom(1);
        int wide = 0;
        for (int round = 0; round < 200_000; round++) {
            long a = random.nextLong() >> random.nextInt(1, Long.SIZE);
            long b = random.nextLong() >> random.nextInt(1, Long.SIZE);
            long divisor = Math.max(1, random.nextLong() >>> random.nextInt(1, Long.SIZE));
            BigDecimal product = BigDecimal.valueOf(a).multiply(BigDecimal.valueOf(b));
            if (divide(product, divisor, RoundingMode.UP).toBigInteger().abs().bitLength() < Long.SIZE) {
                wide += product.toBigInteger().bitLength() >= Long.SIZE ? 1 : 0;
                assertThat(Arithmetic.floor(a, b, divisor))
                        .isEqualTo(divide(product, divisor, RoundingMode.FLOOR).longValue());
                assertThat(Arithmetic.ceil(a, b, divisor))
                        .isEqualTo(
                                divide(product, divisor, RoundingMode.CEILING).longValue());
                assertThat(Arithmetic.truncate(a, b, divisor))
                        .isEqualTo(divide(product, divisor, RoundingMode.DOWN).longValue());
            }
        }
        assertThat(wide).isGreaterThan(10_000);
    }

    @Test
    void aResultBeyond64BitsNeverWrapsRound() {
        assertThatThrownBy(() -> Arithmetic.floor(1L << 62, 4, 2)).isInstanceOf(ArithmeticException.class);
        assertThatThrownBy(() -> Arithmetic.floor(1L << 62, 1L << 62, 3)).isInstanceOf(ArithmeticException.class);
    }

    @Test
    void norDoesOneThatIsRoundedUpAsFundingIs() {
        assertThat(Arithmetic.ceil(1L << 32, 1L << 30, 1)).isEqualTo(1L << 62);
        assertThatThrownBy(() -> Arithmetic.ceil(1L << 32, 1L << 31, 1)).isInstanceOf(ArithmeticException.class);
        // A third of 2^64 - 1, times 3, halved: only the rounding takes it past the largest long.
        assertThatThrownBy(() -> Arithmetic.ceil(0x5555555555555555L, 3, 2)).isInstanceOf(ArithmeticException.class);
    }

    @Test
    void norDoesABalance() {
        State state = new State();
        Account account = new Account(state.accounts);
        account.open(1, 0, 1, 0);
        state.balances.credit(account, 1, Long.MAX_VALUE);

        assertThatThrownBy(() -> state.balances.credit(account, 1, 1)).isInstanceOf(ArithmeticException.class);
        assertThat(state.balances.balance(1, 1)).isEqualTo(Long.MAX_VALUE);
    }

    private static BigDecimal divide(BigDecimal product, long divisor, RoundingMode mode) {
        return product.divide(BigDecimal.valueOf(divisor), 0, mode);
    }
}
