package meridian.operator.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeriodTest {
    private final Period.Moment moment = new Period.Moment();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-08",
                " 2027-01-08 00:00 ",
                "2027-01-08t00:00:00.000z",
                "2027-01-08T05:30+05:30",
                "2027-01-07 19:00:00-05",
                "2027-01-08T01:00+0100"
            })
    void aTimeMeansTheSameHoweverItIsTyped(String typed) {
        assertThat(Period.format(moment.convert(typed))).isEqualTo("2027-01-08T00:00:00.000Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "01/08/2027", "2027-02-30", "9999-01-01", "2027-01-08T25:00"})
    void anyOtherIsRefusedWithAnExample(String typed) {
        assertThatThrownBy(() -> moment.convert(typed)).hasMessageContaining("like 2027-01-08");
    }
}
