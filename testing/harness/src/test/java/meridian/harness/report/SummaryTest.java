package meridian.harness.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SummaryTest {
    @Test
    void theLastLineNamesEachKindOfViolation() throws IOException {
        Report report = new ObjectMapper().readValue("""
                {"name": "spot", "violations": ["some"], "violationCounts": {"LATE_OUTCOME": 20, "WRONG_FEED": 1},
                 "missed": [], "latencyUs": {}}
                """, Report.class);

        assertThat(Summary.headline(report))
                .startsWith("FAILED spot: 21 violations (LATE_OUTCOME 20, WRONG_FEED 1), 0 unanswered");
    }
}
