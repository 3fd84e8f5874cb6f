package meridian.harness.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class LoadWarmUpTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itTradesOnTheScratchVenue(boolean tls) throws IOException {
        assumeTrue(System.getProperty("os.name").equals("Linux"));

        Measurements measurements = LoadWarmUp.perform(tls);

        assertThat(measurements.count("sent.cancel")).isPositive();
        assertThat(measurements.count("levels_crossed")).isPositive();
        assertThat(measurements.count("rejected.NoPriceQuorum")).isZero();
    }
}
