package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A script that joins two empty variables must not get what leaving the option out would give, which is often everything. */
class EmptyListTest {
    @ParameterizedTest
    @ValueSource(strings = {"open-session 7 --kind operator --roles ,", "activate 2 --books=,,", "members --set ,"})
    void aListOfOnlyCommasIsRefused(String command, @TempDir Path noCluster) {
        Shell.Result result = Shell.on(noCluster, command);

        assertThat(result.output()).contains("names no ");
        assertThat(result.status()).isEqualTo(2);
    }
}
