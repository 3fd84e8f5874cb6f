package meridian.operator.office;

import static meridian.operator.office.SpreadsheetCopies.formsOf;
import static org.assertj.core.api.Assertions.assertThat;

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
    void aFractionLosesOrGainsZeros() {
        assertThat(formsOf("1001.10")).contains("1001.1");
        assertThat(formsOf("1001.1")).contains("1001.10");
    }
}
