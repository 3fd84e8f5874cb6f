package meridian.operator.office;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class MembersTest {
    /** A repeat must find the key that any earlier release has made. */
    @Test
    void aRequestAlwaysTriesTheSameIds() {
        assertThat(Members.nonceOf("account user-17")).isEqualTo(797_364_355_061_035_783L);
        assertThat(Members.sessionIds(797_364_355_061_035_783L).limit(4))
                .containsExactly(10_170, 11_384, 12_423, 17_167);
    }

    /** Every replica needs memory for each number up to the highest ID. */
    @Test
    void idsStayLowWhileThereAreFewKeys() {
        BitSet taken = new BitSet();
        for (int count = 1; count <= 20_000; count++) {
            taken.set(Members.sessionIds(Members.nonceOf("account " + count))
                    .filter(id -> !taken.get(id))
                    .findFirst()
                    .orElseThrow());
            assertThat(taken.length() - 10_001).isLessThanOrEqualTo(16_384 + 10 * count);
        }
    }
}
