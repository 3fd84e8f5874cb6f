package meridian.operator.office;

import static meridian.operator.office.AccountNumbers.gapAbove;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AccountNumbersTest {
    @Test
    void aGapIsFoundAtTheEndOfTheTakenNumbersWithFewQuestions() {
        for (int lastTaken : new int[] {20, 21, 22, 700_000, 999_997}) {
            AtomicInteger asked = new AtomicInteger();

            assertThat(gapAbove(20, id -> asked.incrementAndGet() > 0 && (id <= lastTaken || id == 999_999)))
                    .isEqualTo(lastTaken + 1);
            assertThat(asked.get()).isLessThan(200);
        }
    }

    @Test
    void noNumberBelowIsUsedEvenIfNoneIsLeft() {
        assertThatThrownBy(() -> gapAbove(999_990, id -> id > 999_990)).hasMessageContaining("no number");
    }
}
