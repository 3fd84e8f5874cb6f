package meridian.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecimalsTest {
    @Test
    void decimalsBecomeUnitsAndBack() {
        assertThat(Decimals.parse("60000.1", 2)).isEqualTo(6_000_010);
        assertThat(Decimals.parse("0.0700", 2)).isEqualTo(7);
        assertThat(Decimals.format(-7, 8)).isEqualTo("-0.00000007");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2.5", "2.500", "2.500000000000000000000000", "02.5", "+2.5", " 2.5", "2.5\r"})
    void aNumberMeansTheSameHoweverItIsPadded(String text) {
        assertThat(Decimals.parse(text, 1)).isEqualTo(25);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2,500", "2,500.00", "2.500,00", "2 500", "2.500.000"})
    void separatorsAreNotGuessedAt(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Decimals.parse(text, 6))
                .withMessageContaining("separators");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.001", "100000000000000000", "1,5", ""})
    void nothingIsRoundedOrWrapped(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Decimals.parse(text, 2));
    }
}
