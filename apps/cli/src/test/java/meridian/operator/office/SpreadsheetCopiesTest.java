package meridian.operator.office;

import static meridian.operator.office.SpreadsheetCopies.formsOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SpreadsheetCopiesTest {
    @Test
    void aLongNumberIsCutOrRounded() {
        assertThat(formsOf("2027010800004711")).containsExactly("2027010800004710");
        assertThat(formsOf("202701080000471987")).containsExactly("202701080000471000", "202701080000472000");
        assertThat(formsOf("2027010800004710"))
                .contains("2027010800004705", "2027010800004709")
                .hasSize(5);
        assertThat(formsOf("202701080000471")).isEmpty();
        assertThat(formsOf("wire-2027010800004711")).isEmpty();
    }

    @Test
    void aTimeLosesItsSecondsAndAMonthItsName() {
        assertThat(List.of(
                        "1/8/2027 12:30", "2027-01-08 9:05", "08.01.2027 12:30", "08. Okt", "8-Okt-27", "8-janv.-27"))
                .allMatch(SpreadsheetCopies::hasLostItsOriginal);
        assertThat(List.of("2027-01-08 12:30:45", "12:30", "8-Oct-27", "INV-27", "mai", "out-12", "wire-8-Okt-27"))
                .noneMatch(SpreadsheetCopies::hasLostItsOriginal);
    }

    @Test
    void aFractionLosesOrGainsZeros() {
        assertThat(formsOf("1001.10")).contains("1001.1");
        assertThat(formsOf("1001.1")).contains("1001.10");
    }
}
